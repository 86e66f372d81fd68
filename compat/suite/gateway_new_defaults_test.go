package suite

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidemark/compat/internal/harness"
)

// createStatefulSet makes an object whose defaults depend on the gate MaxUnavailableStatefulSet, and returns its kind's path.
func (z *zoo) createStatefulSet() string {
	sets := "/apis/apps/v1/namespaces/default/statefulsets"
	z.write("POST", sets, `{"metadata":{"name":"s"},"spec":{"selector":{"matchLabels":{"a":"b"}},
		"template":{"metadata":{"labels":{"a":"b"}},"spec":{"containers":[{"name":"c","image":"i"}]}}}}`)
	return sets
}

// listedAt lists at the cache, and returns the URL with which an informer would then watch.
func (z *zoo) listedAt(path string) string {
	z.awaitOK(z.cache + path)
	z.expectFromMemory(path)
	_, list := fetch(z.t, z.client, "GET", z.cache+path, "")
	return fmt.Sprint(z.cache, path, "?watch=1&resourceVersion=", revisionOf(decodeAll(list)[0]))
}

// outcomeOf changes the object named s, and returns the type of the watch's next event, or the code of its error.
func (z *zoo) outcomeOf(kind string, watch *http.Response) string {
	z.write("PATCH", kind+"/s", fmt.Sprintf(`{"metadata":{"labels":{"at":%q}}}`, z.revision()))
	event := z.nextEvent(json.NewDecoder(watch.Body))
	if event.Type == "ERROR" {
		return fmt.Sprint(event.Object["code"])
	}
	return event.Type
}

// New defaults change objects at the same revision, so only a new list shows them to an informer.
func TestGatewayHasInformersListAgainOnlyIfKubeAPIServerComesBackWithOtherGatesOrAnotherRelease(t *testing.T) {
	gate := func(isOn bool) func([]string) []string {
		return func(argv []string) []string {
			return append(argv, fmt.Sprint("--feature-gates=MaxUnavailableStatefulSet=", isOn))
		}
	}
	upgrade := func(argv []string) []string {
		return slices.Concat([]string{harness.Newest.Program("kube-apiserver")}, argv[1:])
	}
	z, cache := startShown(t, gate(false)(nil)...)
	sets := z.createStatefulSet()
	for _, round := range []struct {
		name          string
		change        func([]string) []string
		restartsCache bool
		expected      string
	}{
		{"a plain restart", slices.Clone[[]string], false, "MODIFIED"},
		{"another gate", gate(true), false, "410"},
		{"a plain restart of both", slices.Clone[[]string], true, "MODIFIED"},
		{"the first gate again, and a new cache", gate(false), true, "410"},
		{"another release", upgrade, false, "410"},
	} {
		resume := z.listedAt(sets)
		open := z.open(resume)
		z.restartAPIServer(round.change)
		if round.restartsCache {
			cache.Crash()
			cache.Launch().Await()
		} else if round.expected == "410" {
			// It ends with a 410, unless its client was sent away while no kube-apiserver ran.
			_, err := io.ReadAll(open.Body)
			assert.NotErrorIs(t, err, context.DeadlineExceeded, "an open watch goes on after %s", round.name)
		}
		z.awaitOK(z.cache + sets)
		assert.Equal(t, round.expected, z.outcomeOf(sets, z.open(resume)), round.name)
	}
}

// A cache that never reads the kind while kube-apiserver has its old gates must still not resume it.
func TestGatewayNoticesNewDefaultsInAKindThatOnlyAnotherCacheHadShown(t *testing.T) {
	z, _ := startShown(t, "--feature-gates=MaxUnavailableStatefulSet=false")
	sets, first := z.createStatefulSet(), z.cache
	resume := z.listedAt(sets)
	z.cache = z.StartCaches(1)[0].HTTP
	z.restartAPIServer(func(argv []string) []string { return append(argv, "--feature-gates=MaxUnavailableStatefulSet=true") })
	z.awaitOK(z.cache + sets)
	assert.Equal(t, "410", z.outcomeOf(sets, z.open(strings.Replace(resume, first, z.cache, 1))))
}

// The informer may come from the caches of another prefix, but only if those were there first.
func TestGatewayResumesNothingFromBeforeItsPrefixHadCachesIfAnotherHad(t *testing.T) {
	t.Parallel()
	for _, hadOther := range []bool{false, true} {
		z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1))
		store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
		if hadOther {
			sure(store.Put(t.Context(), "tidemark_defaults_former", "any release"))
		}
		const maps = inDefault + "configmaps"
		z.write("POST", maps, `{"metadata":{"name":"s"}}`)
		before := maps + "?watch=1&resourceVersion=" + z.revision()
		cache := z.StartCaches(1)[0]
		z.cache = cache.HTTP
		listed := z.listedAt(maps)
		expected := map[bool]string{false: "MODIFIED", true: "410"}[hadOther]
		assert.Equal(t, expected, z.outcomeOf(maps, z.open(z.cache+before)))

		sure(store.Put(t.Context(), "tidemark_defaults_later", "any release"))
		cache.Crash()
		cache.Launch().Await()
		z.listedAt(maps)
		assert.Equal(t, expected, z.outcomeOf(maps, z.open(z.cache+before)))
		assert.Equal(t, "MODIFIED", z.outcomeOf(maps, z.open(listed)))
	}
}

// A move leaves its source read-only, so the record of other defaults cannot be replaced.
func TestGatewayListsFromAReadOnlyStoreAndResumesNothingFromOtherDefaults(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1))
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	const maps = inDefault + "configmaps"
	resume := z.listedAt(maps) + "&timeoutSeconds=5"
	cache.Crash()
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	sure(store.Put(t.Context(), "tidemark_defaults_registry", "another release"))
	sure(pb.NewMaintenanceClient(store.ActiveConnection()).Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}))
	cache.Launch().Await()
	z.listedAt(maps)
	z.expectExpired(z.open(resume))
}

// kube-apiserver asks the webhook at each get, and nothing in etcd says that the webhook was upgraded.
// Only its restart brings the new form to lists and watches, and then its informers list again.
func TestGatewayGetsWhatAnUpgradedConversionWebhookMakes(t *testing.T) {
	z, cache := startShown(t)
	var mode atomic.Value
	webhook := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var review struct {
			Request struct {
				UID, DesiredAPIVersion string
				Objects                []map[string]any
			}
		}
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&review))
		for _, converted := range review.Request.Objects {
			converted["apiVersion"], converted["spec"] = review.Request.DesiredAPIVersion, map[string]any{"mode": mode.Load()}
		}
		w.Header().Set("Content-Type", acceptJSON)
		fmt.Fprintf(w, `{"apiVersion":"apiextensions.k8s.io/v1","kind":"ConversionReview",
			"response":{"uid":%q,"result":{"status":"Success"},"convertedObjects":%s}}`, review.Request.UID, sure(json.Marshal(review.Request.Objects)))
	}))
	t.Cleanup(webhook.Close)
	mode.Store("old")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: webhook.Certificate().Raw})
	stored := z.defineWidgets(fmt.Sprintf(`,"conversion":{"strategy":"Webhook","webhook":{"conversionReviewVersions":["v1"],
		"clientConfig":{"url":%q,"caBundle":%s}}}`, webhook.URL, sure(json.Marshal(authority))))
	z.write("POST", stored, widget("w"))
	converted := strings.Replace(stored, "/v1/", "/v2/", 1)
	z.awaitOK(z.URL() + converted)
	// The informer's revision lies well within this run of kube-apiserver.
	z.write("POST", stored, widget("s"))
	z.write("POST", inDefault+"configmaps", `{"metadata":{"name":"first"}}`)
	resume := z.listedAt(converted)

	mode.Store("new")
	got, _ := z.answerOf(z.cache + converted + "/w")
	assert.Equal(t, "new", at(got, "spec")["mode"])

	z.write("PATCH", stored+"/s", `{"metadata":{"labels":{"missed":"once"}}}`)
	cache.Crash()
	cache.Launch().Await()
	z.awaitOK(z.cache + converted)
	assert.Equal(t, "MODIFIED", z.outcomeOf(stored, z.open(resume)), "after a restart of the cache alone")

	resume = z.listedAt(converted)
	cache.Crash()
	z.APIServers[0].Crash()
	z.APIServers[0].Launch().Await()
	cache.Launch().Await()
	z.awaitOK(z.cache + converted)
	assert.Equal(t, "410", z.outcomeOf(stored, z.open(resume)), "after a restart of both")
}

// kube-apiserver gives its primary family to a headless service that is stored with none, and does not say which that is.
func TestGatewayHasInformersOfAServiceWithoutIPFamiliesListAgainAfterKubeAPIServerRestarts(t *testing.T) {
	z, cache := startShown(t)
	const services = inDefault + "services"
	z.write("POST", services, `{"metadata":{"name":"s"},"spec":{"clusterIP":"None"}}`)
	outcomeAfterRestart := func(flags ...string) string {
		resume := z.listedAt(services)
		z.write("POST", inDefault+"configmaps", `{"metadata":{"generateName":"later"}}`)
		cache.Crash()
		if server := z.APIServers[0]; flags != nil {
			server.Crash()
			server.Argv = append(server.Argv, flags...)
			server.Launch().Await()
		}
		cache.Launch().Await()
		z.awaitOK(z.cache + services)
		return z.outcomeOf(services, z.open(resume))
	}
	assert.Equal(t, "MODIFIED", outcomeAfterRestart("--service-cluster-ip-range=10.96.0.0/12,fd00::/112"), "with every family stored")

	sure(harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Put(t.Context(), "/registry/services/specs/default/old",
		`{"apiVersion":"v1","kind":"Service","metadata":{"name":"old","namespace":"default"},"spec":{"clusterIP":"None"}}`))
	assert.Equal(t, "MODIFIED", outcomeAfterRestart(), "after a restart of the cache alone")
	assert.Equal(t, "410", outcomeAfterRestart("--service-cluster-ip-range=fd00::/112,10.96.0.0/12"), "with another primary family")
}

// Its revision is later than the other cache's change, so nothing tells that cache what it has seen.
func TestGatewayHasAnInformerListAgainThatMovesFromTheLastCacheWithOldDefaults(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2, "--feature-gates=MaxUnavailableStatefulSet=false"))
	sets, upgraded := z.createStatefulSet(), z.APIServers[1]
	behind := z.startCacheBefore(z.URL())
	z.listedAt(sets)
	upgraded.Crash()
	upgraded.Argv = append(upgraded.Argv, "--feature-gates=MaxUnavailableStatefulSet=true")
	ahead := z.startCacheBefore(upgraded.Launch().Await().HTTP)
	z.awaitOK(z.cache + sets)
	z.awaitFromMemory(sets)

	// Informers are left alone for as long as both run.
	z.cache = behind.HTTP
	open := z.open(z.listedAt(sets))
	time.Sleep(8 * time.Second)
	assert.Equal(t, "MODIFIED", z.outcomeOf(sets, open))
	resume := strings.Replace(z.listedAt(sets), behind.HTTP, ahead.HTTP, 1)
	behind.Crash()
	assert.EqualValues(t, http.StatusGone, z.nextEvent(json.NewDecoder(z.open(resume).Body)).Object["code"])
}

// With such a bookmark, an informer could resume anywhere and would never hear that it has to list again.
func TestGatewaySendsNoBookmarkPastTheEndOfATimeOfSeveralDefaults(t *testing.T) {
	z, _ := startShown(t)
	const key, maps = "tidemark_defaults_registry", inDefault + "configmaps"
	z.listedAt(maps)
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	record := func() *mvccpb.KeyValue { return sure(store.Get(t.Context(), key)).Kvs[0] }
	contested := sure(store.Put(t.Context(), key, string(record().Value)+", beside others")).Header.Revision
	for revision := contested; ; {
		watch := z.open(fmt.Sprint(z.cache, maps, "?watch=1&allowWatchBookmarks=true&timeoutSeconds=1&resourceVersion=", revision))
		for _, event := range decodeAll(string(sure(io.ReadAll(watch.Body)))) {
			if event["type"] == "ERROR" {
				return
			} else if event["type"] == "BOOKMARK" {
				revision = revisionOf(at(event, "object"))
			}
		}
		if settled := record().ModRevision; settled > contested {
			require.Less(t, revision, settled)
		}
	}
}

// The kind's history is held at its start until the next reading of the record.
func TestGatewayBeginsToFollowAKindJustBeforeTheEndOfATimeOfSeveralDefaults(t *testing.T) {
	z, _ := startShown(t)
	const key = "tidemark_defaults_registry"
	z.listedAt(inDefault + "configmaps")
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	sure(store.Put(t.Context(), key, string(sure(store.Get(t.Context(), key)).Kvs[0].Value)+", beside others"))
	time.Sleep(4 * time.Second)
	sure(store.Put(t.Context(), "other", ""))
	list := z.open(z.cache + "/api/v1/namespaces")
	// That is the answer if the end has come meanwhile.
	for list.StatusCode == http.StatusTooManyRequests {
		list = z.open(z.cache + "/api/v1/namespaces")
	}
	assert.NotEmpty(t, list.Header.Get(fromMemoryHeader), list.Status)
}
