package suite

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// ownOutcome is what Tidemark does on purpose where kube-apiserver contradicts the schema.
func ownOutcome(schema, field, value string) string {
	switch {
	case strings.Contains(schema, `"string","format"`) && strings.HasPrefix(value, "["):
		// It takes a list for a string of any format.
		return "422"
	case strings.Contains(schema, `"date-time"`) && strings.HasSuffix(value, `z"`):
		// It takes a time in lower case, which its own clients cannot decode.
		return "422"
	case strings.Contains(schema, `"enum"`) && value == "null", strings.Contains(schema, `"byte"`) && value == `""`:
		// It refuses null in a nullable enum, which kube-rs writes for None, and empty bytes.
		return fmt.Sprintf("created true {%q:%s}", field, value)
	}
	return ""
}

// Each line of schemas.jsonl is the schema of one field, and each of schema-values.jsonl is tried in every field.
func TestSchemasTakeAndStoreTheSameValuesAsKubeAPIServer(t *testing.T) {
	t.Parallel()
	lines := func(name string) []string {
		text, err := os.ReadFile("testdata/" + name)
		require.NoError(t, err)
		return strings.Split(strings.TrimSpace(string(text)), "\n")
	}
	schemas, values, properties := lines("schemas.jsonl"), lines("schema-values.jsonl"), object{}
	for i, schema := range schemas {
		properties[fmt.Sprint("f", i)] = json.RawMessage(schema)
	}
	crd := harness.WriteFile(t, toJSON(t, object{
		"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "metadata": object{"name": "things.example.com"},
		"spec": object{"group": "example.com", "scope": "Cluster", "names": object{"kind": "Thing", "plural": "things"}, "versions": []object{{
			"name": "v1", "served": true, "storage": true, "schema": object{"openAPIV3Schema": object{"type": "object", "properties": properties}},
		}}},
	}))
	tidemark := harness.Up(t, "--stores=1", "--cache-arg=--collections="+harness.WriteFile(t, fmt.Sprintf("[[collection]]\ncrd = %q", crd)))
	server := harness.Newest.StartAPIServer(t, endpointsOf(harness.StartEtcd(t, 1)))
	harness.MustRun(t, "", harness.Kubectl(t, server.Kubeconfig, "create", "-f", crd)...)

	create := func(client *http.Client, url, field, value string) string {
		body := fmt.Sprintf(`{"apiVersion": "example.com/v1", "kind": "Thing", "metadata": {"name": "a"}, %q: %s}`, field, value)
		response, err := client.Post(url+"/apis/example.com/v1/things?dryRun=All", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusCreated {
			io.Copy(io.Discard, response.Body)
			return fmt.Sprint(response.StatusCode)
		}
		var stored object
		require.NoError(t, json.NewDecoder(response.Body).Decode(&stored))
		kept, isKept := stored[field]
		return fmt.Sprint("created ", isKept, " ", toJSON(t, object{field: kept}))
	}
	harness.Eventually(t, func() error {
		if outcome := create(server.Client, server.HTTP, "f0", "null"); !strings.HasPrefix(outcome, "created") {
			return fmt.Errorf("things are not served yet: %s", outcome)
		}
		return nil
	})
	for i, schema := range schemas {
		for _, value := range values {
			field := fmt.Sprint("f", i)
			want := cmp.Or(ownOutcome(schema, field, value), create(server.Client, server.HTTP, field, value))
			assert.Equal(t, want, create(http.DefaultClient, tidemark.Cache.HTTP, field, value), "%s in %s", value, schema)
		}
	}
}
