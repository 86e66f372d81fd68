package suite

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// churned is a kind under random writes, many of which kube-apiserver serves otherwise than it stores them.
type churned struct {
	// root and plural make its paths.
	root, plural string
	isNamespaced bool
	// head is what an object's JSON holds before its metadata.
	head string
	// bodies are alternatives for the rest of a new object, and patches for a merge patch, by subresource.
	bodies  []string
	patches map[string][]string
}

const container = `"containers":[{"name":"c","image":"i"}]`

var churnedNamespaces = []string{"default", "kube-public"}

var churnedKinds = []churned{
	{
		root: "/api/v1", plural: "pods", isNamespaced: true,
		bodies: []string{
			`"spec":{` + container + `}`,
			`"spec":{"nodeName":"o1",` + container + `}`,
			`"spec":{"nodeName":"o2","resources":{"limits":{"memory":"1Gi"}},` + container + `}`,
		},
		patches: map[string][]string{"/status": {`{"status":{"phase":"Running","podIP":"10.0.0.1"}}`, `{"status":{"message":"<é>"}}`}},
	},
	{
		root: "/api/v1", plural: "services", isNamespaced: true,
		bodies: []string{
			`"spec":{"ports":[{"port":80}]}`,
			`"spec":{"clusterIP":"None"}`,
			`"spec":{"type":"ExternalName","externalName":"a.example","internalTrafficPolicy":"Cluster"}`,
		},
		patches: map[string][]string{"": {
			`{"spec":{"type":"ExternalName","externalName":"b.example"}}`,
			`{"spec":{"type":"ClusterIP","externalName":null,"ports":[{"port":81}]}}`,
		}},
	},
	{
		root: "/api/v1", plural: "nodes",
		bodies:  []string{`"spec":{}`, `"status":{"capacity":{"cpu":"1"},"allocatable":{}}`},
		patches: map[string][]string{"/status": {`{"status":{"capacity":{"cpu":"2"},"allocatable":{"cpu":null}}}`}},
	},
	{
		root: "/api/v1", plural: "persistentvolumeclaims", isNamespaced: true,
		bodies: []string{
			`"spec":{"accessModes":["ReadWriteOnce"],"resources":{"requests":{"storage":"1Gi"}}}`,
			`"spec":{"accessModes":["ReadWriteOnce"],"resources":{"requests":{"storage":"1Gi"}},"dataSource":{"kind":"PersistentVolumeClaim","name":"x"}}`,
		},
		patches: map[string][]string{"": {`{"metadata":{"finalizers":null}}`}},
	},
	{
		root: "/api/v1", plural: "secrets", isNamespaced: true,
		bodies:  []string{`"stringData":{"word":"first"}`},
		patches: map[string][]string{"": {`{"stringData":{"word":"second"}}`, `{"stringData":{"word":"third"}}`}},
	},
	{
		root: "/apis/example.com/v1", plural: "dials", isNamespaced: true, head: `"apiVersion":"example.com/v1","kind":"Dial",`,
		bodies:  []string{`"status":{}`, `"spec":{"replicas":1}`},
		patches: map[string][]string{"/scale": {`{"spec":{"replicas":2}}`, `{"spec":{"replicas":3}}`}, "": {`{"spec":null}`}},
	},
}

const churnedSetUp = `---
{apiVersion: v1, kind: List, items: [
 {apiVersion: v1, kind: ServiceAccount, metadata: {name: default, namespace: default}},
 {apiVersion: v1, kind: ServiceAccount, metadata: {name: default, namespace: kube-public}},
 {apiVersion: v1, kind: LimitRange, metadata: {name: l, namespace: default}, spec: {limits: [{type: Container, defaultRequest: {cpu: 100m}}]}},
 {apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: dials.example.com},
  spec: {group: example.com, scope: Namespaced, names: {plural: dials, kind: Dial}, versions: [{name: v1, served: true, storage: true,
   subresources: {scale: {specReplicasPath: .spec.replicas, statusReplicasPath: .status.replicas}},
   schema: {openAPIV3Schema: {type: object, properties: {
    spec: {type: object, properties: {replicas: {type: integer}, mode: {type: string, default: safe}}},
    status: {type: object, properties: {replicas: {type: integer}}}}}}}]}}]}`

// path is that of the kind's objects in a namespace, or in all if that is empty.
func (k churned) path(namespace string) string {
	if k.isNamespaced && namespace != "" {
		return k.root + "/namespaces/" + namespace + "/" + k.plural
	}
	return k.root + "/" + k.plural
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// There are so few names that writes collide all the time.
func churnedName(random *rand.Rand) string { return fmt.Sprint("o", random.IntN(12)) }

// churn writes objects of one kind until ctx ends, and raises acknowledged to the revision of each write.
// Many writes are refused, such as the patch of an absent object.
func (z *zoo) churn(ctx context.Context, k churned, random *rand.Rand, acknowledged *atomic.Int64) {
	store := harness.EtcdClient(z.t, z.Store, z.Store.Endpoints()...)
	for ctx.Err() == nil {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(30*time.Millisecond)))
		namespace, name, side := oneOf(random, churnedNamespaces...), churnedName(random), oneOf(random, "left", "right")
		one, labels := z.URL()+k.path(namespace)+"/"+name, fmt.Sprintf(`"labels":{"side":%q}`, side)
		patch := func(subresource, body string) string {
			_, answer := fetch(z.t, z.client, "PATCH", one+subresource, body, "Content-Type", "application/merge-patch+json")
			return answer
		}
		var answer string
		switch choice := random.IntN(20); {
		case choice < 6:
			body := fmt.Sprintf(`{%s"metadata":{"name":%q,%s},%s}`, k.head, name, labels, oneOf(random, k.bodies...))
			_, answer = fetch(z.t, z.client, "POST", z.URL()+k.path(namespace), body, "Content-Type", "application/json")
		case choice < 9:
			_, answer = fetch(z.t, z.client, "DELETE", one+"?gracePeriodSeconds=0", "")
		case choice < 13:
			answer = patch("", `{"metadata":{`+labels+`}}`)
		case choice == 13 && k.plural == "dials":
			// A key from an old backup, with a field to prune and one to default.
			old := fmt.Sprintf(`{%s"metadata":{"name":%q,"namespace":%q,"uid":"old","generation":1,%s},"spec":{"password":"pruned"}}`, k.head, name, namespace, labels)
			put, err := store.Put(z.t.Context(), "/registry/example.com/dials/"+namespace+"/"+name, old)
			require.NoError(z.t, err)
			raise(acknowledged, put.Header.Revision)
		default:
			for _, subresource := range []string{"", "/status", "/scale"} {
				if bodies := k.patches[subresource]; bodies != nil && random.IntN(3) > 0 {
					answer = patch(subresource, oneOf(random, bodies...))
				}
			}
		}
		for _, written := range decodeAll(answer) {
			raise(acknowledged, revisionOf(written))
		}
	}
}

// revisionOf is zero for an object with no resourceVersion.
func revisionOf(value object) int64 {
	text, _ := at(value, "metadata")["resourceVersion"].(string)
	revision, _ := strconv.ParseInt(text, 10, 64)
	return revision
}

func raise(highest *atomic.Int64, revision int64) {
	for seen := highest.Load(); seen < revision && !highest.CompareAndSwap(seen, revision); seen = highest.Load() {
	}
}

// awaitKind returns once kube-apiserver has started its watch cache of the kind.
func (z *zoo) awaitKind(k churned) {
	harness.Eventually(z.t, func() error {
		if code, body := fetch(z.t, z.client, "GET", z.URL()+k.path("")+"?resourceVersion=0", ""); code != http.StatusOK {
			return fmt.Errorf("%s: %s", k.plural, body)
		}
		return nil
	})
}
