package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

const writesPerRound = 30

// writeTarget is a server that gets the random writes. Servers choose their own uids and revisions, so
// each is replaced by a token that tells only the order in which they were first seen.
type writeTarget struct {
	name, url string
	client    *http.Client
	tokens    map[string]string // By the server's value.
	values    map[string]string // By token.
}

// writeAnswer is all that has to be the same on every server. Messages may differ.
type writeAnswer struct {
	Code     int
	Body     object
	Warnings []string
}

var (
	chosenByServer = regexp.MustCompile(`"(uid|resourceVersion)":"([0-9a-f-]+)"`)
	writeToken     = regexp.MustCompile(`#\d+`)
	timeOfWrite    = regexp.MustCompile(`"20[2-9]\d-[0-9T:-]+Z"`)
	generatedName  = regexp.MustCompile(`"name":"new-[a-z0-9]{5}"`)
)

func (s *writeTarget) send(t *testing.T, w randomWrite) (answer writeAnswer) {
	body := writeToken.ReplaceAllStringFunc(w.body, func(token string) string { return s.values[token] })
	request, err := http.NewRequestWithContext(t.Context(), w.method, s.url+w.path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", w.contentType)
	response, err := s.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)

	text = generatedName.ReplaceAll(timeOfWrite.ReplaceAll(text, []byte(`"2020-01-01T00:00:00Z"`)), []byte(`"name":"generated"`))
	text = chosenByServer.ReplaceAllFunc(text, func(member []byte) []byte {
		parts := chosenByServer.FindStringSubmatch(string(member))
		if s.tokens[parts[2]] == "" {
			s.tokens[parts[2]] = fmt.Sprint("#", len(s.values))
			s.values[s.tokens[parts[2]]] = parts[2]
		}
		return fmt.Appendf(nil, "%q:%q", parts[1], s.tokens[parts[2]])
	})
	answer.Code = response.StatusCode
	require.NoError(t, json.Unmarshal(text, &answer.Body), "%s", text)
	answer.Warnings = slices.Sorted(slices.Values(response.Header.Values("Warning")))
	if answer.Code >= http.StatusBadRequest {
		return writeAnswer{Code: answer.Code, Body: object{"reason": fmt.Sprint(answer.Body["reason"]), "fields": fieldsAtFault(text)}}
	}
	return answer
}

func fieldsAtFault(status []byte) []string {
	var parsed struct {
		Details struct {
			Causes []struct{ Reason, Field string }
		}
	}
	_ = json.Unmarshal(status, &parsed) // It has been parsed before.
	fields := map[string]bool{}
	for _, cause := range parsed.Details.Causes {
		fields[cause.Field+" "+cause.Reason] = true
	}
	return slices.Sorted(maps.Keys(fields))
}

// withoutManagedFields keeps kube-apiserver from tracking who wrote which field, which is for
// server-side apply. It tracks nothing for an object that was created with no such record.
const withoutManagedFields = `{"apiVersion":"admissionregistration.k8s.io/v1","kind":"MutatingAdmissionPolicy","metadata":{"name":"untracked"},
"spec":{"reinvocationPolicy":"Never",
"matchConstraints":{"resourceRules":[{"apiGroups":["example.com"],"apiVersions":["v1"],"operations":["CREATE"],"resources":["widgets"]}]},
"mutations":[{"patchType":"JSONPatch","jsonPatch":{"expression":"[JSONPatch{op: 'add', path: '/metadata/managedFields', value: []}, JSONPatch{op: 'remove', path: '/metadata/managedFields'}]"}}]}}
{"apiVersion":"admissionregistration.k8s.io/v1","kind":"MutatingAdmissionPolicyBinding","metadata":{"name":"untracked"},"spec":{"policyName":"untracked"}}`

// widgetSchema takes anything, except under limits.
const widgetSchema = `{"type":"object","x-kubernetes-preserve-unknown-fields":true,"properties":{"limits":{"type":"object","required":["most"],` +
	`"properties":{"most":{"type":"integer","minimum":1},"unit":{"type":"string","enum":["m","s"],"default":"s"}}}}}`

func TestRandomWritesAreAnsweredAsForACustomResource(t *testing.T) {
	t.Parallel()
	etcd, collections := endpointsOf(harness.StartEtcd(t, 1)), harness.WriteFile(t, widgetCollection+"status-subresource = true\nschema = '"+widgetSchema+"'")
	onEtcd := harness.NewCache(t, endpointsOf(harness.StartEtcd(t, 1))...)
	onEtcd.Argv = append(onEtcd.Argv, "--anonymous-writes=local", "--collections", collections)
	onEtcd.Launch()
	ours := harness.Up(t, "--stores", "1", "--edges", "1")
	harness.MustRun(t, "", harness.TidemarkProgram(), "collections", "apply", collections, "--endpoints", ours.Endpoints()[0])
	server := harness.Newest.StartAPIServer(t, etcd)
	definition := strings.NewReplacer(`"served"`, `"subresources":{"status":{}},"served"`, `{"type":"object","x-kubernetes-preserve-unknown-fields":true}`, widgetSchema).Replace(widgetDefinition)
	harness.MustRun(t, definition+withoutManagedFields, harness.Kubectl(t, server.Kubeconfig, "create", "--validate=false", "-f", "-")...)
	target := func(name, url string, client *http.Client) *writeTarget {
		return &writeTarget{name, url, client, map[string]string{}, map[string]string{}}
	}
	harness.Eventually(t, func() error {
		trial := randomWrite{"POST", widgetsPath + "?dryRun=All", "application/json", `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"a"},"spec":1}`}
		response, err := server.Client.Post(server.HTTP+trial.path, trial.contentType, strings.NewReader(trial.body))
		require.NoError(t, err)
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusCreated || strings.Contains(string(text), "managedFields") {
			return fmt.Errorf("the definition and the policy are not in force: %s", text)
		}
		return nil
	})
	reference, own := target("kube-apiserver", server.HTTP, server.Client), target("Tidemark's store", "", http.DefaultClient)
	others := []*writeTarget{own, target("etcd", onEtcd.Await().HTTP, http.DefaultClient)}

	writes := &randomWrites{requests: &requests{Rand: rand.New(rand.NewPCG(*seed, 0))}, t: t, versions: map[string][]object{}}
	seen := map[string]int{}
	for step := range *rounds * writesPerRound {
		w := writes.next()
		own.url = pick(writes.requests, ours.Caches...).HTTP
		want := reference.send(t, w)
		for _, other := range others {
			// After two different refusals the servers still hold the same objects.
			if got := other.send(t, w); !assert.Equal(t, want, got, "step %d on %s: %+v", step, other.name, w) && min(want.Code, got.Code) < http.StatusBadRequest {
				t.Fatal("the object's last versions were ", writes.latest(writes.name))
			}
		}
		writes.learn(w, want)
		seen[fmt.Sprint(w.method, " ", want.Code)]++
	}
	t.Log(seen)
	assert.Subset(t, slices.Collect(maps.Keys(seen)), []string{
		"POST 201", "POST 400", "POST 409", "POST 422", "PUT 200", "PUT 404", "PUT 409", "PUT 422",
		"PATCH 200", "PATCH 404", "PATCH 409", "PATCH 422", "DELETE 200", "DELETE 404", "DELETE 409", "GET 200", "GET 404",
	})
}
