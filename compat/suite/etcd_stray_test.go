package suite

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// One member of three comes back as a cluster of its own, at the address that caches know.
func TestACacheNeverFollowsAStrayEtcd(t *testing.T) {
	t.Parallel()
	for name, keepsData := range map[string]bool{
		"it lost its disk": false,
		// It has the cluster's id, revision and events, and shows what it is only by its members.
		"it was forced to be a new cluster": true,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := harness.StartEtcd(t, 3)
			stray, good := members[0], members[1:]
			store := podWriter{t, harness.PlainEtcdClient(t, endpointsOf(good)...)}
			running := harness.StartCache(t, endpointsOf(members)...)
			store.put("default/a", "node-1", "one")
			requireFresh(t, running, store)
			_, err := harness.PlainEtcdClient(t, stray.Endpoint).Get(harness.Context(t), "/")
			require.NoError(t, err)

			stray.Stop(syscall.SIGTERM)
			// This server is never launched, and only lends a port that the others do not call.
			peerURL := harness.NewEtcd(t, "etcd", 1)[0].Endpoint
			stray.Argv = append(stray.Argv, "--listen-peer-urls="+peerURL,
				"--initial-advertise-peer-urls="+peerURL, "--initial-cluster="+stray.Name+"="+peerURL)
			if keepsData {
				stray.Argv = append(stray.Argv, "--force-new-cluster")
			} else {
				require.NoError(t, os.RemoveAll(stray.DataDir))
			}
			stray.Launch().Await()

			for _, member := range good {
				member.Signal(syscall.SIGSTOP)
			}
			starting := harness.NewCache(t, endpointsOf(members)...).Launch()
			code, body := fetch(t, http.DefaultClient, "GET", running.HTTP+"/api/v1/pods", "")
			require.Equal(t, http.StatusTooManyRequests, code, body)
			for _, cache := range []*harness.Server{running, starting} {
				cache.AwaitOK(http.DefaultClient, "/livez")
				harness.Eventually(t, func() error {
					_, metrics := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/metrics", "")
					if !strings.Contains(metrics, "tidemark_cache_stray_members 1") {
						return fmt.Errorf("no stray is reported")
					}
					return nil
				})
			}
			for _, member := range good {
				member.Signal(syscall.SIGCONT)
			}
			harness.Eventually(t, func() error { _, err := store.Get(harness.Context(t), "/"); return err })
			store.put("default/b", "node-1", "one")
			requireFresh(t, running, store)
			requireFresh(t, starting.Await(), store)
			require.NotContains(t, running.Log(), "starting over")
		})
	}
}
