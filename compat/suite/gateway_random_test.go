package suite

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"tidemark/compat/internal/harness"
)

// trial reads through two caches while objects change and servers restart. Its zoo's kube-apiserver is the reference:
// it takes the writes, never restarts, and is unknown to the caches, which stand in front of another.
type trial struct {
	*zoo
	caches       []*harness.Server
	acknowledged atomic.Int64
	// answers and fromMemory count reads by the kind's plural.
	answers, fromMemory map[string]int
}

func TestGatewayGivesKubeAPIServersAnswersUnderRandomWrites(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		store := map[harness.Release]harness.Store{harness.Oldest: harness.OnEtcd, harness.Newest: harness.OnTidemark}[release]
		key := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32)))
		encryption := harness.WriteFile(t, `{"apiVersion":"apiserver.config.k8s.io/v1","kind":"EncryptionConfiguration",
			"resources":[{"resources":["secrets"],"providers":[{"aesgcm":{"keys":[{"name":"one","secret":"`+key+`"}]}}]}]}`)
		plane := release.StartControlPlane(t, store.Start(t, 1), 2, "--encryption-provider-config", encryption)
		r := &trial{zoo: newZoo(t, plane), answers: map[string]int{}, fromMemory: map[string]int{}}
		kubectl := kubectlFor(t, harness.Kubeconfig(t, r.URL(), r.Admin))
		kubectl(churnedSetUp, "create -f -")
		kubectl("", "wait --for condition=Established crd --all --timeout 80s")
		behind := *plane
		behind.APIServers = plane.APIServers[1:]
		r.caches = behind.StartCaches(2)
		r.run(behind.APIServers[0])
	})
}

func (r *trial) run(apiServer *harness.Server) {
	random := rand.New(rand.NewPCG(*seed, 0))
	for _, k := range churnedKinds {
		r.awaitKind(k)
	}
	writing, stopWriting := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriting()
	var followers []func()
	for _, k := range churnedKinds {
		for _, selector := range []string{"", "side=left"} {
			followers = append(followers, r.follow(k, "?labelSelector="+url.QueryEscape(selector)))
		}
		writerRandom := rand.New(rand.NewPCG(*seed, random.Uint64()))
		writers.Go(func() { r.churn(writing, k, writerRandom, &r.acknowledged) })
	}

	outages := [][]*harness.Server{nil, r.caches[:1], r.caches, {apiServer}, append([]*harness.Server{apiServer}, r.caches...)}
	for _, servers := range outages {
		for _, server := range servers {
			server.Crash()
		}
		harness.StartAll(servers)
		for i := 0; i < 8**rounds && !r.t.Failed(); i++ {
			r.readOnce(random)
		}
	}
	stopWriting()
	writers.Wait()
	for _, finish := range followers {
		finish()
	}
	r.t.Log("answers:", r.answers, "of them from memory:", r.fromMemory)
	for _, k := range churnedKinds {
		assert.Greater(r.t, r.fromMemory[k.plural], r.answers[k.plural]/2, "answers for %s from memory", k.plural)
	}
}

// openAtCache repeats a request that is refused for the time being. It gives nil once ctx has ended.
func (r *trial) openAtCache(ctx context.Context, cache *harness.Server, target, accept string) *http.Response {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		request, _ := http.NewRequestWithContext(ctx, "GET", cache.HTTP+target, nil)
		request.Header.Set("Accept", accept)
		response, err := r.client.Do(request)
		if err == nil && response.Header.Get("Retry-After") == "" {
			return response
		} else if err == nil {
			response.Body.Close()
		}
	}
	return nil
}

// readOnce makes one random read at a cache, and holds it against the reference's list at exactly its revision.
func (r *trial) readOnce(random *rand.Rand) {
	k, cache := oneOf(random, churnedKinds...), oneOf(random, r.caches...)
	namespace := oneOf(random, "", "", churnedNamespaces[0], churnedNamespaces[1])
	target := k.path(namespace) + "?labelSelector=" + url.QueryEscape(oneOf(random, "", "", "side=left", "side!=left"))
	if k.plural == "pods" && random.IntN(2) == 0 {
		target += "&fieldSelector=spec.nodeName%3Do2"
	}
	floor := r.acknowledged.Load()
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Patience)
	defer cancel()
	open := func(target, accept string) *http.Response {
		response := r.openAtCache(ctx, cache, target, accept)
		require.NotNil(r.t, response, "%s was never answered", target)
		r.answers[k.plural]++
		if response.Header.Get(fromMemoryHeader) != "" {
			r.fromMemory[k.plural]++
		}
		return response
	}
	whole := func(target, accept string) (*http.Response, string) {
		response := open(target, accept)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(r.t, err, target)
		return response, string(body)
	}
	page := func(target string) object {
		response, body := whole(target, acceptJSON)
		require.Equal(r.t, http.StatusOK, response.StatusCode, "%s: %s", target, body)
		return decodeAll(body)[0]
	}

	switch random.IntN(6) {
	case 0:
		if k.head != "" {
			return // Custom kinds have no protobuf.
		}
		response, body := whole(target, acceptProtobuf)
		ours := reply{response.StatusCode, response.Header.Get("Content-Type"), []string{body}}
		revision, _ := strconv.ParseInt(ours.revision(), 10, 64)
		require.GreaterOrEqual(r.t, revision, floor, "%s is stale: %q", target, body)
		r.expect(target, acceptProtobuf, r.read(r.URL()+exactly(target, revision), acceptProtobuf), ours)
	case 1, 2:
		limit := fmt.Sprint("&limit=", oneOf(random, 0, 0, 3, 500))
		list := page(target + limit)
		revision, items := revisionOf(list), itemsOf(list)
		for token, _ := at(list, "metadata")["continue"].(string); token != ""; token, _ = at(list, "metadata")["continue"].(string) {
			list = page(target + limit + "&continue=" + url.QueryEscape(token))
			items = append(items, itemsOf(list)...)
		}
		require.GreaterOrEqual(r.t, revision, floor, "%s is stale", target)
		assert.Equal(r.t, r.listAt(target, revision), items, "%s%s at %d", target, limit, revision)
	case 3:
		past := max(floor-random.Int64N(100), revisionOf(page(target))-100, r.firstRevision())
		assert.Equal(r.t, r.listAt(target, past), itemsOf(page(exactly(target, past))), "%s at exactly %d", target, past)
	case 4:
		response := open(target+"&"+streamingList, acceptJSON)
		defer response.Body.Close()
		var items []object
		decoder := json.NewDecoder(response.Body)
		for {
			var event watchEvent
			require.NoError(r.t, decoder.Decode(&event), target)
			if event.Type == "ADDED" {
				items = append(items, untyped(event.Object))
				continue
			}
			require.Contains(r.t, at(event.Object, "metadata", "annotations"), metav1.InitialEventsAnnotationKey, "%s: %v", target, event)
			require.GreaterOrEqual(r.t, revisionOf(event.Object), floor, "the streamed list %s is stale", target)
			assert.ElementsMatch(r.t, r.listAt(target, revisionOf(event.Object)), items, "the streamed list %s", target)
			return
		}
	case 5:
		collection, name := k.path(oneOf(random, churnedNamespaces...)), churnedName(random)
		response, body := whole(collection+"/"+name, acceptJSON)
		if response.StatusCode == http.StatusNotFound {
			// It was absent at some revision since the request began, which a later list bounds.
			last := revisionOf(page(collection + "?limit=1"))
			for revision := max(floor, r.firstRevision()); len(r.listAt(byName(collection, name), revision)) > 0; revision++ {
				require.Less(r.t, revision, last, "%s/%s was there all along", collection, name)
			}
			return
		}
		got := decodeAll(body)[0]
		assert.Equal(r.t, r.listAt(byName(collection, name), max(floor, revisionOf(got))), []object{untyped(got)}, "%s/%s", collection, name)
	}
}

// firstRevision is one from before the random writes, at which all their kinds exist.
func (r *trial) firstRevision() int64 {
	revision, _ := strconv.ParseInt(r.customSince, 10, 64)
	return revision
}

func exactly(target string, revision int64) string {
	return fmt.Sprint(target, "&resourceVersionMatch=Exact&resourceVersion=", revision)
}

func byName(collection, name string) string {
	return collection + "?fieldSelector=metadata.name%3D" + name
}

// listAt is the reference's word on what a list holds at a revision.
func (r *trial) listAt(target string, revision int64) []object {
	code, body := fetch(r.t, r.client, "GET", r.URL()+exactly(target, revision), "")
	require.Equal(r.t, http.StatusOK, code, "%s at %d, at kube-apiserver: %s", target, revision, body)
	return itemsOf(decodeAll(body)[0])
}

func itemsOf(list object) (items []object) {
	all, _ := list["items"].([]any)
	for _, item := range all {
		items = append(items, untyped(item.(object)))
	}
	return items
}

// untyped drops the two members that a built-in object has on its own and lacks in a list.
func untyped(value object) object {
	delete(value, "kind")
	delete(value, "apiVersion")
	return value
}

type watchEvent struct {
	Type   string
	Object object
}

// eventLog is the events that one watcher has received, bookmarks aside.
type eventLog struct {
	sync.Mutex
	events []watchEvent
}

// record reads a stream to its end, and returns the revision to resume from.
func (l *eventLog) record(stream io.ReadCloser, revision int64) int64 {
	defer stream.Close()
	for decoder := json.NewDecoder(stream); ; {
		var event watchEvent
		if decoder.Decode(&event) != nil {
			return revision
		}
		revision = max(revision, revisionOf(event.Object))
		if event.Type != "BOOKMARK" {
			l.Lock()
			l.events = append(l.events, event)
			l.Unlock()
		}
	}
}

func (l *eventLog) all() []watchEvent {
	l.Lock()
	defer l.Unlock()
	return slices.Clone(l.events)
}

// follow watches a kind at the reference, and at the caches, where it resumes after every break and may never be told to list again.
// The function that it returns compares the two, once the writes have stopped.
func (r *trial) follow(k churned, query string) func() {
	r.customSince = r.revision()
	watch := func(revision int64) string {
		return fmt.Sprint(k.path(""), query, "&watch=true&allowWatchBookmarks=true&resourceVersion=", revision)
	}
	var theirs, ours eventLog
	ctx, first := r.t.Context(), r.firstRevision()
	for log, servers := range map[*eventLog][]*harness.Server{&theirs: r.APIServers[:1], &ours: r.caches} {
		go func() {
			for revision, turn := first, 0; ctx.Err() == nil; turn++ {
				if response := r.openAtCache(ctx, servers[turn%len(servers)], watch(revision), acceptJSON); response != nil {
					revision = log.record(response.Body, revision)
				}
				time.Sleep(50 * time.Millisecond)
			}
		}()
	}
	return func() {
		// Both watches see this write last.
		last := fmt.Sprintf(`{%s"metadata":{"name":"last%d","labels":{"side":"left"}},%s}`, k.head, len(query), k.bodies[0])
		code, body := fetch(r.t, r.client, "POST", r.URL()+k.path("default"), last, "Content-Type", "application/json")
		require.Equal(r.t, http.StatusCreated, code, body)
		upToLast := func(log *eventLog) (events []watchEvent) {
			harness.Eventually(r.t, func() error {
				events = log.all()
				end := slices.IndexFunc(events, func(event watchEvent) bool {
					return event.Type == "ERROR" || revisionOf(event.Object) == revisionOf(decodeAll(body)[0])
				})
				if events = events[:end+1]; end < 0 {
					return fmt.Errorf("a watch of %s%s has not reached the last write", k.plural, query)
				}
				return nil
			})
			return events
		}
		r.compareEvents(k, upToLast(&theirs), upToLast(&ours))
	}
}

func (r *trial) compareEvents(k churned, theirs, ours []watchEvent) {
	require.Greater(r.t, len(theirs), 10, "too few %s were written", k.plural)
	for i, event := range ours {
		require.NotEqual(r.t, "ERROR", event.Type, "a watch of %s: %v", k.plural, event.Object)
		require.Less(r.t, i, len(theirs), "a watch of %s has too many events", k.plural)
		if assert.ObjectsAreEqual(theirs[i], event) {
			continue
		}
		// kube-apiserver itself shows services and claims in two ways: as stored in a live event, and adjusted in a list or a replay.
		require.Contains(r.t, []string{"services", "persistentvolumeclaims"}, k.plural, "kube-apiserver sent\n%v\nand the cache\n%v", theirs[i], event)
		metadata, revision := at(theirs[i].Object, "metadata"), revisionOf(theirs[i].Object)
		shownAt := revision
		if theirs[i].Type == "DELETED" {
			shownAt--
		}
		adjusted := r.listAt(byName(k.path(metadata["namespace"].(string)), metadata["name"].(string)), shownAt)[0]
		at(adjusted, "metadata")["resourceVersion"] = fmt.Sprint(revision)
		require.Equal(r.t, watchEvent{theirs[i].Type, adjusted}, watchEvent{event.Type, untyped(event.Object)})
	}
	assert.Len(r.t, ours, len(theirs), "events of %s", k.plural)
}
