package suite

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"tidemark/compat/internal/harness"
)

// copyDisks restarts all members of etcd. It returns a function that starts them from their disks as they were then.
func copyDisks(t *testing.T, members ...*harness.Server) (rollBack func()) {
	copies := t.TempDir()
	whileDown := func(change func(disk, copied string)) {
		for _, member := range members {
			member.Crash()
		}
		for _, member := range members {
			change(member.DataDir, filepath.Join(copies, member.Name))
		}
		harness.StartAll(members)
	}
	whileDown(func(disk, copied string) { harness.MustRun(t, "", "cp", "-a", "--sparse=always", disk, copied) })
	return func() {
		whileDown(func(disk, copied string) {
			require.NoError(t, os.RemoveAll(disk))
			require.NoError(t, os.Rename(copied, disk))
		})
	}
}

func assertResumeGets(t *testing.T, cache *harness.Server, revision int64, text string) {
	t.Helper()
	assert.Contains(t, resume(t, cache, revision), text)
}

func TestNoPreconditionOverHTTPMatchesAVersionThatHasTheRevisionOfALostOne(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	direct, cache := harness.PlainEtcdClient(t, etcd.Endpoint), harness.NewCache(t, etcd.Endpoint)
	cache.Argv = append(cache.Argv, "--anonymous-writes=local")
	store := podWriter{t, direct}
	old := store.put("default/old", "node-1", "one")
	listed(t, cache.Launch().Await())
	cache.Crash()
	copyDisks(t, etcd)()
	// Clients may hold these revisions from the history in between.
	doubted := store.put("default/a", "node-1", "confirmed")
	listed(t, cache.Launch().Await())

	patch := func(name string, revision int64) int {
		body := fmt.Sprintf(`{"metadata":{"resourceVersion":"%d","labels":{"late":"yes"}}}`, revision)
		code, _ := fetch(t, http.DefaultClient, "PATCH", cache.HTTP+"/api/v1/namespaces/default/pods/"+name, body, "Content-Type", "application/merge-patch+json")
		return code
	}
	readAgain := func() int64 {
		found, err := direct.Get(harness.Context(t), podPrefix+"default/a")
		require.NoError(t, err)
		assert.Contains(t, string(found.Kvs[0].Value), "confirmed")
		return found.Kvs[0].ModRevision
	}
	patch("a?dryRun=All", doubted)
	assert.Equal(t, doubted, readAgain())
	assert.Equal(t, http.StatusConflict, patch("a", doubted))
	assert.Equal(t, http.StatusOK, patch("a", readAgain()))
	assert.Equal(t, http.StatusOK, patch("old", old), "a version from before the note is in both histories")
}

func TestACacheWithOneMembersAddressNoticesARollback(t *testing.T) {
	t.Parallel()
	members := harness.StartEtcd(t, 3)
	store, cache := podWriter{t, harness.PlainEtcdClient(t, members[0].Endpoint)}, harness.StartCache(t, members[0].Endpoint)
	awaitResume(t, cache, store, `"next"`)
	cache.Crash()
	rollBack := copyDisks(t, members...)
	lost := store.put("default/lost", "node-1", "one")
	rollBack()
	store.put("default/new", "node-1", "one")
	store.put("default/last", "node-1", "one")
	assertResumeGets(t, cache.Launch().Await(), lost, `"code":410`)
}

func TestACacheVouchesForJustTheRevisionsThatItSawBeforeEtcdRestarted(t *testing.T) {
	t.Parallel()
	for name, isSleeperFirst := range map[string]bool{"it finds the restart": true, "a starting cache does": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			store, sleeper := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
			seen := store.put("default/seen", "node-1", "one")
			requireFresh(t, sleeper, store)
			sleeper.Signal(syscall.SIGSTOP)
			rollBack := copyDisks(t, etcd)
			lost := store.put("default/lost", "node-1", "one")
			rollBack()
			store.put("default/new", "node-1", "one")
			store.put("default/last", "node-1", "one")
			if isSleeperFirst {
				sleeper.Signal(syscall.SIGCONT)
				requireFresh(t, sleeper, store)
			}
			assertResumeGets(t, harness.StartCache(t, etcd.Endpoint), lost, `"code":410`)
			sleeper.Signal(syscall.SIGCONT)
			assertResumeGets(t, sleeper, lost, `"code":410`)
			assertResumeGets(t, sleeper, seen, `"last"`)
		})
	}
}

func TestGatewayPassesOnNoReadThatGoesOnFromARevisionOfARolledBackEtcd(t *testing.T) {
	t.Parallel()
	members, store := harness.StartEtcdWithTLS(t, 1)
	plane := harness.Newest.StartControlPlane(t, store, 1)
	client, err := plane.Admin.HTTPClient()
	require.NoError(t, err)
	const maps = "/api/v1/namespaces/default/configmaps"
	send := func(server, method, path, body string) (code int, metadata metav1.ListMeta) {
		contentType := map[bool]string{true: "application/merge-patch+json", false: "application/json"}[method == "PATCH"]
		harness.Eventually(t, func() error {
			var text string
			if code, text = fetch(t, client, method, server+maps+path, body, "Content-Type", contentType); code == http.StatusTooManyRequests {
				return fmt.Errorf("still refused: %s", text)
			}
			return json.NewDecoder(strings.NewReader(text)).Decode(&struct{ Metadata *metav1.ListMeta }{&metadata})
		})
		return code, metadata
	}
	cache, api := plane.StartCaches(1)[0], plane.APIServers[0]
	cache.Crash()
	for _, name := range []string{"a", "b"} {
		send(api.HTTP, "POST", "", fmt.Sprintf(`{"metadata":{"name":%q}}`, name))
	}
	api.Crash()
	copyDisks(t, members...)()
	api.Launch().Await()
	// Clients may hold these revisions from the history in between.
	_, version := send(api.HTTP, "PATCH", "/a", `{"data":{"state":"confirmed"}}`)
	_, page := send(api.HTTP, "GET", "?limit=1", "")
	listedAt, err := strconv.ParseInt(page.ResourceVersion, 10, 64)
	require.NoError(t, err)
	etcd := harness.EtcdClient(t, store, members[0].Endpoint)
	for range 2 {
		_, err = etcd.Put(harness.Context(t), "/other", "")
		require.NoError(t, err)
	}
	cache.Launch().Await()

	for _, query := range []string{"?limit=1&continue=" + page.Continue, fmt.Sprint("?resourceVersionMatch=Exact&resourceVersion=", listedAt)} {
		code, _ := send(cache.HTTP, "GET", query, "")
		assert.Equal(t, http.StatusGone, code, query)
	}
	send(cache.HTTP, "PATCH", "/a?dryRun=All", `{"data":{"state":"imagined"}}`)
	_, afterwards := send(api.HTTP, "GET", "/a", "")
	assert.Equal(t, version.ResourceVersion, afterwards.ResourceVersion, "the cache writes no key of Kubernetes")
}

func TestARunningCacheReadsNothingAtTheRevisionThatARestoreOfEtcdHasSkipped(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	awaitResume(t, cache, store, `"next"`)
	restoreEtcd(t, etcd, backUp(t, etcd), properRestore...)
	listed(t, cache)
	first := (<-store.Watch(harness.Context(t), "/any", clientv3.WithRev(1))).CompactRevision
	store.put("default/last", "node-1", "one")
	assertResumeGets(t, cache, first, `"last"`)
	code, _ := fetch(t, http.DefaultClient, "GET", fmt.Sprint(cache.HTTP, "/api/v1/pods?resourceVersionMatch=Exact&resourceVersion=", first-1), "")
	assert.Equal(t, http.StatusGone, code)
}

func TestAWatchFromTheFutureWaitsAtACacheThatACompactionHasOvertaken(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	relay, reset := startResettingRelay(t, strings.TrimPrefix(etcd.Endpoint, "http://"))
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, "http://"+relay)
	awaitResume(t, cache, store, `"next"`)
	cache.Signal(syscall.SIGSTOP)
	reset()
	store.put("default/a", "node-1", "one")
	_, err := store.Compact(harness.Context(t), store.put("default/a", "node-1", "two"))
	require.NoError(t, err)
	cache.Signal(syscall.SIGCONT)
	requireFresh(t, cache, store)

	start := store.put("default/a", "node-1", "three") + 20
	watch := harness.PlainEtcdClient(t, cache.Etcd).Watch(harness.Context(t), podPrefix, clientv3.WithPrefix(), clientv3.WithRev(start), clientv3.WithCreatedNotify())
	<-watch
	for store.put("default/a", "node-1", "four") < start {
	}
	assert.NotEmpty(t, (<-watch).Events)
}

func TestAWatchFromNowPassesAChainOfCachesWhileRevisionsAreRefused(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	awaitResume(t, cache, store, `"next"`)
	restoreEtcd(t, etcd, backUp(t, etcd))
	awaitResume(t, cache, store, `"code":410`)
	last := harness.StartCache(t, harness.StartCache(t, cache.Etcd).Etcd)
	watch := harness.PlainEtcdClient(t, last.Etcd).Watch(harness.Context(t), "/other", clientv3.WithCreatedNotify())
	<-watch
	_, err := store.Put(harness.Context(t), "/other", "")
	require.NoError(t, err)
	assert.NotEmpty(t, (<-watch).Events)
}

// k3s and OpenShift serve only gRPC at etcd's client address, so caches see none of its processes.
func TestARollbackIsNoticedWhereEtcdServesItsMetricsAtAnotherPort(t *testing.T) {
	t.Parallel()
	etcd := harness.NewEtcd(t, "etcd", 1)[0]
	elsewhere := harness.NewCache(t).HTTP
	etcd.Argv = append(etcd.Argv, "--listen-client-http-urls", elsewhere)
	store := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}
	etcd.Endpoint = elsewhere
	etcd.Launch().Await()
	newCache := func() *harness.Server { return harness.StartCache(t, store.Endpoints()...) }
	first := newCache()
	awaitResume(t, first, store, `"next"`)
	first.Crash()
	kept := store.put("default/kept", "node-1", "one")
	store.put("default/last", "node-1", "first")
	second := newCache()
	assertResumeGets(t, second, kept, `"last"`)
	second.Crash()

	rollBack := copyDisks(t, etcd)
	lost := store.put("default/lost", "node-1", "one")
	rollBack()
	store.put("default/new", "node-1", "one")
	store.put("default/last", "node-1", "one")
	last := newCache()
	assertResumeGets(t, last, lost, `"code":410`)
	awaitResume(t, last, store, `"next"`)
}

// etcd may have run from an older disk meanwhile, and then got the cache's own history back.
func TestACacheThatWasAwayForAMinuteDuringARestartOfEtcdVouchesForNoEarlierRevision(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, sleeper := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	earlier := store.put("default/earlier", "node-1", "one")
	store.put("default/last", "node-1", "one")
	requireFresh(t, sleeper, store)
	sleeper.Signal(syscall.SIGSTOP)
	copyDisks(t, etcd)()
	time.Sleep(time.Minute)
	sleeper.Signal(syscall.SIGCONT)
	requireFresh(t, sleeper, store)
	assertResumeGets(t, sleeper, earlier, `"code":410`)
	awaitResume(t, sleeper, store, `"next"`)
}

func TestACacheThatNoticesAProperRestoreLateResumesFromItsRevisions(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, late := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	old := store.put("default/old", "node-1", "one")
	requireFresh(t, late, store)
	late.Signal(syscall.SIGSTOP)
	restoreEtcd(t, etcd, backUp(t, etcd), properRestore...)
	awaitResume(t, harness.StartCache(t, etcd.Endpoint), store, `"next"`)
	restored := store.put("default/restored", "node-1", "one")
	store.put("default/between", "node-1", "one")
	store.put("default/last", "node-1", "one")
	late.Signal(syscall.SIGCONT)
	requireFresh(t, late, store)
	assertResumeGets(t, late, restored, `"last"`)
	assertResumeGets(t, late, old, `"code":410`)
}

func TestAnElectionThatACacheSitsThroughExpiresNothingWhereEtcdsMetricsAreAtAnotherPort(t *testing.T) {
	t.Parallel()
	members := harness.NewEtcd(t, "etcd", 3)
	endpoints := endpointsOf(members)
	for _, member := range members {
		member.Endpoint = harness.NewCache(t).HTTP
		member.Argv = append(member.Argv, "--listen-client-http-urls", member.Endpoint)
	}
	harness.StartAll(members)
	cache := harness.StartCache(t, endpoints...)
	awaitResume(t, cache, podWriter{t, harness.PlainEtcdClient(t, endpoints...)}, `"next"`)

	// The member that the cache follows takes the lead, and dies while the cache is paused.
	_, status := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/tidemark/status", "")
	var report struct{ Upstream string }
	require.NoError(t, json.Unmarshal([]byte(status), &report))
	followed := slices.Index(endpoints, report.Upstream)
	others := harness.PlainEtcdClient(t, slices.Delete(slices.Clone(endpoints), followed, followed+1)...)
	cache.Signal(syscall.SIGSTOP)
	id := sure(others.Status(harness.Context(t), report.Upstream)).Header.MemberId
	for _, endpoint := range endpoints {
		_, _ = harness.PlainEtcdClient(t, endpoint).MoveLeader(harness.Context(t), id)
	}
	members[followed].Crash()
	harness.Eventually(t, func() error { _, err := others.Get(harness.Context(t), "any"); return err })
	store := podWriter{t, others}
	missed := store.put("default/missed", "node-1", "one")
	store.put("default/between", "node-1", "one")
	store.put("default/last", "node-1", "one")
	cache.Signal(syscall.SIGCONT)
	requireFresh(t, cache, store)
	assertResumeGets(t, cache, missed, `"last"`)
}
