package suite

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidemark/compat/internal/harness"
)

// TestGatewayGrantsExactlyKubeAPIServersRights sends the same seeded questions to kube-apiserver and to two caches.
// Between the rounds it replaces all roles, and revokes a node's pod and a service account.
func TestGatewayGrantsExactlyKubeAPIServersRights(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		tokens := harness.WriteFile(t, "token-of-carol,carol,uid-of-carol,\"staff,auditors\"\n")
		plane := release.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1, "--token-auth-file", tokens, hideFlags)
		w := newRightsWorld(t, plane, &requests{Rand: rand.New(rand.NewPCG(*seed, 0))})
		caches := map[string]*harness.Server{
			"reviews":     plane.StartCaches(1)[0],
			"local rules": plane.StartCaches(1, "--authorization-mode", "Node,RBAC")[0],
		}
		for _, cache := range caches {
			awaitFromMemory(t, w.callers[0].client, cache, []string{"v1/pods", "v1/nodes", "v1/secrets", "v1/configmaps", "v1/services", "apps/v1/deployments"})
		}

		// Each round asks the same questions, so that a cache has an answer from the round before to be misled by.
		var withoutToken, withToken []*question
		for range 4000 {
			if q := w.drawQuestion(); q.caller.token == "" {
				withoutToken = append(withoutToken, &q)
			} else {
				withToken = append(withToken, &q)
			}
		}
		seen := tally{}
		for round := range 3 {
			w.replaceRights(round)
			changed := time.Now()
			// This second is for kube-apiserver's own authorizers to hear of the change.
			time.Sleep(time.Second)
			seen.compare(t, withoutToken, plane.URL(), caches)
			if round > 0 {
				// kube-apiserver itself trusts a token for ten seconds.
				time.Sleep(time.Until(changed.Add(10*time.Second + time.Second)))
			}
			seen.compare(t, withToken, plane.URL(), caches)
		}
		t.Logf("seed %d: %v", *seed, seen)
		for _, outcome := range []string{"200", "201", "401", "403", "404", "revoked", "from memory with reviews", "from memory with local rules"} {
			assert.Greater(t, seen[outcome], 20, "too few outcomes were %q for the comparison to mean much", outcome)
		}
	})
}

// tally counts outcomes, to show that the questions reached each of them.
type tally map[string]int

// compare asks every question at kube-apiserver and at each cache, and ends the test if any answer differs.
func (seen tally) compare(t *testing.T, questions []*question, apiServer string, caches map[string]*harness.Server) {
	var mutex sync.Mutex
	differences := map[string]int{}
	var inFlight errgroup.Group
	inFlight.SetLimit(32)
	for _, q := range questions {
		inFlight.Go(func() error {
			theirs, _ := q.ask(t, apiServer)
			outcomes := []string{fmt.Sprint(theirs.Code)}
			if q.wasAllowed && theirs.Code != http.StatusOK {
				outcomes = append(outcomes, "revoked")
			}
			q.wasAllowed = theirs.Code == http.StatusOK
			var complaint string
			for mode, cache := range caches {
				ours, fromMemory := q.ask(t, cache.HTTP)
				if fromMemory {
					outcomes = append(outcomes, "from memory with "+mode)
				}
				if difference := cmp.Diff(theirs, ours); difference != "" {
					complaint += fmt.Sprintf("(-kube-apiserver +cache with %s)\n%s", mode, difference)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, outcome := range outcomes {
				seen[outcome]++
			}
			if complaint != "" {
				// Two examples for each caller show a fault without burying the others.
				if differences[q.caller.name]++; differences[q.caller.name] <= 2 {
					t.Errorf("%s %s as %s with %v %s", q.method, q.target, q.caller.name, q.header, complaint)
				}
			}
			return nil
		})
	}
	_ = inFlight.Wait()
	require.Empty(t, differences, "different answers by caller, on seed %d", *seed)
}

// question is one request by one caller.
type question struct {
	caller               caller
	method, target, body string
	header               http.Header
	// scheme is how the word before the caller's token is spelt.
	scheme string
	// wasAllowed is whether kube-apiserver answered 200 when it was last asked.
	wasAllowed bool
}

// verdict is all of an answer that depends on who asked.
type verdict struct {
	Code int
	// Refusal is the reason and message of a 401, 403 or 502. It names the user and what was refused, or what broke.
	Refusal string
	Objects []string
	// Identity is who kube-apiserver took the caller for, if that was the question.
	Identity any
}

func (q *question) ask(t *testing.T, server string) (v verdict, fromMemory bool) {
	ctx, hangUp := context.WithTimeout(t.Context(), harness.Patience)
	defer hangUp()
	request, err := http.NewRequestWithContext(ctx, q.method, server+q.target, strings.NewReader(q.body))
	require.NoError(t, err)
	request.Header = q.header.Clone()
	if q.caller.token != "" {
		request.Header.Set("Authorization", q.scheme+" "+q.caller.token)
	}
	response, err := q.caller.client.Do(request)
	require.NoError(t, err, "%s as %s", q.target, q.caller.name)
	defer response.Body.Close()

	v.Code, fromMemory = response.StatusCode, response.Header.Get(fromMemoryHeader) != ""
	if v.Code == http.StatusOK && strings.Contains(q.target, "/watch/") {
		// This old form of a watch has no bookmark to stop at.
		return v, fromMemory
	}
	name := func(item object) {
		if metadata := at(item, "metadata"); metadata["name"] != nil {
			v.Objects = append(v.Objects, fmt.Sprint(metadata["namespace"], "/", metadata["name"]))
		}
	}
	for decoder := json.NewDecoder(response.Body); ; {
		var value object
		if decoder.Decode(&value) != nil || value["type"] == "BOOKMARK" {
			slices.Sort(v.Objects)
			return v, fromMemory
		}
		name(value)
		name(at(value, "object"))
		items, _ := value["items"].([]any)
		for _, item := range items {
			name(item.(object))
		}
		v.Identity = at(value, "status")["userInfo"]
		if v.Code == http.StatusUnauthorized || v.Code == http.StatusForbidden || v.Code == http.StatusBadGateway {
			v.Refusal = fmt.Sprint(value["reason"])
			// kube-apiserver 1.37 words its refusal of an impersonation by which kinds it has tried lately.
			if q.header.Get("Impersonate-User") == "" {
				v.Refusal += fmt.Sprint(": ", value["message"])
			}
		}
	}
}
