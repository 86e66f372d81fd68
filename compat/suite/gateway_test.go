package suite

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// eachControlPlane runs the test on each release of Kubernetes, over etcd and over Tidemark's store.
func eachControlPlane(t *testing.T, test func(*testing.T, *harness.ControlPlane)) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		for _, store := range []harness.Store{harness.OnEtcd, harness.OnTidemark} {
			t.Run(string(store), func(t *testing.T) {
				t.Parallel()
				test(t, release.StartControlPlane(t, store.Start(t, 1), 1))
			})
		}
	})
}

// fromMemoryHeader is on every answer that a cache gives itself.
const fromMemoryHeader = "Tidemark-Revision"

// awaitFromMemory returns once the cache lists each kind, given as GROUP/VERSION/RESOURCE, from memory.
func awaitFromMemory(t *testing.T, client *http.Client, cache *harness.Server, kinds []string) {
	for _, name := range kinds {
		root := map[bool]string{true: "/api/", false: "/apis/"}[strings.HasPrefix(name, "v1/")]
		harness.Eventually(t, func() error {
			response, err := client.Get(cache.HTTP + root + name)
			require.NoError(t, err)
			response.Body.Close()
			if response.Header.Get(fromMemoryHeader) == "" {
				_, status := fetch(t, client, "GET", cache.HTTP+"/tidemark/status", "")
				return fmt.Errorf("%s is passed on: %s", name, status)
			}
			return nil
		})
	}
}

// traffic counts the bytes of lists and watches by the way that they took.
type traffic struct{ fromMemory, passedOn float64 }

// add adds what the cache has sent since it started.
func (sum *traffic) add(t *testing.T, client *http.Client, cache *harness.Server) {
	_, metrics := fetch(t, client, "GET", cache.HTTP+"/metrics", "")
	for way, total := range map[string]*float64{"memory": &sum.fromMemory, "passed-on": &sum.passedOn} {
		match := regexp.MustCompile(`(?m)^tidemark_gateway_read_bytes_total\{way="` + way + `"\} (\S+)$`).FindStringSubmatch(metrics)
		// A counter appears with its first byte.
		if match == nil {
			continue
		}
		bytes, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		*total += bytes
	}
}
