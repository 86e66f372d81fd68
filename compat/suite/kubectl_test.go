package suite

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

// table squeezes kubectl's column padding, and replaces ages, which change as the test runs.
func table(output string) string {
	output = regexp.MustCompile(` +`).ReplaceAllString(output, " ")
	return strings.TrimSpace(regexp.MustCompile(`\b(\d+[smhd])+\b`).ReplaceAllString(output, "T"))
}

func TestKubectlReadsFromTheCache(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, tidemark harness.Tidemark) {
		writer := podWriter{t, tidemark.Writer(t)}
		revision := writer.put("default/a", "node-1", "one")
		writer.put("default/b", "node-2", "two")
		writer.put("other/c", "node-1", "two")
		kubectl := func(args string) []string { return harness.Kubectl(t, tidemark.Kubeconfig, strings.Fields(args)...) }

		const header, row = "NAME READY STATUS RESTARTS AGE", " 0/1 Running 0 T"
		for args, want := range map[string]string{
			"get pods -A":             "NAMESPACE " + header + "\ndefault a" + row + "\ndefault b" + row + "\nother c" + row,
			"get po --chunk-size 1":   header + "\na" + row + "\nb" + row,
			"get pods -A -l step=two": "NAMESPACE " + header + "\ndefault b" + row + "\nother c" + row,
			"get pods -A --field-selector spec.nodeName=node-1 -l step!=one": "NAMESPACE " + header + "\nother c" + row,
			"get pod c -n other --show-labels":                               header + " LABELS\nc" + row + " step=two",
			"get pod a -o wide":                                              header + " IP NODE NOMINATED NODE READINESS GATES\na" + row + " <none> node-1 <none> <none>",
			"get pods -A -o jsonpath={.items[*].spec.nodeName}":              "node-1 node-2 node-1",
			"get pods -A -o name --sort-by .spec.nodeName -l step=two":       "pod/c\npod/b",
			"get nodes,services,configmaps,leases,endpointslices":            "No resources found",
			"wait pod/a --for jsonpath={.status.phase}=Running":              "pod/a condition met",
		} {
			assert.Equal(t, want, table(harness.MustRun(t, "", kubectl(args)...)), args)
		}
		for args, want := range map[string]string{
			"describe pod a":    "example.invalid/app:1",
			"api-resources":     "endpointslices",
			"version":           "Server Version",
			"get all":           "pod/b",
			"get pod a -o yaml": fmt.Sprintf(`resourceVersion: "%d"`, revision),
		} {
			assert.Contains(t, harness.MustRun(t, "", kubectl(args)...), want, args)
		}
		for args, want := range map[string]string{
			"get pod missing":                      `Error from server (NotFound): pods "missing" not found`,
			"get pods --field-selector spec.foo=1": "field label not supported: spec.foo",
			"get secrets":                          `doesn't have a resource type "secrets"`,
			"delete pod a --cascade=foreground":    "Tidemark has no garbage collector",
		} {
			output, err := harness.Run(t, "", kubectl(args)...)
			assert.Error(t, err, args)
			assert.Contains(t, output, want, args)
		}

		watch := harness.Background(t, "kubectl", kubectl("get pods -A -w --output-watch-events -l step=two --field-selector spec.nodeName=node-1")...)
		watch.AwaitOutput("other")
		writer.put("default/a", "node-1", "two")
		writer.put("default/b", "node-2", "two")
		writer.put("default/a", "node-1", "two")
		writer.put("default/a", "node-2", "two")
		writer.put("last/d", "node-1", "two")
		watch.AwaitOutput("last")
		assert.Equal(t, "EVENT NAMESPACE "+header+"\nADDED other c"+row+"\nADDED default a"+row+"\nMODIFIED default a"+row+
			"\nDELETED default a"+row+"\nADDED last d"+row, table(watch.Log()))

		writer.fill(1200)
		assert.Equal(t, 1200, strings.Count(harness.MustRun(t, "", kubectl("get pods -n bulk")...), "Running"))
	})
}

func TestKubectlWorksUnderATenantsPath(t *testing.T) {
	t.Parallel()
	tidemark := harness.Up(t, "--cache-arg=--prefix=/blue/", "--cache-arg=--tenant=/blue/")
	kubectl := func(args string) []string { return harness.Kubectl(t, tidemark.Kubeconfig, strings.Fields(args)...) }
	assert.Contains(t, harness.MustRun(t, "", kubectl("config view")...), tidemark.Cache.HTTP+"/tenants/blue")

	// Validation and explain follow the links in the OpenAPI document.
	harness.MustRun(t, `{"apiVersion":"v1","kind":"ConfigMap","metadata":{"name":"first"}}`, kubectl("apply -f -")...)
	assert.Contains(t, harness.MustRun(t, "", kubectl("explain configmaps")...), "ConfigMap")
	watch := harness.Background(t, "kubectl", kubectl("get configmaps -w")...)
	watch.AwaitOutput("first")
	harness.MustRun(t, "", kubectl("create configmap second")...)
	watch.AwaitOutput("second")

	output, err := harness.Run(t, "", kubectl("get configmap first --ignore-not-found --server "+tidemark.Cache.HTTP)...)
	assert.Error(t, err, output)
	assert.Contains(t, output, "only under /tenants/blue/")
}

const widgetCollection = `[[collection]]
group = "example.com"
version = "v1"
kind = "Widget"
plural = "widgets"
indexed = ["colour"]
columns = [{ name = "Colour", path = "colour" }]
`

func TestKubectlReadsCustomResourcesThatKubeAPIServerWroteToEtcd(t *testing.T) {
	t.Parallel()
	etcd := endpointsOf(harness.StartEtcd(t, 1))
	server, cache := harness.StartAPIServer(t, etcd), harness.NewCache(t, etcd...)
	cache.Argv = append(cache.Argv, "--anonymous-writes=local", "--collections", harness.WriteFile(t, widgetCollection))
	cache.Launch().Await()

	harness.MustRun(t, widgetDefinition, harness.Kubectl(t, server.Kubeconfig, "create", "-f", "-")...)
	for _, colour := range []string{"red", "blue"} {
		widget := toJSON(t, object{"apiVersion": "example.com/v1", "kind": "Widget", "metadata": object{"name": colour + "-one"}, "colour": colour})
		// The definition takes a moment to be served.
		harness.Eventually(t, func() error {
			_, err := harness.Run(t, widget, harness.Kubectl(t, server.Kubeconfig, "create", "-f", "-")...)
			return err
		})
	}
	output := harness.MustRun(t, "", harness.Kubectl(t, os.DevNull, "--server", cache.HTTP, "get", "widgets", "--field-selector", "colour=red")...)
	assert.Equal(t, "NAME COLOUR AGE\nred-one red T", table(output))
}
