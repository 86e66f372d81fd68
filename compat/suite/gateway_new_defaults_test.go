package suite

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

// createStatefulSet makes an object whose defaults depend on the gate MaxUnavailableStatefulSet, and returns its kind's path.
func (z *zoo) createStatefulSet() string { return z.createStatefulSetNamed("s") }

func (z *zoo) createStatefulSetNamed(name string) string {
	sets := "/apis/apps/v1/namespaces/default/statefulsets"
	z.write("POST", sets, `{"metadata":{"name":"`+name+`"},"spec":{"selector":{"matchLabels":{"a":"b"}},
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

// awaitExpiry follows a watch that has to end with 410 once the old defaults have no holder. That takes at most a dead
// cache's lease. An informer may get events until then, but none from which it could resume afterwards.
func (z *zoo) awaitExpiry(kind, resume string) {
	store, ctx := harness.EtcdClient(z.t, z.Store, z.Store.Endpoints()...), z.t.Context()
	for _, holder := range sure(store.Get(ctx, defaultsKey+"-holder-", clientv3.WithPrefix())).Kvs {
		assert.LessOrEqual(z.t, sure(store.TimeToLive(ctx, clientv3.LeaseID(holder.Lease))).GrantedTTL, int64(8))
	}
	watch := json.NewDecoder(z.open(resume + "&allowWatchBookmarks=true").Body)
	z.write("PATCH", kind+"/s", fmt.Sprintf(`{"metadata":{"labels":{"at":%q}}}`, z.revision()))
	reached := resume
	for watch.More() {
		if event := z.nextEvent(watch); event.Type == "ERROR" {
			assert.EqualValues(z.t, http.StatusGone, event.Object["code"])
		} else {
			reached = fmt.Sprint(resume[:strings.LastIndex(resume, "=")+1], revisionOf(event.Object))
		}
	}
	// If the kind is withdrawn first, the watch just ends, and the informer's next one gets the 410.
	_, err := watch.Token()
	require.ErrorIs(z.t, err, io.EOF)
	for _, url := range []string{resume, reached} {
		assert.Equal(z.t, "410", z.outcomeOf(kind, z.open(url)), url)
	}
}

const defaultsKey = "/registry/tidemark%defaults"

type defaultsRecord struct {
	Defaults []string
	Since    int64
}

func (z *zoo) recordOfDefaults() (record defaultsRecord) {
	stored := sure(harness.EtcdClient(z.t, z.Store, z.Store.Endpoints()...).Get(z.t.Context(), defaultsKey)).Kvs[0]
	require.NoError(z.t, json.Unmarshal(stored.Value, &record))
	record.Since = min(record.Since, stored.ModRevision)
	return record
}

// holdOtherDefaults does what a cache with other defaults would, and returns its death.
func (z *zoo) holdOtherDefaults() (die func()) {
	store, ctx, record := harness.EtcdClient(z.t, z.Store, z.Store.Endpoints()...), z.t.Context(), z.recordOfDefaults()
	lease := sure(store.Grant(ctx, 600)).ID
	sure(store.Put(ctx, defaultsKey+"-holder-1", "others", clientv3.WithLease(lease)))
	sure(store.Put(ctx, defaultsKey, fmt.Sprintf(`{"defaults":[%q,"others"],"since":%d}`, record.Defaults[0], record.Since)))
	return func() { sure(store.Revoke(ctx, lease)) }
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
	// A write stores the default, after which both gates show s alike. This one is never written again.
	z.createStatefulSetNamed("untouched")
	// The newer release gives these a default, and leaves stateful sets as they are.
	z.write("POST", csiDrivers, `{"metadata":{"name":"s"},"spec":{}}`)
	for _, round := range []struct {
		name, kind    string
		change        func([]string) []string
		restartsCache bool
		expected      string
	}{
		{"a plain restart", sets, slices.Clone[[]string], false, "MODIFIED"},
		{"another gate", sets, gate(true), false, "410"},
		{"a plain restart of both", sets, slices.Clone[[]string], true, "MODIFIED"},
		{"the first gate again, and a new cache", sets, gate(false), true, "410"},
		{"another release", csiDrivers, upgrade, false, "410"},
	} {
		resume := z.listedAt(round.kind)
		open := z.open(resume)
		z.restartAPIServer(round.change)
		if round.restartsCache {
			cache.Crash()
			cache.Launch().Await()
		} else if round.expected == "410" {
			// It ends cleanly or with a 410.
			_, err := io.ReadAll(open.Body)
			assert.NotErrorIs(t, err, context.DeadlineExceeded, "an open watch goes on after %s", round.name)
		}
		z.awaitOK(z.cache + round.kind)
		if round.expected == "410" {
			z.awaitExpiry(round.kind, resume)
		}
		assert.Equal(t, round.expected, z.outcomeOf(round.kind, z.open(resume)), round.name)
	}
	// No second 410 follows when the leases of the earlier caches end.
	open, openSets := z.open(z.listedAt(csiDrivers)), z.open(z.listedAt(sets))
	time.Sleep(10 * time.Second)
	assert.Equal(t, "MODIFIED", z.outcomeOf(csiDrivers, open))
	assert.Equal(t, "MODIFIED", z.outcomeOf(sets, openSets))
}

// The end of other defaults ends the kind's history, and it is a read that wakes the kind to notice that.
func TestGatewayAnswersEveryListFromMemoryWhileOtherDefaultsEnd(t *testing.T) {
	z, _ := startShown(t)
	const maps = "/api/v1/configmaps"
	z.awaitFromMemory(maps)
	for range 5 {
		before := z.recordOfDefaults().Since
		z.holdOtherDefaults()()
		for hasEnded, ctx := false, harness.Context(t); !hasEnded; {
			require.NoError(t, ctx.Err())
			hasEnded = z.recordOfDefaults().Since > before
			_, isFromMemory := z.answerOf(z.cache + maps)
			require.True(t, isFromMemory)
		}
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
	z.awaitExpiry(sets, strings.Replace(resume, first, z.cache, 1))
}

// The upgrade from 0.5.0 makes no informer list again that 0.5.0 would have served, and serves none that it would have refused.
func TestGatewayTakesOverTheLimitOfTheLastReleasesRecordOfDefaults(t *testing.T) {
	z, cache := startShown(t)
	const maps, key = inDefault + "configmaps", "tidemark_defaults_registry"
	z.write("POST", maps, `{"metadata":{"name":"s"}}`)
	z.listedAt(maps)
	store, name := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...), z.recordOfDefaults().Defaults[0]
	for _, c := range []struct {
		name          string
		puts          [][2]string
		before, after string
	}{
		{"its first record", [][2]string{{key, name}, {"tidemark_defaults_later", "a"}}, "MODIFIED", "MODIFIED"},
		{"a first record after another prefix's", [][2]string{{"tidemark_defaults_former", "a"}, {key, name}}, "410", "MODIFIED"},
		{"an earlier upgrade", [][2]string{{key, "a"}, {key, name}}, "410", "MODIFIED"},
		{"an upgrade since", [][2]string{{key, "a"}}, "410", "410"},
		{"an upgrade under way", [][2]string{{key, name + ", beside others"}}, "410", "410"},
	} {
		cache.Crash()
		sure(store.Delete(t.Context(), "tidemark_defaults", clientv3.WithPrefix()))
		sure(store.Delete(t.Context(), defaultsKey))
		before := z.revision()
		for _, put := range c.puts {
			sure(store.Put(t.Context(), put[0], put[1]))
		}
		after := z.revision()
		cache.Launch().Await()
		z.listedAt(maps)
		resume := z.cache + maps + "?watch=1&resourceVersion="
		assert.Equal(t, c.before, z.outcomeOf(maps, z.open(resume+before)), c.name)
		assert.Equal(t, c.after, z.outcomeOf(maps, z.open(resume+after)), c.name)
	}
}

// A move leaves its source read-only, so a record of other defaults cannot be replaced.
func TestGatewayListsFromAReadOnlyStoreButServesNothingItselfUnderOtherDefaults(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1))
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	const maps = inDefault + "configmaps"
	z.listedAt(maps)
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	alarm := func(action pb.AlarmRequest_AlarmAction) {
		sure(pb.NewMaintenanceClient(store.ActiveConnection()).Alarm(t.Context(), &pb.AlarmRequest{Action: action, Alarm: pb.AlarmType_CORRUPT}))
	}
	cache.Crash()
	alarm(pb.AlarmRequest_ACTIVATE)
	cache.Launch().Await()
	resume := z.listedAt(maps)

	cache.Crash()
	alarm(pb.AlarmRequest_DEACTIVATE)
	sure(store.Put(t.Context(), defaultsKey, `{"defaults":["another release"],"since":0}`))
	alarm(pb.AlarmRequest_ACTIVATE)
	cache.Launch().Await()
	z.awaitOK(z.cache + maps)
	for _, url := range []string{z.cache + maps, resume} {
		answer := z.open(url)
		assert.Equal(t, http.StatusOK, answer.StatusCode)
		assert.Empty(t, answer.Header.Get(fromMemoryHeader))
	}
	cache.AwaitOutput("etcdctl alarm disarm")
	_, metrics := fetch(t, z.client, "GET", z.cache+"/metrics", "")
	assert.Regexp(t, `resource="configmaps".*reason="unrecorded"`, metrics)

	alarm(pb.AlarmRequest_DEACTIVATE)
	z.awaitFromMemory(maps)
	z.expectExpired(z.open(resume))
}

// etcd gives "too many requests" the code of a full store.
func TestGatewayResumesNothingWhileEtcdIsTooBusyForTheRecordOfDefaults(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Oldest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1, "--feature-gates=MaxUnavailableStatefulSet=false"))
	var isBusy atomic.Bool
	var plainHTTP2 http.Protocols
	plainHTTP2.SetUnencryptedHTTP2(true)
	toEtcd := httputil.NewSingleHostReverseProxy(sure(url.Parse(etcd.Endpoint)))
	toEtcd.Transport, toEtcd.FlushInterval, toEtcd.ErrorLog = &http.Transport{Protocols: &plainHTTP2}, -1, log.New(io.Discard, "", 0)
	relay := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isBusy.Load() && strings.HasPrefix(r.URL.Path, "/etcdserverpb.KV/") {
			body, _ := io.ReadAll(r.Body)
			if r.Body = io.NopCloser(bytes.NewReader(body)); strings.HasSuffix(r.URL.Path, "/Txn") || bytes.Contains(body, []byte("tidemark_defaults")) {
				w.Header().Set("Content-Type", "application/grpc")
				w.Header().Set("Grpc-Status", fmt.Sprint(int(codes.ResourceExhausted)))
				w.Header().Set("Grpc-Message", "etcdserver: too many requests")
				return
			}
		}
		toEtcd.ServeHTTP(w, r)
	}))
	relay.Config.Protocols = &plainHTTP2
	relay.Start()
	t.Cleanup(relay.Close)

	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	sets := z.createStatefulSet()
	resume := z.listedAt(sets)
	cache.Crash()
	z.APIServers[0].Crash()
	z.APIServers[0].Argv = append(z.APIServers[0].Argv, "--feature-gates=MaxUnavailableStatefulSet=true")
	z.APIServers[0].Launch().Await()
	isBusy.Store(true)
	cache.Argv[slices.Index(cache.Argv, "--upstream")+1] = relay.URL
	cache.Launch().Await()
	if watch := z.open(resume); watch.StatusCode != http.StatusTooManyRequests {
		t.Fatalf("the resume got %s from memory at %q, and then %s", watch.Status, watch.Header.Get(fromMemoryHeader), z.outcomeOf(sets, watch))
	}
	isBusy.Store(false)
	z.awaitFromMemory(sets)
	z.awaitExpiry(sets, resume)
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

	// With no write in between, the informer's revision is the one at which the next kube-apiserver starts.
	resume := z.listedAt(services)
	cache.Crash()
	z.APIServers[0].Crash()
	z.APIServers[0].Argv = append(z.APIServers[0].Argv, "--service-cluster-ip-range=10.96.0.0/12,fd00::/112")
	z.APIServers[0].Launch().Await()
	cache.Launch().Await()
	z.awaitOK(z.cache + services)
	assert.Equal(t, "410", z.outcomeOf(services, z.open(resume)), "from an idle etcd")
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

// The second cache gets the same resume whether the informer listed at the dead cache or at a new one.
func TestGatewayHasAnInformerListAgainWhoseCacheDiesJustAsAnotherRecordsNewDefaults(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2, "--feature-gates=MaxUnavailableStatefulSet=false"))
	sets, upgraded := z.createStatefulSet(), z.APIServers[1]
	behind := z.startCacheBefore(z.URL())
	z.listedAt(sets)
	upgraded.Crash()
	upgraded.Argv = append(upgraded.Argv, "--feature-gates=MaxUnavailableStatefulSet=true")
	ahead := z.startCacheBefore(upgraded.Launch().Await().HTTP)
	z.awaitFromMemory(sets)
	_, list := fetch(t, z.client, "GET", behind.HTTP+sets, "")
	behind.Crash()
	z.awaitExpiry(sets, fmt.Sprint(ahead.HTTP, sets, "?watch=1&resourceVersion=", revisionOf(decodeAll(list)[0])))
}

// With such a bookmark, an informer could resume anywhere and would never hear that it has to list again.
func TestGatewaySendsNoBookmarkPastTheEndOfATimeOfSeveralDefaults(t *testing.T) {
	z, cache := startShown(t)
	const maps = inDefault + "configmaps"
	z.listedAt(maps)
	for _, isPaused := range []bool{false, true} {
		die, before := z.holdOtherDefaults(), z.recordOfDefaults()
		watch := json.NewDecoder(z.open(z.listedAt(maps) + "&allowWatchBookmarks=true").Body)
		if isPaused {
			// Another cache makes the removal.
			cache.Signal(syscall.SIGSTOP)
			store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
			sure(store.Put(t.Context(), defaultsKey, fmt.Sprintf(`{"defaults":[%q],"since":%d}`, before.Defaults[0], math.MaxInt64)))
			z.write("POST", maps, `{"metadata":{"name":"later"}}`)
			cache.Signal(syscall.SIGCONT)
		}
		die()
		var last int64
		event := z.nextEvent(watch)
		for ; event.Type != "ERROR"; event = z.nextEvent(watch) {
			last = revisionOf(event.Object)
		}
		assert.EqualValues(t, http.StatusGone, event.Object["code"])
		store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
		removal := sure(store.Get(t.Context(), defaultsKey)).Kvs[0].ModRevision
		assert.Less(t, last, removal)
		assert.Len(t, z.recordOfDefaults().Defaults, 1)
	}
}

func TestGatewayBeginsToFollowAKindJustAtTheEndOfATimeOfSeveralDefaults(t *testing.T) {
	z, _ := startShown(t)
	z.listedAt(inDefault + "configmaps")
	z.holdOtherDefaults()()
	list := z.open(z.cache + "/api/v1/namespaces")
	// That is the answer if the end has come meanwhile.
	for list.StatusCode == http.StatusTooManyRequests {
		list = z.open(z.cache + "/api/v1/namespaces")
	}
	assert.NotEmpty(t, list.Header.Get(fromMemoryHeader), list.Status)
}
