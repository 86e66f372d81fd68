package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

func inShard(selector string) string { return "?shardSelector=" + url.QueryEscape(selector) }

// onlyFromMemory fails the test if the cache passes a read on, since the comparison would then show nothing.
type onlyFromMemory struct {
	*zoo
	next http.RoundTripper
}

func (o onlyFromMemory) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := o.next.RoundTrip(request)
	if err == nil && strings.HasPrefix(request.URL.String(), o.cache) {
		assert.NotEmpty(o.t, response.Header.Get(fromMemoryHeader), "%s is passed on", request.URL)
	}
	return response, err
}

func TestGatewayAppliesAShardSelectorWhereKubeAPIServerDoes(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"with etcd", "with only the API"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			const gate = "--feature-gates=ShardedListAndWatch=true"
			z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, gate))
			var cache *harness.Server
			if mode == "with etcd" {
				cache = z.StartCaches(1)[0]
			} else {
				cluster := z.Install()
				token := cluster.NewReader()
				cluster.Kubectl("create clusterrolebinding writer --clusterrole=cluster-admin --serviceaccount=default:reader")
				cluster.Kubectl("create clusterrolebinding all-kinds --clusterrole=reader --serviceaccount=tidemark:tidemark")
				z.client, cache = sure(rest.HTTPClientFor(cluster.TokenConfig("", token))), cluster.StartCaches(1)[0]
			}
			z.cache = cache.HTTP
			widgets, lowerHalf := z.defineWidgets(""), inShard(shardSelectors[0])
			z.awaitOK(z.URL() + widgets + "?resourceVersion=0")
			// A custom kind comes first, since its own lists do not show the gate.
			kinds := []string{"shop.example/v1/widgets" + lowerHalf, "v1/configmaps" + lowerHalf, "v1/namespaces" + lowerHalf}
			awaitFromMemory(t, z.client, cache, kinds)
			since := z.revision()
			for i := range 30 {
				if i == 15 {
					// The earlier events then lie before the cache's start.
					cache.Crash()
					awaitFromMemory(t, z.client, cache.Launch().Await(), kinds)
				}
				z.churnNamespace(fmt.Sprint(i, "-team"))
			}
			if mode == "with only the API" {
				// Nothing but a later write proves the last of those changes whole.
				z.write("POST", "/api/v1/namespaces/default/serviceaccounts", `{"metadata":{"name":"later"}}`)
			}

			strict := *z
			strict.client = &http.Client{Transport: onlyFromMemory{z, z.client.Transport}}
			var comparisons sync.WaitGroup
			for _, collection := range []string{"/apis/shop.example/v1/widgets", "/api/v1/configmaps", "/api/v1/namespaces"} {
				for _, selector := range shardSelectors[:4] {
					comparisons.Go(func() { strict.compareShard(collection+inShard(selector), since) })
				}
				comparisons.Go(func() { strict.compareShard(collection+lowerHalf+"&labelSelector=color%3Dred", since) })
			}
			comparisons.Wait()
			z.compareOddShardSelectors()

			server := z.APIServers[0]
			server.Crash()
			server.Argv = slices.DeleteFunc(server.Argv, func(flag string) bool { return flag == gate })
			server.Launch().Await()
			awaitFromMemory(t, z.client, cache, []string{"v1/configmaps"})
			harness.Eventually(t, func() error {
				if code, body := fetch(t, z.client, "GET", z.cache+"/api/v1/configmaps"+lowerHalf, ""); code != http.StatusOK || strings.Contains(body, "shardInfo") {
					return fmt.Errorf("the cache has not noticed that the gate is off: %.200s", body)
				}
				return nil
			})
			since = z.revision()
			z.awaitOK(z.URL() + widgets)
			for i := range 10 {
				z.churnNamespace(fmt.Sprint(i, "-later"))
			}
			z.compareShard("/api/v1/configmaps"+lowerHalf, since)
			z.compareOddShardSelectors()
		})
	}
}

// churnNamespace makes a namespace, in which objects change their labels and come back with other uids.
func (z *zoo) churnNamespace(name string) {
	z.write("POST", "/api/v1/namespaces", fmt.Sprintf(`{"metadata":{"name":%q,"labels":{"color":"red"}}}`, name))
	for path, body := range map[string]string{
		"/api/v1/namespaces/" + name + "/configmaps":            `{"metadata":{"name":"one"}}`,
		"/apis/shop.example/v1/namespaces/" + name + "/widgets": strings.Replace(widget("one"), "default", name, 1),
	} {
		z.write("POST", path, body)
		z.write("DELETE", path+"/one", "")
		z.write("POST", path, body)
		for _, color := range []string{"red", "blue", "red"} {
			z.write("PATCH", path+"/one", fmt.Sprintf(`{"metadata":{"labels":{"color":%q}}}`, color))
		}
	}
}

// compareShard holds a shard's list, its pages, its streamed list and its events against kube-apiserver's.
func (z *zoo) compareShard(shard, since string) {
	var comparisons sync.WaitGroup
	const metadata = ";as=PartialObjectMetadata;g=meta.k8s.io;v=v1"
	for _, accept := range []string{acceptJSON, acceptProtobuf + "," + acceptJSON, acceptProtobuf + metadata, acceptJSON + metadata} {
		comparisons.Go(func() {
			acceptList := strings.Replace(accept, "PartialObjectMetadata", "PartialObjectMetadataList", 1)
			ours := z.read(z.cache+shard, acceptList)
			z.expect(shard, acceptList, z.read(z.URL()+shard+"&resourceVersionMatch=Exact&resourceVersion="+ours.revision(), acceptList), ours)
		})
		for _, query := range []string{"&watch=true&resourceVersion=" + since, "&" + streamingList} {
			target, theirs := shard+"&timeoutSeconds=8"+query, make(chan reply, 1)
			comparisons.Go(func() {
				defer close(theirs)
				theirs <- z.read(z.URL()+target, accept)
			})
			comparisons.Go(func() {
				ours := z.read(z.cache+target, accept)
				z.expect(target, accept, <-theirs, ours)
			})
		}
	}
	assert.Equal(z.t, z.pagesOfShard(z.URL()+shard), z.pagesOfShard(z.cache+shard), shard)
	comparisons.Wait()
}

// pagesOfShard leaves out revisions and tokens, and the empty page with which kube-apiserver may end.
func (z *zoo) pagesOfShard(shard string) (pages []metav1.PartialObjectMetadataList) {
	for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
		var page metav1.PartialObjectMetadataList
		response := z.open(shard + "&limit=7&continue=" + url.QueryEscape(token))
		body := sure(io.ReadAll(response.Body))
		require.Equal(z.t, http.StatusOK, response.StatusCode, "%s: %s", shard, body)
		require.NoError(z.t, json.Unmarshal(body, &page))
		if token, page.Continue, page.ResourceVersion = page.Continue, "", ""; len(page.Items) > 0 {
			pages = append(pages, page)
		}
	}
	return pages
}

// compareOddShardSelectors sends those that kube-apiserver refuses, and those that only its CEL parser reads.
func (z *zoo) compareOddShardSelectors() {
	plain := shardSelectors[0]
	nested := func(depth int) string { return strings.Repeat("(", depth) + plain + strings.Repeat(")", depth) }
	for _, selector := range append([]string{
		"", " ", plain + ") || (" + plain, plain + " ||\u00a0" + plain, plain + " ||\v" + plain, "\u00a0" + plain, plain + " ||\f\n" + plain,
		plain + " && " + plain, plain + " // half", strings.ReplaceAll(plain, "'", "'''"), nested(248), nested(249), nested(2000),
	}, shardSelectors...) {
		for _, target := range []string{"/api/v1/configmaps", "/api/v1/namespaces/default"} {
			c := wireCase{method: "GET", target: target + inShard(selector) + "&resourceVersion=0"}
			theirs, _ := c.ask(z.t, z.client, z.URL())
			ours, _ := c.ask(z.t, z.client, z.cache)
			assert.Equal(z.t, theirs, ours, "%d bytes: %s", len(selector), c)
			if c.target += "&watch=true&timeoutSeconds=8"; theirs.Status != http.StatusOK {
				assert.Equal(z.t, z.read(z.URL()+c.target, acceptJSON), z.read(z.cache+c.target, acceptJSON), c)
			}
		}
	}
}
