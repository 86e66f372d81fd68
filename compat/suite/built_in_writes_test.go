package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/strategicpatch"
	"k8s.io/client-go/kubernetes/scheme"

	"tidemark/compat/internal/harness"
)

const (
	jsonType      = "application/json"
	strategicType = "application/strategic-merge-patch+json"
	// onlyCode ends the path of a write whose object gets defaults from kube-apiserver.
	onlyCode      = "?fieldManager=set-up"
	workloadKinds = `collection = [{group = "apps", plural = "deployments"}, {group = "apps", plural = "statefulsets"}, {plural = "secrets"},
	{plural = "replicationcontrollers"}, {group = "policy", plural = "poddisruptionbudgets"}]`
)

// nothingToReplace is Tidemark's refusal of a patch whose outcome depends on kube-apiserver's defaults.
var nothingToReplace = writeAnswer{Code: http.StatusBadRequest, Body: object{"refused": true}}

// builtInTarget is a server that gets writes of Kubernetes' own kinds.
type builtInTarget struct {
	url    string
	client *http.Client
	// last fills in the uid and the resourceVersion of the last object in an answer, for $UID and $VERSION.
	last *strings.Replacer
}

// send returns the answer without what each server chooses for itself, and what Tidemark does not keep.
func (s *builtInTarget) send(t *testing.T, w randomWrite) writeAnswer {
	request, err := http.NewRequestWithContext(t.Context(), w.method, s.url+w.path, strings.NewReader(s.last.Replace(w.body)))
	require.NoError(t, err)
	request.Header.Set("Content-Type", w.contentType)
	response, err := s.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	answer := writeAnswer{Code: response.StatusCode}
	require.NoError(t, json.Unmarshal(timeOfWrite.ReplaceAll(text, []byte(`"2020-01-01T00:00:00Z"`)), &answer.Body), "%s", text)
	if answer.Code == http.StatusBadRequest && strings.Contains(string(text), "to replace: send that part without $patch") {
		return nothingToReplace
	}
	if answer.Code >= http.StatusBadRequest {
		return writeAnswer{Code: answer.Code, Body: object{"fields": fieldsAtFault(text)}}
	}
	if strings.HasSuffix(w.path, onlyCode) {
		return writeAnswer{Code: answer.Code}
	}
	if metadata := answer.Body["metadata"].(object); metadata["uid"] != nil {
		s.last = strings.NewReplacer("$UID", metadata["uid"].(string), "$VERSION", fmt.Sprint(metadata["resourceVersion"]))
	}
	items, _ := answer.Body["items"].([]any)
	for _, item := range append(items, answer.Body) {
		for _, member := range []string{"uid", "resourceVersion", "generation", "managedFields", "continue", "remainingItemCount"} {
			delete(item.(object)["metadata"].(object), member)
		}
	}
	for _, item := range items {
		delete(item.(object), "kind")
		delete(item.(object), "apiVersion")
	}
	delete(answer.Body, "details")
	// The others give advice on a kind's contents.
	isAdvice := func(warning string) bool { return !strings.Contains(warning, "unknown field") }
	answer.Warnings = slices.Sorted(slices.Values(slices.DeleteFunc(response.Header.Values("Warning"), isAdvice)))
	return answer
}

func TestBuiltInKindsAreWrittenAsByKubeAPIServer(t *testing.T) {
	t.Parallel()
	tidemark := upWithWorkloads(t)
	server := harness.Newest.StartAPIServer(t, endpointsOf(harness.StartEtcd(t, 1)), "--watch-cache=false")
	reference := &builtInTarget{server.HTTP, server.Client, strings.NewReplacer()}
	harness.Eventually(t, func() error {
		if answer := reference.send(t, randomWrite{method: "GET", path: "/api/v1/namespaces/default"}); answer.Code != http.StatusOK {
			return fmt.Errorf("the default namespace is missing: %v", answer)
		}
		return nil
	})
	for nth, cache := range tidemark.Caches {
		ours := &builtInTarget{cache.HTTP, http.DefaultClient, strings.NewReplacer()}
		t.Run(fmt.Sprint("random patches at cache ", nth), func(t *testing.T) {
			compareRandomPatches(t, reference, ours, &requests{Rand: rand.New(rand.NewPCG(*seed, uint64(nth)))})
		})
		t.Run(fmt.Sprint("chosen writes at cache ", nth), func(t *testing.T) {
			for _, w := range chosenWrites(fmt.Sprint("chosen-", nth)) {
				compareWrite(t, reference, ours, w, "")
			}
		})
	}
}

// compareWrite sends w to both. Tidemark fills in few defaults, so if an object at path differs, kube-apiserver is
// asked what it makes of Tidemark's. With no path, both must be the same as they are.
func compareWrite(t *testing.T, reference, ours *builtInTarget, w randomWrite, path string) writeAnswer {
	want := reference.send(t, w)
	if path != "" && want.Code == http.StatusUnprocessableEntity && !slices.Contains(want.Body["fields"].([]string), "patch FieldValueInvalid") {
		// Nor does it validate a built-in kind's contents.
		return want
	}
	got := ours.send(t, w)
	if assert.ObjectsAreEqual(nothingToReplace, got) {
		got = ours.send(t, withoutRefusedReplacements(t, ours, w))
	}
	if path != "" && got.Code == http.StatusOK {
		require.Equal(t, got.Body, ours.send(t, randomWrite{method: "GET", path: path}).Body, "it stored something else: %+v", w)
		if !assert.ObjectsAreEqual(want, got) {
			got.Body = reference.send(t, randomWrite{"PUT", path + "?dryRun=All", jsonType, withVersion(t, got.Body)}).Body
			ours.send(t, randomWrite{"PUT", path, jsonType, toJSON(t, want.Body)})
		}
	}
	require.Equal(t, want, got, "%+v", w)
	return want
}

// withoutRefusedReplacements deletes each member that Tidemark refuses to replace. kube-apiserver makes the same of
// w itself only if it lacks those members too, so a needless refusal still shows.
func withoutRefusedReplacements(t *testing.T, ours *builtInTarget, w randomWrite) randomWrite {
	const replace, remove = `"$patch":"replace",`, `"$patch":"delete",`
	parts := strings.Split(w.body, replace)
	w.body = parts[0]
	for nth, part := range parts[1:] {
		trial := randomWrite{w.method, w.path + "?dryRun=All", w.contentType, w.body + replace + strings.Join(parts[nth+1:], remove)}
		if assert.ObjectsAreEqual(nothingToReplace, ours.send(t, trial)) {
			w.body += remove + part
		} else {
			w.body += replace + part
		}
	}
	return w
}

func withVersion(t *testing.T, body object) string {
	return strings.Replace(toJSON(t, body), `"creationTimestamp":"`, `"resourceVersion":"$VERSION","creationTimestamp":"`, 1)
}

// compareRandomPatches sends patches as kubectl computes them, and as people write them.
func compareRandomPatches(t *testing.T, reference, ours *builtInTarget, r *requests) {
	for _, kind := range patchedKinds {
		name := fmt.Sprint("patched-", r.Uint32())
		path := kind.path + "/" + name + kind.subresource
		manifest := func() string {
			drawn := kind.shape.value(r).(object)
			drawn["apiVersion"], drawn["kind"], drawn["metadata"].(object)["name"] = kind.apiVersion, kind.kind, name
			return toJSON(t, drawn)
		}
		goType, err := scheme.Scheme.New(schema.FromAPIVersionAndKind(kind.apiVersion, kind.kind))
		require.NoError(t, err)
		rules, err := strategicpatch.NewPatchMetaFromStruct(goType)
		require.NoError(t, err)
		applied, current := "", writeAnswer{Code: http.StatusUnprocessableEntity}
		for current.Code == http.StatusUnprocessableEntity {
			applied = manifest()
			current = reference.send(t, randomWrite{"POST", kind.path, jsonType, applied})
		}
		require.Equal(t, http.StatusCreated, ours.send(t, randomWrite{"POST", kind.path, jsonType, toJSON(t, current.Body)}).Code)
		current = compareWrite(t, reference, ours, randomWrite{"PATCH", kind.path + "/" + name, strategicType, `{"metadata":{"annotations":{"a":"b"}}}`}, "")

		steps, changes := *rounds, 0
		for range steps {
			patch := []byte(toJSON(t, kind.shape.changes(r)))
			if next := manifest(); r.oneIn(3) {
				// kubectl gives up on some lists that have a key twice.
				if computed, err := strategicpatch.CreateThreeWayMergePatch([]byte(applied), []byte(next), []byte(toJSON(t, current.Body)), rules, true); err == nil {
					patch, applied = computed, next
				}
			}
			answer := compareWrite(t, reference, ours, randomWrite{"PATCH", path, strategicType, string(patch)}, path)
			if answer.Code == http.StatusOK && !assert.ObjectsAreEqual(current.Body, answer.Body) {
				current, changes = answer, changes+1
			}
		}
		t.Logf("%d of %d patches changed the %s%s", changes, steps, kind.kind, kind.subresource)
		assert.Greater(t, changes, steps/4)
	}
}

// chosenWrites are answered alike with no help. Their objects have this name, or names that begin with it.
func chosenWrites(name string) (all []randomWrite) {
	const core, maps = "/api/v1/namespaces/default/", "/api/v1/namespaces/default/configmaps"
	add := func(method, path, contentType string, bodies ...string) {
		for _, body := range bodies {
			all = append(all, randomWrite{method, strings.ReplaceAll(path, "NAME", name), contentType, strings.ReplaceAll(body, "NAME", name)})
		}
	}
	add("POST", maps, jsonType, `{"metadata":{"name":"NAME","finalizers":["a.io/a","a.io/b"]},"data":{"a":"b"}}`)
	add("PATCH", maps+"/NAME", strategicType, `[]`, `{"$patch":"merge"}`, `{"$patch":"delete"}`, `{"$retainKeys":"data"}`, `{"$retainKeys":["metadata"],"data":{}}`,
		`{"data":[]}`, `{"data":{"a":1}}`, `{"other":{"a":null}}`, `{"binaryData":{"$patch":"replace","a":""}}`, `{"metadata":{"resourceVersion":"1"}}`,
		`{"metadata":{"$setElementOrder":[]}}`, `{"metadata":{"$setElementOrder/finalizers":1}}`, `{"metadata":{"$deleteFromPrimitiveList":[]}}`,
		`{"metadata":{"finalizers":["a.io/c"],"$setElementOrder/finalizers":["a.io/a"]}}`, `{"metadata":{"finalizers":[1]}}`, `{"metadata":{"finalizers":[]}}`,
		`{"metadata":{"$setElementOrder/finalizers":["a.io/b","a.io/a"]}}`, `{"metadata":{"$deleteFromPrimitiveList/finalizers":[1]}}`, `{"metadata":{"finalizers":null}}`)

	for _, kind := range []string{"configmaps", "secrets"} {
		add("POST", core+kind, jsonType, `{"metadata":{"name":"NAME-fixed"},"immutable":true,"data":{"a":"YQ=="}`+map[string]string{"secrets": `,"type":"Opaque"`}[kind]+`}`)
		add("PATCH", core+kind+"/NAME-fixed", strategicType, `{"data":{"a":"Yg=="}}`, `{"data":null}`, `{"immutable":false}`, `{"immutable":null,"data":{"b":""}}`,
			`{"binaryData":{"b":"YQ=="}}`, `{"type":"a.io/b"}`, `{"type":null,"data":{"a":"Yg=="}}`, `{"stringData":{"a":"a"}}`, `{"stringData":{"a":"b"}}`, `{"metadata":{"labels":{"a":"b"}}}`)
		add("DELETE", core+kind+"/NAME-fixed", jsonType, ``)
	}

	const lease = "/apis/coordination.k8s.io/v1/namespaces/default/leases/NAME"
	add("PATCH", lease, strategicType, `{}`)
	add("PUT", lease+"?dryRun=All", jsonType, `{"metadata":{"name":"NAME"}}`)
	add("PUT", lease, jsonType, `{"metadata":{"name":"other"}}`, `{"metadata":{"name":"NAME","uid":"gone"}}`, `{"metadata":{"name":"NAME","labels":{"a":"-"}}}`,
		`{"metadata":{"name":"NAME","resourceVersion":"0"},"spec":{"holderIdentity":"a"}}`, `{"metadata":{"name":"NAME"}}`, `{"metadata":{"name":"NAME","resourceVersion":"$VERSION"}}`)
	add("PUT", maps+"/NAME-missing", jsonType, `{"metadata":{"name":"NAME-missing"}}`)

	const head = "metadata:\n  name: NAME\n"
	add("PUT", maps+"/NAME", "application/yaml", "---\n"+head+"# Nothing.\n---\n", "- a", "", "a: [", `{"metadata": {"name": "NAME"}, "data": {"a": "\u00e9\n"}}`,
		head+"  labels: &same {a: b, c: d}\n  annotations: *same\ndata:\n  a: first\n  <<: *same\n  c: last\n", head+"data: &a {a: *a}",
		head+"data:\n  a: |\n    one\n    two\n  b: >-\n    one\n    two\n  c: |\n    end", head+"data: {on: a, 0x10: b, 010: c, 'no': d, e: !!str 1}")
	for _, scalar := range strings.Fields(`yes No y oN ~ null NULL '' "1" 1 -1 +1 0644 0o17 0x1F 0b11 089 1_000 1e3 1.0 1. .5 1e999 1234e5678 .inf .nan 1:30 2001-01-01 0x _1 - +.a 1.2.3`) {
		add("PUT", maps+"/NAME", "application/yaml", head+"data:\n  a: "+scalar+"\n")
		add("GET", lease, "", "")
		add("PUT", lease, "application/yaml", head+"  resourceVersion: '$VERSION'\nspec:\n  leaseTransitions: "+strings.TrimPrefix(scalar, "-")+"\n")
	}

	add("POST", maps, jsonType, `{"metadata":{"name":"NAME-1","labels":{"NAME":"a"}}}`, `{"metadata":{"name":"NAME-2","labels":{"NAME":"a"},"finalizers":["a.io/a"]}}`,
		`{"metadata":{"name":"NAME-3","labels":{"NAME":"b"}}}`, `{"metadata":{"name":"NAME-4","labels":{"NAME":"b"}}}`)
	for _, query := range []string{"NAME&dryRun=All", "NAME&dryRun=Some", "a+b", "NAME&fieldSelector=a%3Db", "NAME%3Dc", "NAME%3Da", "NAME%3Db&limit=1", "NAME&fieldSelector=metadata.name!%3DNAME-4"} {
		add("DELETE", maps+"?labelSelector="+query, jsonType, ``)
		add("GET", maps+"?labelSelector=NAME", "", "")
	}
	add("DELETE", maps+"?labelSelector=NAME%3Db", jsonType, `{"dryRun":["All"]}`, `{"preconditions":{"uid":"other"}}`, `{}`, `{}`)
	add("DELETE", "/api/v1/configmaps", jsonType, ``)

	const pod = `"template":{"metadata":{"labels":{"b":"c","a":"b"}},"spec":{"containers":[{"name":"a","image":"a"}]}}`
	const selector = `{"matchLabels":{"b":"c"},"matchExpressions":[{"key":"c","operator":"DoesNotExist"},{"key":"a","operator":"In","values":["z","b"]},{"key":"b","operator":"Exists"}]}`
	for _, workload := range [][2]string{{"/apis/apps/v1/namespaces/default/deployments", selector}, {"/apis/apps/v1/namespaces/default/statefulsets", selector}, {core + "replicationcontrollers", `{"b":"c","a":"b"}`}} {
		scale := workload[0] + "/NAME/scale"
		add("GET", scale, "", "")
		add("PUT", scale, jsonType, `{"metadata":{"name":"NAME"}}`)
		add("POST", workload[0]+onlyCode, jsonType, `{"metadata":{"name":"NAME"},"spec":{"selector":`+workload[1]+`,`+pod+`}}`)
		add("GET", scale, "", "")
		add("PUT", scale, jsonType, `{"metadata":{"name":"NAME","uid":"$UID","resourceVersion":"$VERSION"},"spec":{"replicas":3}}`, `{"metadata":{"name":"NAME"}}`,
			`{"metadata":{"name":"NAME","resourceVersion":"1"}}`, `{"metadata":{"name":"NAME","uid":"other"}}`, `{"metadata":{"name":"other"}}`, `{"kind":"Deployment","metadata":{"name":"NAME"}}`)
		add("PATCH", scale, strategicType, `{"spec":{"replicas":-1}}`, `{"spec":{"replicas":"2"}}`, `{"spec":{"replicas":2,"paused":true},"status":{"replicas":9},"metadata":{"labels":{"a":"b"}}}`)
		add("PATCH", scale+"?dryRun=All", "application/merge-patch+json", `{"spec":{"replicas":7}}`)
		add("PATCH", scale, "application/json-patch+json", `[{"op":"test","path":"/spec/replicas","value":2},{"op":"replace","path":"/spec/replicas","value":4}]`)
		add("GET", scale, "", "")
		add("DELETE", scale, "", "")
	}
	return all
}
