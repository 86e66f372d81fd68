package suite

import (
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
