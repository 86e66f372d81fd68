package suite

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

func hasListed(cache *harness.Server, resource string) bool {
	return strings.Contains(cache.Log(), `listed a kind resource="`+resource+`"`)
}

func TestGatewayListsAKindOnceForAllCachesThatCanReachTheOneThatDid(t *testing.T) {
	z, first := startShown(t)
	others, alone := z.StartCaches(2), z.StartCaches(1, "--peers=never")[0]
	pods := fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 1000, Nodes: 30}
	z.loadedWriter(sometimesDefaulted{movingPods{pods}}, pods.Seed)
	expected := checksumsOfPods(t, z.podClient(z.URL()))
	listsThem := func(cache *harness.Server) bool {
		require.Equal(t, expected, checksumsOfPods(t, z.podClient(cache.HTTP)))
		z.cache = cache.HTTP
		z.expectFromMemory("/api/v1/namespaces/team-0000/pods")
		return hasListed(cache, "pods")
	}
	assert.True(t, listsThem(first))
	assert.False(t, listsThem(others[0]))
	assert.True(t, listsThem(alone))
	first.Crash()
	assert.True(t, listsThem(others[1]))
}

func TestGatewayBesideARunningCacheNeedsNeitherAListNorAReplay(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, "--disable-admission-plugins=ServiceAccount"))
	z.cache = z.StartCaches(1, "--peers=always", "--window-age=15m")[0].HTTP
	pods := fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 200, Nodes: 30}
	writer := z.loadedWriter(sometimesDefaulted{movingPods{pods}}, pods.Seed)
	widgets := z.defineWidgets("")
	z.write("POST", widgets, widget("w"))
	paths := []string{"/api/v1/pods", "/api/v1/services", widgets}
	z.expectFromMemory(paths...)
	// A resume needs the events of its own revision too, so that must be one which the first cache has followed.
	z.writeMore(writer, 100)
	after := writer.Ledger.Newest()
	z.writeMore(writer, 500)
	z.mark("last")
	expected := eventsUntil(t, z.podClient(z.URL()), after, "last")

	// It knows of the first cache only if that has made its offer, and answers before so small a store is copied.
	second := z.NewCaches(1, "--peers=always", "--log-level=info,tidemark_cache::gateway=debug")[0]
	harness.Eventually(t, func() error {
		second.Launch().Await()
		z.awaitOK(second.HTTP + inDefault + "services")
		_, metrics := fetch(t, z.client, "GET", second.HTTP+"/metrics", "")
		if strings.Contains(metrics, "tidemark_cache_keys_from_peers_total 0\n") {
			second.Crash()
			return errors.New("it has copied etcd")
		}
		return nil
	})
	z.cache = second.HTTP
	requireSameEvents(t, expected, eventsUntil(t, z.podClient(z.cache), after, "last"))
	z.expectFromMemory(paths...)
	log := second.Log()
	log = log[strings.LastIndex(log, "serving the Kubernetes API"):]
	assert.NotContains(t, log, "listed a kind")
	assert.NotContains(t, log, `looked back resource="pods"`)
}
