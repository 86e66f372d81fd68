package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

// builtInKind is one collection of Tidemark's builtin.toml.
type builtInKind struct {
	group, version, kind, plural string
	isNamespaced                 bool
}

func readBuiltInKinds(t *testing.T) (all []builtInKind) {
	text, err := os.ReadFile("../../crates/kube/src/builtin.toml")
	require.NoError(t, err)
	for _, block := range strings.Split(string(text), "[[collection]]")[1:] {
		keys := map[string]string{}
		for _, found := range regexp.MustCompile(`(?m)^(\w+) = "?([\w.]+)`).FindAllStringSubmatch(block, -1) {
			keys[found[1]] = found[2]
		}
		all = append(all, builtInKind{keys["group"], keys["version"], keys["kind"], keys["plural"], keys["namespaced"] != "false"})
	}
	return all
}

func (k builtInKind) pathAt(version string) string {
	path := "/apis/" + k.group + "/" + version
	if k.group == "" {
		path = "/api/" + version
	}
	if k.isNamespaced {
		path += "/namespaces/default"
	}
	return path + "/" + k.plural
}

func (k builtInKind) path() string { return k.pathAt(k.version) }

// seed is the name of the kind's object. kube-apiserver crashes over an APIService that has no dot in it.
func (k builtInKind) seed() string {
	if k.kind == "APIService" {
		return "v1.seed"
	}
	return "seed"
}

// bare is an object with a name and these further members of its metadata.
func (k builtInKind) bare(name string, metadata ...string) string {
	contents := ""
	if strings.HasSuffix(k.kind, "RoleBinding") {
		// kube-apiserver looks at this before anything else.
		contents = `,"roleRef":{"kind":"ClusterRole","name":"view"}`
	}
	return fmt.Sprintf(`{"metadata":{%s}%s}`, strings.Join(append(metadata, fmt.Sprintf(`"name":%q`, name)), ","), contents)
}

// plainAnswer is a response as it came.
type plainAnswer struct {
	code int
	text string
}

func (a plainAnswer) blames(field string) bool {
	return slices.ContainsFunc(fieldsAtFault([]byte(a.text)), func(it string) bool { return strings.HasPrefix(it, field+" ") })
}

type asker func(t *testing.T, method, path, body string) plainAnswer

func askerOf(client *http.Client, url string) asker {
	return func(t *testing.T, method, path, body string) plainAnswer {
		request, err := http.NewRequestWithContext(t.Context(), method, url+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", jsonType)
		if method == "PATCH" {
			request.Header.Set("Content-Type", "application/merge-patch+json")
		}
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return plainAnswer{response.StatusCode, string(text)}
	}
}

// Each kind has a bare object at both servers. kube-apiserver would refuse most of those, so it finds them in etcd.
// The rules that are compared take effect before it validates an object, or beside that.
func TestEveryBuiltInKindIsSparedAsByKubeAPIServer(t *testing.T) {
	t.Parallel()
	kinds, file := readBuiltInKinds(t), ""
	for _, k := range kinds {
		file += fmt.Sprintf("[[collection]]\ngroup = %q\nplural = %q\n", k.group, k.plural)
	}
	tidemark := harness.UpWith(t, harness.TidemarkProgram(), 1, "--stores", "1")
	harness.MustRun(t, "", harness.TidemarkProgram(), "collections", "apply", harness.WriteFile(t, file), "--endpoints", tidemark.Endpoints()[0])
	stores := endpointsOf(harness.StartEtcd(t, 1))
	// Its controller of priorities would crash over a bare level.
	server := harness.Newest.StartAPIServer(t, stores, "--watch-cache=false", "--enable-priority-and-fairness=false",
		"--runtime-config=api/all=true", "--feature-gates=AllAlpha=true,AllBeta=true")
	theirs, ours := askerOf(server.Client, server.HTTP), askerOf(http.DefaultClient, tidemark.Caches[0].HTTP)
	harness.Eventually(t, func() error {
		if theirs(t, "GET", "/api/v1/namespaces/default", "").code != http.StatusOK || ours(t, "GET", "/api/v1/secrets", "").code != http.StatusOK {
			return fmt.Errorf("a server is not ready")
		}
		return nil
	})
	etcd := harness.PlainEtcdClient(t, stores...)
	for _, k := range kinds {
		t.Run(k.kind, func(t *testing.T) {
			require.Equal(t, http.StatusOK, theirs(t, "GET", k.path(), "").code, "kube-apiserver does not serve it")
			compareNamesAndVersions(t, k, theirs, ours)
			created := ours(t, "POST", k.path(), k.bare(k.seed()))
			require.Equal(t, http.StatusCreated, created.code, created.text)
			copySeed(t, tidemark.Writer(t), etcd, k)
			compareSelectors(t, k, theirs, ours)
			compareUpdates(t, k, theirs, ours)

			kept, refused := theirs(t, "DELETE", k.path()+"/"+k.seed(), ""), ours(t, "DELETE", k.path()+"/"+k.seed(), "")
			require.Less(t, kept.code, http.StatusMultipleChoices, kept.text)
			assert.Equal(t, strings.Contains(kept.text, `"orphan"`), refused.code == http.StatusBadRequest, "%v\n%v", kept, refused)
			if refused.code != http.StatusOK {
				assert.Equal(t, http.StatusOK, ours(t, "DELETE", k.path()+"/"+k.seed(), `{"propagationPolicy":"Background"}`).code)
			}
		})
	}
}

// copySeed copies the kind's only object to etcd, without what Tidemark has added to its contents.
func copySeed(t *testing.T, from, to *clientv3.Client, k builtInKind) {
	all, err := from.Get(t.Context(), "/registry/", clientv3.WithPrefix())
	require.NoError(t, err)
	for _, pair := range all.Kvs {
		var stored object
		require.NoError(t, json.Unmarshal(pair.Value, &stored))
		if stored["kind"] == k.kind {
			delete(stored["metadata"].(object), "labels")
			_, err = to.Put(t.Context(), string(pair.Key), toJSON(t, object{"apiVersion": stored["apiVersion"], "kind": k.kind, "metadata": stored["metadata"]}))
			require.NoError(t, err)
		}
	}
}

func compareNamesAndVersions(t *testing.T, k builtInKind, theirs, ours asker) {
	for _, version := range strings.Fields("v1 v2 v1beta1 v1beta2 v1alpha1 v1alpha2 v1alpha3") {
		if theirs(t, "GET", k.pathAt(version), "").code == http.StatusOK {
			assert.NotEqual(t, http.StatusNotFound, ours(t, "GET", k.pathAt(version), "").code, version)
		}
	}
	for _, name := range []string{"a:b", "A_b", "Ab"} {
		if reference := theirs(t, "POST", k.path()+"?dryRun=All", k.bare(name)); !reference.blames("metadata.name") {
			assert.Equal(t, http.StatusCreated, ours(t, "POST", k.path()+"?dryRun=All", k.bare(name)).code, "%s: %v", name, reference)
		}
	}
}

// compareSelectors tries each of Tidemark's fields with every value that one of them has by default.
func compareSelectors(t *testing.T, k builtInKind, theirs, ours asker) {
	name := k.seed()
	if k.kind == "Pod" {
		// Only a create gives a phase. The plugin that would name the account is switched off.
		name = "created"
		for _, ask := range []asker{theirs, ours} {
			pod := `{"metadata":{"name":"created"},"spec":{"serviceAccount":"default","containers":[{"name":"a","image":"a"}]}}`
			require.Equal(t, http.StatusCreated, ask(t, "POST", k.path(), pod).code)
		}
	}
	refusal := ours(t, "GET", k.path()+"?fieldSelector=unknown=", "").text
	selectors := []string{"&labelSelector=kubernetes.io/metadata.name"}
	for _, field := range strings.Split(regexp.MustCompile(`have (.*)\)`).FindStringSubmatch(refusal)[1], ", ")[2:] {
		for _, value := range []string{"", "0", "false", "Active", "Always", "ClusterIP", "Opaque", "Pending", "default", "default-scheduler"} {
			selectors = append(selectors, ","+field+"="+value)
		}
	}
	for _, selector := range selectors {
		path := k.path() + "?fieldSelector=metadata.name=" + name + selector
		reference, answer := theirs(t, "GET", path, ""), ours(t, "GET", path, "")
		if strings.Contains(reference.text, "is not a known field selector") {
			// Tidemark also offers two fields that kube-apiserver reads but lets no client name.
			require.Contains(t, []string{"ReplicaSet", "LeaseCandidate"}, k.kind, reference.text)
			continue
		}
		require.Equal(t, []int{http.StatusOK, http.StatusOK}, []int{reference.code, answer.code}, "%v\n%v", reference, answer)
		assert.Equal(t, strings.Contains(reference.text, `"uid"`), strings.Contains(answer.text, `"uid"`), selector)
	}
}

func compareUpdates(t *testing.T, k builtInKind, theirs, ours asker) {
	put := func(ask asker, name, body string) plainAnswer {
		return ask(t, "PUT", k.path()+"/"+name+"?dryRun=All", body)
	}
	reference, answer := put(theirs, k.seed(), k.bare(k.seed())), put(ours, k.seed(), k.bare(k.seed()))
	require.Contains(t, []int{http.StatusOK, http.StatusUnprocessableEntity}, reference.code, reference.text)
	assert.Equal(t, reference.blames("metadata.resourceVersion"), answer.code != http.StatusOK, "%v\n%v", reference, answer)

	reference, answer = put(theirs, "missing", k.bare("missing")), put(ours, "missing", k.bare("missing"))
	assert.Equal(t, reference.code == http.StatusNotFound, answer.code != http.StatusCreated, "%v\n%v", reference, answer)
	// What a client of kube-apiserver has read has a uid. At Tidemark it may have only a version.
	reference = put(theirs, "missing", k.bare("missing", `"resourceVersion":"1"`, `"uid":"gone"`))
	answer = put(ours, "missing", k.bare("missing", `"resourceVersion":"1"`))
	assert.Equal(t, reference.code, answer.code, "%v\n%v", reference, answer)

	const annotation = `{"metadata":{"annotations":{"a":"published"}}}`
	if reference = theirs(t, "PATCH", k.path()+"/"+k.seed()+"/status", annotation); reference.code == http.StatusOK {
		answer = ours(t, "PATCH", k.path()+"/"+k.seed()+"/status", annotation)
		assert.Equal(t, strings.Contains(reference.text, "published"), strings.Contains(answer.text, "published"), "%v\n%v", reference, answer)
	}
}
