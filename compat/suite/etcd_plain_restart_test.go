package suite

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

// cutPower restarts etcd while its cache is down. Nothing is lost.
func cutPower(t *testing.T, etcd, cache *harness.Server) {
	cache.Crash()
	etcd.Crash()
	etcd.Launch()
	harness.Eventually(t, func() error {
		_, err := harness.PlainEtcdClient(t, etcd.Endpoint).Get(harness.Context(t), "any")
		return err
	})
	listed(t, cache.Launch().Await())
}

func TestFencesAndLockWaitersOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	lease := sure(store.Grant(harness.Context(t), 3600)).ID
	lock := fmt.Sprintf("/lock/%x", lease)
	locked := sure(store.Put(harness.Context(t), lock, "", clientv3.WithLease(lease))).Header.Revision
	fence := sure(store.Put(harness.Context(t), "/leader", "", clientv3.WithLease(lease))).Header.Revision
	store.put("default/last", "node-1", "one")
	cutPower(t, etcd, cache)

	client := harness.PlainEtcdClient(t, cache.Etcd)
	for _, target := range []clientv3.Cmp{clientv3.ModRevision("/leader"), clientv3.CreateRevision("/leader")} {
		outcome, err := client.Txn(harness.Context(t)).If(clientv3.Compare(target, "=", fence)).Then(clientv3.OpPut("/other", "")).Commit()
		assert.True(t, err == nil && outcome.Succeeded, "the fence is broken: %v", err)
	}
	other := <-client.Watch(harness.Context(t), "/leader", clientv3.WithRev(fence+1))
	assert.NotZero(t, other.CompactRevision, "only the keys of locks are exempt")
	waiter := client.Watch(harness.Context(t), lock, clientv3.WithRev(locked+1))
	sure(store.Revoke(harness.Context(t), lease))
	assert.Len(t, (<-waiter).Events, 1)
	late := <-client.Watch(harness.Context(t), lock, clientv3.WithRev(locked+1))
	assert.Len(t, late.Events, 1, "the holder has left before this waiter came back")
}

func TestAFullEtcdTakesDeletionsAfterAPowerCut(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.NewCache(t, etcd.Endpoint)
	cache.Argv = append(cache.Argv, "--anonymous-writes=local")
	listed(t, cache.Launch().Await())
	store.put("default/a", "node-1", "one")
	conditional := fmt.Sprintf(`{"preconditions":{"resourceVersion":"%d"}}`, store.put("default/b", "node-1", "one"))
	etcd.Argv = append(etcd.Argv, "--quota-backend-bytes=1")
	cutPower(t, etcd, cache)
	for name, options := range map[string]string{"a": "{}", "b": conditional} {
		code, body := fetch(t, http.DefaultClient, "DELETE", cache.HTTP+"/api/v1/namespaces/default/pods/"+name, options, "Content-Type", "application/json")
		assert.Equal(t, http.StatusOK, code, body)
	}
}

func TestAChainedCacheVouchesForWhatItSawBeforeAPowerCut(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, first := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	second := harness.StartCache(t, first.Etcd)
	seen := store.put("default/seen", "node-1", "one")
	store.put("default/last", "node-1", "one")
	requireFresh(t, second, store)
	cutPower(t, etcd, first)
	listed(t, second)
	assertResumeGets(t, second, seen, `"last"`)
}

func TestAWatchFromAboveARolledBackEtcdIsCancelled(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	awaitResume(t, cache, store, `"next"`)
	cache.Crash()
	rollBack := copyDisks(t, etcd)
	var lost int64
	for range 20 {
		lost = store.put("default/lost", "node-1", "one")
	}
	rollBack()
	client := harness.PlainEtcdClient(t, cache.Launch().Await().Etcd)
	watch := client.Watch(harness.Context(t), podPrefix, clientv3.WithPrefix(), clientv3.WithRev(lost+1), clientv3.WithCreatedNotify())
	<-watch
	for store.put("default/new", "node-1", "one") <= lost {
	}
	assert.NotZero(t, (<-watch).CompactRevision)

	for range 20 {
		head := sure(store.Put(harness.Context(t), "/other", "")).Header.Revision
		fromHead := client.Watch(harness.Context(t), "/other", clientv3.WithRev(head+1), clientv3.WithCreatedNotify())
		<-fromHead
		sure(store.Put(harness.Context(t), "/other", ""))
		assert.NotEmpty(t, (<-fromHead).Events, "a write outside the cache's prefix moves the head too")
	}
}
