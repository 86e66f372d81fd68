package suite

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/harness"
)

// startWithGadgets defines a custom kind with these versions, and puts a cache in front of it.
func startWithGadgets(t *testing.T, versions string) (*zoo, *harness.Server) {
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1))
	kubectl := kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))
	kubectl(`{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"gadgets.example.com"},
		"spec":{"group":"example.com","scope":"Namespaced","names":{"plural":"gadgets","kind":"Gadget"},"versions":[`+versions+`]}}`, "create -f -")
	kubectl("", "wait --for condition=Established crd --all --timeout 80s")
	return z, z.StartCaches(1)[0]
}

func gadgets(version, namespace string) string {
	return fmt.Sprintf("/apis/example.com/%s/namespaces/%s/gadgets", version, namespace)
}

func (z *zoo) createGadget(version, name, spec string) {
	gadget := fmt.Sprintf(`{"apiVersion":"example.com/%s","kind":"Gadget","metadata":{"name":%q,"labels":{"a":"b"}},"spec":%s}`, version, name, spec)
	code, body := fetch(z.t, z.client, "POST", z.URL()+gadgets(version, "default"), gadget, "Content-Type", "application/json")
	require.Equal(z.t, http.StatusCreated, code, body)
}

func (z *zoo) open(url string) *http.Response {
	ctx, cancel := context.WithTimeout(z.t.Context(), harness.Patience)
	z.t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, "GET", url, nil)
	require.NoError(z.t, err)
	response, err := z.client.Do(request)
	require.NoError(z.t, err)
	z.t.Cleanup(func() { response.Body.Close() })
	return response
}

func TestGatewayServesAKindWhoseSelectableFieldNeedsEscapingInAURL(t *testing.T) {
	t.Parallel()
	z, cache := startWithGadgets(t, `{"name":"v1","served":true,"storage":true,"selectableFields":[{"jsonPath":".spec.a->b%"}],
		"schema":{"openAPIV3Schema":{"type":"object","properties":{"spec":{"type":"object","properties":{"a->b%":{"type":"string"}}}}}}}`)
	z.createGadget("v1", "g", `{"a->b%":"c"}`)
	awaitFromMemory(t, z.client, cache, []string{"example.com/v1/gadgets"})
	selected, _ := z.answerOf(cache.HTTP + gadgets("v1", "default") + "?fieldSelector=spec.a-%3Eb%25%3Dc")
	assert.Len(t, selected["items"], 1)
}

// kube-apiserver takes objects that are nested ten times as deep as a cache on its own reads.
func TestGatewayServesADeeplyNestedObjectAndItsKindFromMemory(t *testing.T) {
	t.Parallel()
	z, cache := startWithGadgets(t, `{"name":"v1","served":true,"storage":true,
		"schema":{"openAPIV3Schema":{"type":"object","x-kubernetes-preserve-unknown-fields":true}}}`)
	awaitFromMemory(t, z.client, cache, []string{"example.com/v1/gadgets"})
	selected := cache.HTTP + gadgets("v1", "default") + "?labelSelector=a%3Db"
	elsewhere := cache.HTTP + gadgets("v1", "kube-public")
	watch := z.open(selected + "&watch=1")

	z.createGadget("v1", "confidential", strings.Repeat("[", 1500)+strings.Repeat("]", 1500))
	_, list := fetch(t, z.client, "GET", selected, "")
	assert.True(t, strings.Contains(list, `"name":"confidential"`), "the list leaves it out: %.300s", list)
	assert.NotEmpty(t, z.open(selected).Header.Get(fromMemoryHeader))
	assert.Empty(t, z.open(elsewhere).Header.Values("Warning"))

	var event struct{ Type string }
	assert.NoError(t, json.NewDecoder(watch.Body).Decode(&event), "the watch passes over it")
	assert.Equal(t, "ADDED", event.Type)
}

// A write gets the defaults of its own version, and a read those of the stored one.
func TestGatewayServesTheDefaultThatAWriteInAnotherVersionMissed(t *testing.T) {
	t.Parallel()
	version := func(name string, isStored bool, size string) string {
		return fmt.Sprintf(`{"name":%q,"served":true,"storage":%t,"schema":{"openAPIV3Schema":{"type":"object",
			"properties":{"spec":{"type":"object","properties":{"size":{"type":"integer"%s}}}}}}}`, name, isStored, size)
	}
	z, cache := startWithGadgets(t, version("v1", false, "")+","+version("v2", true, `,"default":7`))
	// The cache holds this until the kind has its way, and kube-apiserver refuses it until it has loaded the kind.
	harness.Eventually(t, func() error {
		if code, body := fetch(t, z.client, "GET", cache.HTTP+gadgets("v2", "default"), ""); code != http.StatusOK {
			return fmt.Errorf("%d: %s", code, body)
		}
		return nil
	})
	z.createGadget("v1", "old", "{}")
	for _, server := range []string{cache.HTTP, z.URL()} {
		_, gadget := fetch(t, z.client, "GET", server+gadgets("v2", "default")+"/old", "")
		assert.Contains(t, gadget, `"size":7`, server)
	}
}

// kube-apiserver's watch cache stops at such a value, but it still lists the other namespaces from etcd.
func TestGatewayListsTheOtherNamespacesBesideASecretThatCannotBeDecrypted(t *testing.T) {
	z, cache := startShown(t)
	secrets := inDefault + "secrets"
	z.write("POST", secrets, `{"metadata":{"name":"good"}}`)
	z.expectFromMemory(secrets)
	etcd, bad := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...), "/registry/secrets/other/bad"
	_, err := etcd.Put(t.Context(), bad, "k8s:enc:aescbc:v1:lost:0123456789abcdef0123456789abcdef")
	require.NoError(t, err)
	for range 2 {
		for _, path := range []string{secrets + "?limit=500", secrets + "/good"} {
			theirs, _ := z.answerOf(z.URL() + path)
			ours, _ := z.answerOf(z.cache + path)
			assert.Equal(t, theirs, ours, path)
		}
		cache.Crash()
		cache.Launch().Await()
	}
	_, err = etcd.Delete(t.Context(), bad)
	require.NoError(t, err)
	awaitFromMemory(t, z.client, cache, []string{"v1/namespaces/default/secrets"})
}

func TestGatewayServesRolesFromMemoryBesideOneWhoseNameIsNotUTF8(t *testing.T) {
	z, cache := startShown(t)
	roles := "/apis/rbac.authorization.k8s.io/v1/namespaces/kube-system/roles"
	z.expectFromMemory(roles)
	resume := z.cache + "/apis/rbac.authorization.k8s.io/v1/roles?watch=1&resourceVersion=" + z.revision()
	config := z.AdminConfig(z.URL())
	config.ContentType = acceptProtobuf
	odd := &rbacv1.Role{ObjectMeta: metav1.ObjectMeta{Name: "caf\xe9"}}
	_, err := kubernetes.NewForConfigOrDie(config).RbacV1().Roles("default").Create(t.Context(), odd, metav1.CreateOptions{})
	require.NoError(t, err)
	// The name comes in the cache's own watch, and after the restart in its list.
	for range 2 {
		z.expectFromMemory(roles)
		config.Host = z.cache
		listed, err := kubernetes.NewForConfigOrDie(config).RbacV1().Roles("default").List(t.Context(), metav1.ListOptions{})
		require.NoError(t, err)
		assert.Equal(t, odd.Name, listed.Items[0].Name)
		cache.Crash()
		cache.Launch().Await()
	}
	_, err = io.ReadFull(openStream(t, z.client, resume, "Accept", acceptProtobuf), make([]byte, 4))
	require.NoError(t, err)
	z.expectFromMemory(roles)
}

// kube-apiserver makes one of its annotations from a field, and only when it sends the whole object.
func TestGatewayGivesKubeAPIServersMetadataOfADaemonSetAndADeployment(t *testing.T) {
	z, _ := startShown(t)
	for plural, annotations := range map[string]string{"daemonsets": `{}`, "deployments": `{"deprecated.deployment.rollback.to":"1"}`} {
		path := "/apis/apps/v1/namespaces/default/" + plural
		z.write("POST", path, `{"metadata":{"name":"d","annotations":`+annotations+`},"spec":{"selector":{"matchLabels":{"a":"b"}},
			"template":{"metadata":{"labels":{"a":"b"}},"spec":{"containers":[{"name":"c","image":"i"}]}}}}`)
		z.expectFromMemory(path)
		metadata := func(server string) object {
			_, body := fetch(t, z.client, "GET", server+path+"/d", "", "Accept", "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1")
			return decodeAll(body)[0]
		}
		assert.Equal(t, metadata(z.URL()), metadata(z.cache))
	}
}
