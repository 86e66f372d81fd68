package suite

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tidemark/compat/internal/harness"
)

// quickEtcd does not sync, for tests that need many writes.
func quickEtcd(t *testing.T) (*harness.Server, podWriter) {
	etcd := harness.NewEtcd(t, "etcd", 1)[0]
	etcd.Argv = append(etcd.Argv, "--unsafe-no-fsync", "--quota-backend-bytes=8589934592")
	etcd.Launch().Await()
	return etcd, podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}
}

// putMany writes keys under a prefix, in transactions of perRevision.
func putMany(store podWriter, prefix, value string, revisions, perRevision int) {
	var group errgroup.Group
	group.SetLimit(16)
	for revision := range revisions {
		group.Go(func() error {
			var puts []clientv3.Op
			for i := range perRevision {
				puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, revision, "-", i), value))
			}
			_, err := store.Txn(store.t.Context()).Then(puts...).Commit()
			return err
		})
	}
	require.NoError(store.t, group.Wait())
}

func deleteAll(store podWriter, prefix string) {
	_, err := store.Delete(harness.Context(store.t), prefix, clientv3.WithPrefix())
	require.NoError(store.t, err)
}

// resume gives what a watch of node-1's pods has sent when it reaches the pod "last" or an error.
func resume(t *testing.T, cache *harness.Server, revision int64) (sent string) {
	url := fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=true&timeoutSeconds=2&fieldSelector=spec.nodeName=node-1&resourceVersion=", revision)
	harness.Eventually(t, func() error {
		sent = harness.MustRun(t, "", "curl", "--silent", url)
		if !strings.Contains(sent, `"last"`) && !strings.Contains(sent, `"code":410`) {
			return fmt.Errorf("the watch gave %q", sent)
		}
		return nil
	})
	return sent
}

func requireOneRefill(t *testing.T, cache *harness.Server) {
	_, metrics := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/metrics", "")
	require.Contains(t, metrics, "tidemark_cache_refills_total 1\n")
}

// Asked for fragments, etcd needs hours for this deletion. The catch-up before it does need them.
func TestAMassDeleteOnEtcdReachesTheCacheAlsoAfterAHugeCatchUp(t *testing.T) {
	etcd, store := quickEtcd(t)
	putMany(store, "/registry/old/", "{}", 1000, 100)
	cache := harness.StartCache(t, etcd.Endpoint)

	// A restart makes the cache open a new watch, whose first response would pass 2 GiB.
	cache.Signal(syscall.SIGSTOP)
	etcd.Stop(syscall.SIGKILL)
	etcd.Launch().Await()
	large := strings.Repeat("x", 1_400_000)
	for range 1600 {
		_, err := store.Put(harness.Context(t), "/registry/large", large)
		require.NoError(t, err)
	}
	cache.Signal(syscall.SIGCONT)
	requireFresh(t, cache, store)

	deleteAll(store, "/registry/old/")
	store.put("default/last", "node-1", "one")
	requireFresh(t, cache, store)
	requireOneRefill(t, cache)
}

func TestAResumeOnEtcdCrossesAMassDeleteThatFitsTheWindow(t *testing.T) {
	etcd, store := quickEtcd(t)
	putMany(store, "/registry/old/", strings.Repeat("x", 10_000), 100, 100)
	first := store.put("default/first", "node-1", "one")
	deleteAll(store, "/registry/old/")
	store.put("default/last", "node-1", "one")
	cache := harness.NewCache(t, etcd.Endpoint)
	cache.Argv = append(cache.Argv, "--window-bytes=1GiB")
	assert.Contains(t, resume(t, cache.Launch().Await(), first), `"last"`)
}

// The window of a cache that starts over begins where its copy ends, well after the probe that began it.
func TestAResumeOnEtcdIsServedFromJustBeforeACopyThatWasMadeUnderWrites(t *testing.T) {
	t.Parallel()
	etcd, store := quickEtcd(t)
	putMany(store, "/registry/old/", "{}", 500, 100)
	cache := harness.StartCache(t, etcd.Endpoint)
	cache.Signal(syscall.SIGSTOP)
	etcd.Stop(syscall.SIGKILL)
	etcd.Launch().Await()
	putMany(store, "/registry/busy/", "", 10, 1)
	_, err := store.Compact(harness.Context(t), store.put("default/first", "node-1", "one"))
	require.NoError(t, err)

	var isFilled atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for !isFilled.Load() {
			putMany(store, "/registry/busy/", "", 4, 1)
		}
	})
	cache.Signal(syscall.SIGCONT)
	var fills [][]string
	assert.Eventually(t, func() bool {
		fills = regexp.MustCompile(`filled revision=(\d+)`).FindAllStringSubmatch(cache.Log(), -1)
		return len(fills) == 2
	}, time.Minute, 20*time.Millisecond)
	isFilled.Store(true)
	writer.Wait()
	require.Len(t, fills, 2)

	filled, err := strconv.ParseInt(fills[1][1], 10, 64)
	require.NoError(t, err)
	store.put("default/last", "node-1", "one")
	assert.Contains(t, resume(t, cache, filled), `"last"`)
}

// For such a watch etcd would read all later revisions, and take no write meanwhile.
func TestAResumeFromFarBackOnEtcdIsTooOldAndSpoilsNoOther(t *testing.T) {
	t.Parallel()
	etcd, store := quickEtcd(t)
	far := store.put("default/far", "node-1", "one")
	putMany(store, "/registry/busy/", "", 20_000, 1)
	near := store.put("default/near", "node-1", "one")
	putMany(store, "/registry/busy/", "", 2_000, 1)
	store.put("default/last", "node-1", "one")
	cache := harness.StartCache(t, etcd.Endpoint)
	assert.Contains(t, resume(t, cache, far), `"code":410`)
	_, metrics := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/metrics", "")
	assert.Contains(t, metrics, "tidemark_cache_backfilled_events_total 0\n")
	assert.Contains(t, metrics, `tidemark_cache_expired_total{cause="sparing_etcd"} 1`)
	assert.Contains(t, cache.Log(), "sparing_etcd")
	assert.Contains(t, resume(t, cache, near), `"last"`)
}

func TestAFleetResumesFromFarBackOnEtcdAndSoDoesItsLastClient(t *testing.T) {
	t.Parallel()
	etcd, store := quickEtcd(t)
	var revisions []int64
	for nth := range 45 {
		revisions = append(revisions, store.put(fmt.Sprint("default/pod-", nth), "node-1", "one"))
		putMany(store, "/registry/busy/", "", 1000, 1)
	}
	store.put("default/last", "node-1", "one")
	cache := harness.StartCache(t, etcd.Endpoint)
	expectAllAfter := func(nth int) {
		var names, expected []any
		for _, event := range decodeAll(resume(t, cache, revisions[nth])) {
			names = append(names, at(at(event, "object"), "metadata")["name"])
		}
		for later := nth + 1; later < len(revisions); later++ {
			expected = append(expected, fmt.Sprint("pod-", later))
		}
		assert.Equal(t, append(expected, "last"), names)
	}
	var fleet sync.WaitGroup
	for nth := range 5 {
		fleet.Go(func() { expectAllAfter(10 + nth) })
	}
	fleet.Wait()
	expectAllAfter(0)
}
