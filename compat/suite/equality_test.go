package suite

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/discovery"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

const acceptProtobuf = runtime.ContentTypeProtobuf

// kind is a resource in one of its versions.
type kind struct {
	schema.GroupVersion
	metav1.APIResource
}

func (k kind) String() string { return k.GroupVersion.String() + "/" + k.Name }

// path is that of the kind's collection, or of one object in it.
func (k kind) path(namespace, name string) string {
	root := "/apis"
	if k.GroupVersion.Group == "" {
		root = "/api"
	}
	if namespace != "" {
		namespace = "namespaces/" + namespace
	}
	return path.Join(root, k.GroupVersion.String(), namespace, k.Name, name)
}

// discoverKinds lists all that the server can list and watch, in every version.
func discoverKinds(t *testing.T, config *rest.Config) (kinds []kind) {
	_, groups, err := discovery.NewDiscoveryClientForConfigOrDie(config).ServerGroupsAndResources()
	require.NoError(t, err)
	for _, group := range discovery.FilteredBy(discovery.SupportsAllVerbs{Verbs: []string{"list", "watch"}}, groups) {
		version, err := schema.ParseGroupVersion(group.GroupVersion)
		require.NoError(t, err)
		for _, resource := range group.APIResources {
			kinds = append(kinds, kind{version, resource})
		}
	}
	return kinds
}

// zoo is a control plane with objects of nearly every kind, and a cache that must serve the same.
type zoo struct {
	t *testing.T
	*harness.ControlPlane
	client *http.Client
	cache  string
	// Watches are compared from these revisions. kube-apiserver has no history of a custom resource from before its definition.
	builtInSince, customSince string
}

func newZoo(t *testing.T, plane *harness.ControlPlane) *zoo {
	client, err := rest.HTTPClientFor(plane.AdminConfig(plane.URL()))
	require.NoError(t, err)
	z := &zoo{t: t, ControlPlane: plane, client: client}
	z.builtInSince = z.revision()
	return z
}

func (z *zoo) revision() string {
	_, body := fetch(z.t, z.client, "GET", z.URL()+"/api/v1/namespaces?limit=1", "")
	return at(decodeAll(body)[0], "metadata")["resourceVersion"].(string)
}

// populate writes the objects through kube-apiserver, lets a controller manager add its own, and stops it again.
func (z *zoo) populate() {
	kubectl := kubectlFor(z.t, harness.Kubeconfig(z.t, z.URL(), z.Admin))
	kubectl("", "apply --server-side -f testdata/kinds.yaml")
	kubectl("", "wait --for condition=Established crd --all --timeout 80s")
	z.startCustomHistory()
	kubectl("", "apply --server-side -f testdata/custom.yaml")
	kubectl("", "label pod rich -n zoo changed=yes")
	kubectl("", "delete configmap doomed -n zoo")
	manager := z.StartComponent("kube-controller-manager", z.URL(), "--leader-elect=false", "--use-service-account-credentials", "--kube-api-qps=500")
	kubectl("", "wait -n zoo --for jsonpath={.status.replicas}=2 deployment/d --timeout 80s")
	kubectl("", "wait -n zoo --for jsonpath={.status.currentRevision} statefulset/s --timeout 80s")
	kubectl("", "wait -n zoo --for create endpoints/web --timeout 80s")
	manager.Crash()
}

// startCustomHistory makes kube-apiserver start its watch caches of the custom resources, which it does at their first use.
func (z *zoo) startCustomHistory() {
	for _, name := range []string{"example.com/v1/plains", "example.k8s.io/v1/globals", "example.com/v1/shifties", "example.com/v2/shifties"} {
		harness.Eventually(z.t, func() error {
			if code, body := fetch(z.t, z.client, "GET", z.URL()+"/apis/"+name+"?resourceVersion=0", ""); code != http.StatusOK {
				return errors.New(body)
			}
			return nil
		})
	}
	z.customSince = z.revision()
}

func (z *zoo) kindsNamed(names ...string) []kind {
	return slices.DeleteFunc(discoverKinds(z.t, z.AdminConfig(z.URL())), func(k kind) bool { return !slices.Contains(names, k.String()) })
}

// compareAll compares the kinds, and returns how many objects each has.
func (z *zoo) compareAll(kinds []kind) map[string]int {
	counts := make([]int, len(kinds))
	var comparisons sync.WaitGroup
	for i, k := range kinds {
		comparisons.Go(func() { counts[i] = z.compare(k) })
	}
	comparisons.Wait()
	byKind := map[string]int{}
	for i, k := range kinds {
		byKind[k.String()] = counts[i]
	}
	return byKind
}

// compare holds a kind's list, each of its objects and its watches against kube-apiserver's:
// byte for byte in protobuf, and as values in JSON.
func (z *zoo) compare(k kind) (objects int) {
	// kube-apiserver's own lease still changes, so that two right answers could differ.
	collection := k.path("", "") + "?labelSelector=" + url.QueryEscape("!apiserver.kubernetes.io/identity")
	var list metav1.PartialObjectMetadataList
	code, body := fetch(z.t, z.client, "GET", z.cache+collection, "")
	if !assert.Equal(z.t, http.StatusOK, code, "%s: %s", k, body) {
		return 0
	}
	require.NoError(z.t, json.Unmarshal([]byte(body), &list))

	since := z.builtInSince
	if strings.HasPrefix(k.GroupVersion.Group, "example.") {
		since = z.customSince
	}
	var comparisons sync.WaitGroup
	// These are what curl, a typed Go client and a metadata informer ask for.
	accepts := []string{acceptJSON, acceptProtobuf + "," + acceptJSON, acceptProtobuf + ";as=PartialObjectMetadata;g=meta.k8s.io;v=v1"}
	if k.Name == "daemonsets" {
		// kube-apiserver's metadata of a daemon set lacks an annotation that the whole object has. Ours keeps it.
		accepts = accepts[:2]
	}
	for _, accept := range accepts {
		comparisons.Go(func() {
			// The cache picks the revision, and kube-apiserver is then asked for exactly that one.
			acceptList := strings.Replace(accept, "PartialObjectMetadata", "PartialObjectMetadataList", 1)
			ours := z.read(z.cache+collection, acceptList)
			z.expect(collection, acceptList, z.read(z.URL()+collection+"&resourceVersionMatch=Exact&resourceVersion="+ours.revision(), acceptList), ours)
			for _, item := range list.Items {
				target := k.path(item.Namespace, item.Name)
				z.expect(target, accept, z.read(z.URL()+target, accept), z.read(z.cache+target, accept))
			}
		})
		for _, query := range []string{"&watch=true&resourceVersion=" + since, "&" + streamingList} {
			comparisons.Go(func() {
				target := collection + "&timeoutSeconds=8" + query
				var theirs reply
				var reference sync.WaitGroup
				reference.Go(func() { theirs = z.read(z.URL()+target, accept) })
				ours := z.read(z.cache+target, accept)
				reference.Wait()
				z.expect(target, accept, theirs, ours)
			})
		}
	}
	comparisons.Wait()
	return len(list.Items)
}

// reply is a response in the form in which two must be equal.
type reply struct {
	Code        int
	ContentType string
	// Parts holds the body, or each event of a watch: protobuf as it came, and JSON with its members sorted.
	Parts []string
}

func (z *zoo) read(target, accept string) reply {
	request, err := http.NewRequestWithContext(harness.Context(z.t), "GET", target, nil)
	require.NoError(z.t, err)
	request.Header.Set("Accept", accept)
	response, err := z.client.Do(request)
	require.NoError(z.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(z.t, err, target)

	r := reply{Code: response.StatusCode, ContentType: response.Header.Get("Content-Type")}
	switch r.ContentType {
	case acceptProtobuf:
		r.Parts = []string{string(body)}
	case acceptProtobuf + ";stream=watch":
		r.Parts = z.protobufEvents(body)
	default:
		r.Parts = z.jsonValues(body)
	}
	if strings.Contains(target, "sendInitialEvents") {
		// kube-apiserver promises no order for a watch's initial state.
		slices.Sort(r.Parts)
	}
	return r
}

// closingBookmark stands for the bookmark that ends an initial state. Its revision is up to the server,
// as it is up to the server when to send other bookmarks.
const closingBookmark = "the closing bookmark"

func appendEvent(events []string, kind, event string) []string {
	if kind != "BOOKMARK" {
		return append(events, event)
	} else if strings.Contains(event, metav1.InitialEventsAnnotationKey) {
		return append(events, closingBookmark)
	}
	return events
}

func (z *zoo) protobufEvents(body []byte) (events []string) {
	for len(body) > 0 {
		frame := body[4 : 4+binary.BigEndian.Uint32(body)]
		body = body[4+len(frame):]
		var event metav1.WatchEvent
		require.NoError(z.t, event.Unmarshal(frame))
		events = appendEvent(events, event.Type, string(frame))
	}
	return events
}

func (z *zoo) jsonValues(body []byte) (values []string) {
	decoder := json.NewDecoder(strings.NewReader(string(body)))
	decoder.UseNumber()
	for decoder.More() {
		var value object
		require.NoError(z.t, decoder.Decode(&value), "%s", body)
		sorted, err := json.MarshalIndent(value, "", " ")
		require.NoError(z.t, err)
		values = appendEvent(values, fmt.Sprint(value["type"]), string(sorted))
	}
	return values
}

// revision is that of the list that the reply holds.
func (r reply) revision() string {
	var list metav1.List
	var envelope runtime.Unknown
	if body, isProtobuf := strings.CutPrefix(r.Parts[0], "k8s\x00"); !isProtobuf {
		_ = json.Unmarshal([]byte(body), &list)
	} else if envelope.Unmarshal([]byte(body)) == nil {
		// Every list has its metadata in field 1, and a Status has little else that a list's items could clash with.
		var status metav1.Status
		_ = status.Unmarshal(envelope.Raw)
		list.ListMeta = status.ListMeta
	}
	return list.ResourceVersion
}

func (z *zoo) expect(target, accept string, theirs, ours reply) {
	assert.Equal(z.t, http.StatusOK, theirs.Code, "%s at kube-apiserver: %s", target, theirs.Parts)
	byLine := cmpopts.AcyclicTransformer("lines", func(text string) []string { return strings.Split(text, "\n") })
	if difference := cmp.Diff(theirs, ours, byLine); difference != "" {
		z.t.Errorf("%s, Accept: %s (-kube-apiserver +cache)\n%s", target, accept, changedLines(difference))
	}
}

// safeKinds are those to which kube-apiserver adds nothing when it reads what it wrote itself.
var safeKinds = strings.Fields(`
	v1/pods v1/nodes v1/services v1/configmaps v1/secrets v1/serviceaccounts v1/events v1/replicationcontrollers
	coordination.k8s.io/v1/leases discovery.k8s.io/v1/endpointslices policy/v1/poddisruptionbudgets
	rbac.authorization.k8s.io/v1/roles rbac.authorization.k8s.io/v1/clusterroles storage.k8s.io/v1/csinodes
	node.k8s.io/v1/runtimeclasses networking.k8s.io/v1/servicecidrs networking.k8s.io/v1/ipaddresses
	apps/v1/deployments apps/v1/replicasets apps/v1/statefulsets apps/v1/daemonsets apps/v1/controllerrevisions
	batch/v1/jobs batch/v1/cronjobs example.com/v1/plains example.k8s.io/v1/globals`)

func TestACacheOnItsOwnServesWhatADefaultKubeAPIServerStores(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		z := newZoo(t, release.StartControlPlane(t, harness.UpWith(t, harness.TidemarkProgram(), 0).Description, 1))
		z.populate()
		kinds := z.kindsNamed(safeKinds...)
		declarations := ""
		for _, k := range kinds {
			declarations += fmt.Sprintf("[[collection]]\ngroup = %q\nversion = %q\nkind = %q\nplural = %q\nnamespaced = %s\n",
				k.GroupVersion.Group, k.GroupVersion.Version, k.Kind, k.Name, strconv.FormatBool(k.Namespaced))
		}
		cache := harness.NewCache(t, z.Store.Endpoints()...)
		cache.Argv = append(cache.Argv, "--collections", harness.WriteFile(t, declarations))
		z.cache = cache.Launch().Await().HTTP

		counts := z.compareAll(kinds)
		for _, name := range safeKinds {
			assert.Positive(t, counts[name], "objects of %s", name)
		}
	})
}
