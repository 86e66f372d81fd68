package suite

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// Restored without flags, etcd has its old cluster id, and soon its old revision too.
func TestAFrozenCacheNoticesThatEtcdWasRestored(t *testing.T) {
	t.Parallel()
	elsewhere := func(store podWriter, count int) {
		for range count {
			_, err := store.Put(harness.Context(store.t), "/elsewhere", "")
			require.NoError(store.t, err)
		}
	}
	for name, lost := range map[string]func(podWriter){
		"its last events were lost": func(store podWriter) { store.put("default/lost", "node-1", "one") },
		// The cache's last event is in the backup, and only progress has carried it further.
		"only other keys were lost": func(store podWriter) { elsewhere(store, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
			kept := store.put("default/kept", "node-1", "one")
			backup := filepath.Join(t.TempDir(), "backup")
			harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "snapshot", "save", backup)
			lost(store)
			requireFresh(t, cache, store)

			cache.Signal(syscall.SIGSTOP)
			restoreEtcd(t, etcd, backup)
			store.put("default/new", "node-1", "one")
			elsewhere(store, 5)
			cache.Signal(syscall.SIGCONT)

			requireFresh(t, cache, store)
			curl(t, fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=true&resourceVersion=", kept+1)).AwaitOutput(`"code":410`)
		})
	}
}

func TestWatchersOutlastARestartOfEtcd(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	store.put("default/before", "node-1", "one")
	watch := curl(t, cache.HTTP+"/api/v1/pods?watch=true")
	watch.AwaitOutput(`"before"`)
	etcd.Stop(syscall.SIGKILL)
	etcd.Launch().Await()
	store.put("default/after", "node-1", "one")
	watch.AwaitOutput(`"after"`)
	assert.NotContains(t, cache.Log(), "replaced")
}

func TestCacheRefusesGrpcProxyByName(t *testing.T) {
	t.Parallel()
	// The second server is never launched, and only lends the proxy its port.
	etcd, proxy := harness.StartEtcd(t, 1)[0], harness.NewEtcd(t, "etcd", 1)[0].Endpoint
	harness.Background(t, "grpc-proxy", harness.Tool("etcd"), "grpc-proxy", "start", "--data-dir", t.TempDir(),
		"--endpoints", etcd.Endpoint, "--listen-addr", strings.TrimPrefix(proxy, "http://"))
	output, err := harness.Run(t, "", harness.NewCache(t, proxy).Argv...)
	assert.EqualError(t, err, "exit status 1")
	assert.Contains(t, output, "grpc-proxy")
}

// With their previous values these writes pass 2 GiB, the most that etcd can send as one message.
func TestAResumeFromBeforeAGigabyteOfWritesToEtcdIsAnswered(t *testing.T) {
	etcd := harness.StartEtcd(t, 1)[0]
	store := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}
	first := store.put("default/small", "node-1", "one")
	large := fmt.Sprintf(`{"padding":%q}`, strings.Repeat("x", 1_400_000))
	for range 800 {
		_, err := store.Put(harness.Context(t), podPrefix+"default/large", large)
		require.NoError(t, err)
	}
	store.put("default/last", "node-1", "one")
	cache := harness.NewCache(t, etcd.Endpoint)
	cache.Argv = append(cache.Argv, "--window-bytes=2GiB")
	cache.Launch().Await()
	harness.Eventually(t, func() error {
		// The cache asks a client to come back while it is still fetching.
		answer := harness.MustRun(t, "", "curl", "--silent",
			fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=true&timeoutSeconds=2&fieldSelector=spec.nodeName=node-1&resourceVersion=", first))
		if !strings.Contains(answer, `"last"`) {
			return fmt.Errorf("the watch gave %q", answer)
		}
		return nil
	})
}
