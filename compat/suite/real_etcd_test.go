package suite

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"

	"tidemark/compat/internal/harness"
)

// listed is a consistent list of all pods and its revision, retried while the cache asks for that.
func listed(t *testing.T, cache *harness.Server) (summaries, string) {
	var list corev1.PodList
	harness.Eventually(t, func() error {
		code, body := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/api/v1/pods", "")
		if code == http.StatusTooManyRequests {
			return fmt.Errorf("still refused: %s", body)
		}
		require.Equal(t, http.StatusOK, code, body)
		return json.Unmarshal([]byte(body), &list)
	})
	pods := summaries{}
	for _, pod := range list.Items {
		pods[pod.Namespace+"/"+pod.Name] = summary(&pod)
	}
	return pods, list.ResourceVersion
}

func requireFresh(t *testing.T, cache *harness.Server, store podWriter) {
	t.Helper()
	want := store.stored()
	got, _ := listed(t, cache)
	require.Empty(t, cmp.Diff(want, got))
}

func curl(t *testing.T, url string) *harness.Server {
	return harness.Background(t, "curl", "curl", "--silent", "--no-buffer", url)
}

func endpointsOf(members []*harness.Server) (urls []string) {
	for _, member := range members {
		urls = append(urls, member.Endpoint)
	}
	return urls
}

func TestCacheRefillsFromEtcdDuringWrites(t *testing.T) {
	t.Parallel()
	endpoints := endpointsOf(harness.StartEtcd(t, 3))
	store := podWriter{t, harness.PlainEtcdClient(t, endpoints...)}
	store.fill(12_000)
	cache := harness.NewCache(t, endpoints...).Launch()
	for i := range 200 {
		store.put(fmt.Sprint("bulk/p", i*60), "node-1", "changed")
		store.remove(fmt.Sprint("bulk/p", i*60+1))
	}
	requireFresh(t, cache.Await(), store)
}

func TestBarrierPassesOnEtcdWhenOnlyOtherKeysMove(t *testing.T) {
	t.Parallel()
	endpoints := endpointsOf(harness.StartEtcd(t, 3))
	cache, client := harness.StartCache(t, endpoints...), harness.PlainEtcdClient(t, endpoints...)
	_, revision := listed(t, cache)
	assert.Equal(t, "2", revision, "the only write is the cache's note")
	for range 50 {
		put, err := client.Put(harness.Context(t), "/elsewhere", "")
		require.NoError(t, err)
		_, revision := listed(t, cache)
		assert.Equal(t, fmt.Sprint(put.Header.Revision), revision)
	}
}

// putOnce writes a pod that is at the given version, and returns the revision of that write. etcd may hold a further election
// and time the write out, with or without applying it, so the write is guarded and sent until its outcome is known.
func (w podWriter) putOnce(id, step string, version int64) (revision int64) {
	key := podPrefix + id
	harness.Eventually(w.t, func() error {
		response, err := w.Txn(harness.Context(w.t)).If(clientv3.Compare(clientv3.Version(key), "=", version)).
			Then(clientv3.OpPut(key, toJSON(w.t, newPod(id, "node-1", step))), clientv3.OpGet(key)).Else(clientv3.OpGet(key)).Commit()
		if err == nil {
			revision = response.Responses[len(response.Responses)-1].GetResponseRange().Kvs[0].ModRevision
		}
		return err
	})
	return revision
}

func TestCacheMovesBetweenEtcdMembersWithoutAGap(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*harness.Server) }{
		"killed": {func(m *harness.Server) { m.Stop(syscall.SIGKILL) }, func(m *harness.Server) { m.Launch().Await() }},
		"frozen": {func(m *harness.Server) { m.Signal(syscall.SIGSTOP) }, func(m *harness.Server) { m.Signal(syscall.SIGCONT); m.Await() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := harness.StartEtcd(t, 3)
			cache := harness.StartCache(t, endpointsOf(members)...)
			watch := curl(t, cache.HTTP+"/api/v1/pods?watch=true&resourceVersion=1")
			// A resume needs an answer from etcd, so the watch must be open before the first fault.
			first := podWriter{t, harness.PlainEtcdClient(t, members[0].Endpoint)}
			want := []string{fmt.Sprint("ADDED ", first.putOnce("default/first", "one", 0))}
			watch.AwaitOutput("ADDED")
			// Each member fails in turn, so the cache's own does too.
			for i, member := range members {
				fault.begin(member)
				store := podWriter{t, harness.PlainEtcdClient(t, members[(i+1)%3].Endpoint)}
				// A linearizable read succeeds only once there is a leader again.
				harness.Eventually(t, func() error { _, err := store.Get(harness.Context(t), "/"); return err })
				id := fmt.Sprint("default/p", i)
				want = append(want, fmt.Sprint("ADDED ", store.putOnce(id, "one", 0)), fmt.Sprint("MODIFIED ", store.putOnce(id, "two", 1)))
				requireFresh(t, cache, store)
				fault.end(member)
			}
			harness.Eventually(t, func() error {
				var got []string
				for _, event := range decodeAll(watch.Log()) {
					got = append(got, fmt.Sprint(event["type"], " ", at(event, "object", "metadata")["resourceVersion"]))
				}
				if difference := cmp.Diff(want, got); difference != "" {
					return fmt.Errorf("the watch differs:\n%s", difference)
				}
				return nil
			})
		})
	}
}

// etcd lets such transactions through, and gives both events the value from before the revision as prev_kv.
func TestOlderEventsFromEtcdMayChangeAKeyTwiceInOneRevision(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}
	put := func(id string) clientv3.Op {
		return clientv3.OpPut(podPrefix+id, toJSON(t, newPod(id, "node-2", "two")))
	}
	nested := func(op clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, []clientv3.Op{op}, nil) }
	store.put("default/a", "node-1", "one")
	before := store.put("default/b", "node-1", "one")
	for _, ops := range [][]clientv3.Op{
		{nested(put("default/a")), nested(clientv3.OpDelete(podPrefix + "default/a"))},
		{clientv3.OpDelete(podPrefix+"default/b", clientv3.WithFromKey()), put("default/b")},
	} {
		_, err := store.Txn(harness.Context(t)).Then(ops...).Commit()
		require.NoError(t, err)
	}
	cache := harness.StartCache(t, etcd.Endpoint)
	store.put("default/last", "node-2", "one")

	watch := curl(t, fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=true&fieldSelector=spec.nodeName=node-2&resourceVersion=", before))
	want := []string{"ADDED a", "DELETED a", "ADDED b", "ADDED last"}
	var got []string
	harness.Eventually(t, func() error {
		got = nil
		for _, event := range decodeAll(watch.Log()) {
			got = append(got, fmt.Sprint(event["type"], " ", at(event, "object", "metadata")["name"]))
		}
		if !slices.Contains(got, "ADDED last") {
			return fmt.Errorf("only %v so far", got)
		}
		return nil
	})
	assert.Equal(t, want, got)
}

// restoreEtcd kills a one-member etcd, and starts it again from a backup.
func restoreEtcd(t *testing.T, etcd *harness.Server, backup string, flags ...string) {
	etcd.Stop(syscall.SIGKILL)
	restored := filepath.Join(t.TempDir(), "restored")
	restore := []string{harness.Tool("etcdutl"), "snapshot", "restore", backup, "--data-dir", restored, "--name", etcd.Name}
	restore = append(restore, flags...)
	for _, flag := range etcd.Argv {
		if strings.HasPrefix(flag, "--initial-") {
			restore = append(restore, flag)
		}
	}
	harness.MustRun(t, "", restore...)
	etcd.Argv = append(etcd.Argv, "--data-dir="+restored)
	etcd.Launch().Await()
}

// The restore uses the flags that docs/compatibility.md asks for.
func TestCacheRebuildsAfterEtcdIsRestored(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	store.put("default/kept", "node-1", "one")
	backup := filepath.Join(t.TempDir(), "backup")
	harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "snapshot", "save", backup)
	lostAt := store.put("default/lost", "node-1", "one")
	watch := curl(t, cache.HTTP+"/api/v1/pods?watch=true")
	watch.AwaitOutput(`"lost"`)

	restoreEtcd(t, etcd, backup, "--initial-cluster-token", "restored", "--bump-revision", "1000000000", "--mark-compacted")

	store.put("default/new", "node-1", "one")
	requireFresh(t, cache, store)
	assert.NotContains(t, store.stored(), "default/lost")
	watch.AwaitOutput(`"code":410`)
	assert.NotContains(t, watch.Log(), `"new"`)
	curl(t, fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=true&resourceVersion=", lostAt)).AwaitOutput(`"code":410`)
}

func TestCacheRefusesAnEtcdWhoseProgressIsUnsafe(t *testing.T) {
	t.Parallel()
	old := harness.NewEtcd(t, "etcd-3.4", 1)[0].Launch()
	harness.Eventually(t, func() error {
		_, err := harness.Run(t, "", harness.Tool("etcdctl-3.4"), "--endpoints", old.Endpoint, "endpoint", "health")
		return err
	})
	output, err := harness.Run(t, "", harness.NewCache(t, old.Endpoint).Argv...)
	assert.EqualError(t, err, "exit status 1")
	assert.Contains(t, output, "3.4.16")
	assert.Contains(t, output, "3.4.42", "the refusal names the first good version")
}

// etcd derives its cluster id from its flags, so one that is wiped looks like the same cluster, far behind.
func TestCacheVouchesForNothingThatAWipedEtcdLost(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	for range 10 {
		store.put("default/lost", "node-1", "one")
	}
	requireFresh(t, cache, store)

	etcd.Stop(syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(etcd.DataDir))
	etcd.Launch().Await()
	store.put("default/new", "node-1", "one")
	requireFresh(t, cache, store)
}

// With TLS, etcd serves gRPC through Go's HTTP server, which ends streams and refuses unknown calls in other ways.
func TestCacheResumesAndKeepsItsWatchesInFrontOfAnEtcdWithTLS(t *testing.T) {
	t.Parallel()
	members, trust := harness.StartEtcdWithTLS(t, 3)
	store, cache := podWriter{t, harness.EtcdClient(t, trust, trust.Endpoints()...)}, harness.NewCache(t, trust.Endpoints()...)
	cache.Argv = append(cache.Argv, "--insecure", "--upstream-ca", trust.CA, "--upstream-cert", trust.Cert, "--upstream-key", trust.Key)
	held := store.put("default/held", "node-1", "one")
	store.put("default/missed", "node-1", "one")
	cache.Launch().Await()
	resume := fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=true&resourceVersion=", held)
	watches := []*harness.Server{curl(t, resume), curl(t, resume+"&fieldSelector=spec.nodeName=node-1")}
	for _, watch := range watches {
		watch.AwaitOutput(`"missed"`)
	}
	// This key lies outside the cache's prefix, so its watch is passed on.
	passedOn := harness.PlainEtcdClient(t, cache.Etcd).Watch(harness.Context(t), "/elsewhere", clientv3.WithCreatedNotify())
	require.True(t, (<-passedOn).Created)

	for i, member := range members {
		member.Stop(syscall.SIGTERM)
		member.Launch().Await()
		name := fmt.Sprint("p", i)
		store.putOnce("default/"+name, "one", 0)
		requireFresh(t, cache, store)
		for _, watch := range watches {
			watch.AwaitOutput(`"` + name + `"`)
		}
	}
	harness.Eventually(t, func() error { _, err := store.Put(harness.Context(t), "/elsewhere", ""); return err })
	change := <-passedOn
	require.NoError(t, change.Err())
	assert.NotEmpty(t, change.Events)
}
