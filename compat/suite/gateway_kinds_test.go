package suite

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

// mustComeFromMemory is what a cache in front of a default cluster promises never to pass on.
var mustComeFromMemory = strings.Fields(`
	v1/pods v1/nodes v1/services v1/configmaps v1/secrets coordination.k8s.io/v1/leases discovery.k8s.io/v1/endpointslices
	apps/v1/deployments apps/v1/replicasets apps/v1/statefulsets apps/v1/daemonsets batch/v1/jobs batch/v1/cronjobs
	example.com/v1/plains example.k8s.io/v1/globals example.com/v1/shifties example.com/v2/shifties
	v1/persistentvolumeclaims apiextensions.k8s.io/v1/customresourcedefinitions apiregistration.k8s.io/v1/apiservices`)

func TestGatewayServesEveryKindAsKubeAPIServerDoes(t *testing.T) {
	eachControlPlane(t, func(t *testing.T, plane *harness.ControlPlane) {
		// The cache starts first, so it must find the custom resources as they appear.
		cache := plane.StartCaches(1)[0]
		z := newZoo(t, plane)
		z.cache = cache.HTTP
		z.populate()
		awaitFromMemory(t, z.client, cache, mustComeFromMemory)

		kinds := discoverKinds(t, plane.AdminConfig(cache.HTTP))
		assert.ElementsMatch(t, discoverKinds(t, plane.AdminConfig(plane.URL())), kinds)
		counts, empty := z.compareAll(kinds), []string{}
		for name, count := range counts {
			if count == 0 {
				empty = append(empty, name)
			}
		}
		assert.Less(t, len(empty), len(kinds)/8, "too many kinds have no object to compare: %s", empty)

		// Releases differ in the kinds that they call deprecated and in the fields that they can select on.
		for _, target := range []string{
			"/api/v1/endpoints",
			"/api/v1/namespaces/zoo/endpoints/absent",
			"/api/v1/pods?fieldSelector=spec.host%3Dx",
			"/apis/resource.k8s.io/v1/resourceslices?fieldSelector=spec.pool.name%3Dx",
		} {
			theirs, ours := z.open(z.URL()+target), z.open(z.cache+target)
			t.Log(target, theirs.StatusCode, theirs.Header.Values("Warning"))
			assert.Equal(t, theirs.StatusCode, ours.StatusCode, target)
			assert.Equal(t, theirs.Header.Values("Warning"), ours.Header.Values("Warning"), target)
		}

		// With a new schema, an untouched object loses one field and gains another at the same revision.
		direct := kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))
		for version := range 2 {
			direct("", fmt.Sprintf(`patch crd shifties.example.com --type json -p [{"op":"replace","path":"/spec/versions/%d/schema/openAPIV3Schema/properties",`+
				`"value":{"colour":{"type":"string","default":"red"}}}]`, version))
		}
		direct("", "wait -n zoo --for jsonpath={.colour}=red shifties.v1.example.com/s shifties.v2.example.com/s --timeout 80s")
		z.startCustomHistory()
		for _, k := range kinds {
			if k.Name == "shifties" {
				// The cache cannot tell a watcher at the store's last revision from one that still holds the old defaults, and has
				// both list again. So the watches start where an informer's would, at the cache's own list.
				list := z.read(z.cache+k.path("", ""), acceptJSON)
				assert.Contains(t, list.Parts[0], `"colour": "red"`)
				z.customSince = list.revision()
				assert.Equal(t, 1, z.compare(k))
			}
		}
	})
}
