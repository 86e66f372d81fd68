package suite

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// Each relay holds up its server once that has begun to send pages, until the other has too, or for a few seconds.
// So the cache has every reason to use both, whichever it follows.
func TestGatewayListsALargeKindAtAllKubeAPIServersOfOneBuild(t *testing.T) {
	// All that a cache asks for besides the pages is far less.
	const pagesHaveBegun = 2 << 20
	for name, isSameBuild := range map[string]bool{"one build": true, "two builds": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
			pods := fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 16_000, Nodes: 30}
			z.loadedWriter(pods, pods.Seed)
			// The other pods lie in namespaces that do not exist, which the stretches must cover too.
			for pod := 0; pod < pods.Pods; pod += 1000 {
				z.write("POST", "/api/v1/namespaces", fmt.Sprintf(`{"metadata":{"name":%q}}`, pods.Namespace(pod)))
			}
			cache := z.StartCaches(1)[0]
			z.cache = cache.HTTP
			patience := harness.Patience
			if other := z.APIServers[1]; !isSameBuild {
				other.Argv, patience = z.relabelled(other.Argv), 5*time.Second
				other.Crash()
				other.Launch().Await()
			}
			var sent [2]atomic.Int64
			var held [2]atomic.Int64
			var relays []string
			for i, server := range z.APIServers {
				relays = append(relays, startRelay(t, server.Address(), func(bytes []byte) {
					// Only pages come in such pieces.
					if sent[i].Add(int64(len(bytes))) < pagesHaveBegun || len(bytes) < 2048 {
						return
					}
					held[i].CompareAndSwap(0, time.Now().UnixNano())
					for sent[1-i].Load() < pagesHaveBegun && time.Since(time.Unix(0, held[i].Load())) < patience {
						time.Sleep(10 * time.Millisecond)
					}
				}))
			}
			cache.Crash()
			cache.Argv[slices.Index(cache.Argv, "--apiservers")+1] = strings.Join(relays, ",")
			cache.Launch().Await()
			harness.Eventually(t, func() error {
				for _, relay := range relays {
					if !strings.Contains(cache.Log(), `is ready url="https://`+relay) {
						return fmt.Errorf("%s is not in use", relay)
					}
				}
				return nil
			})
			z.awaitFromMemory("/api/v1/pods?limit=1")

			through, err := z.podClient(z.cache).CoreV1().Pods("").List(t.Context(), metav1.ListOptions{})
			require.NoError(t, err)
			direct, err := z.podClient(z.URL()).CoreV1().Pods("").List(t.Context(), metav1.ListOptions{})
			require.NoError(t, err)
			require.Greater(t, len(direct.Items), 15_000)
			require.Equal(t, len(direct.Items), len(through.Items))
			for i := range direct.Items {
				require.Equal(t, direct.Items[i], through.Items[i])
			}
			assert.Equal(t, isSameBuild, min(sent[0].Load(), sent[1].Load()) >= pagesHaveBegun, "bytes: %d and %d", sent[0].Load(), sent[1].Load())
		})
	}
}
