package suite

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

// startHoldingRelay returns an address that leads to server. While isHeld, no answer with the marker gets through.
func startHoldingRelay(t *testing.T, server, marker string, isHeld *atomic.Bool) string {
	return startRelay(t, server, func(answer []byte) {
		for bytes.Contains(answer, []byte(marker)) && isHeld.Load() && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestGatewayServesResumesBeforeItHasCopiedEtcdAndByCurrentRights(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Newest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1, "--disable-admission-plugins=ServiceAccount"))
	const marker = "only-the-copy-reads-this"
	var isHeld atomic.Bool
	z.Store.Stores[0].Endpoint = "http://" + startHoldingRelay(t, etcd.Address(), marker, &isHeld)
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	kubectl := kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))
	// A restarted cache also reads the keys that its witness names, and this one is too long for that.
	store := harness.PlainEtcdClient(t, "http://"+etcd.Address())
	sure(store.Put(t.Context(), "/registry/old/"+strings.Repeat("k", 600), marker+marker))
	kubectl("", "create clusterrolebinding reader --clusterrole cluster-admin --user reader")
	widgets := z.defineWidgets("")
	z.awaitOK(z.cache + inDefault + "pods")
	// The older events that the cache fetches would otherwise hold the marker too.
	_, err := store.Compact(t.Context(), sure(strconv.ParseInt(z.revision(), 10, 64)))
	require.NoError(t, err)
	kubectl("", "create configmap last")
	since := "?watch=1&resourceVersion=" + z.revision()

	cache.Stop(syscall.SIGKILL)
	z.write("POST", inDefault+"pods", `{"metadata":{"name":"missed"},"spec":{"nodeName":"one","imagePullSecrets":[{"name":"missed"}],"containers":[{"name":"c","image":"i"}]}}`)
	z.write("POST", inDefault+"secrets", `{"metadata":{"name":"missed"}}`)
	z.write("POST", widgets, widget("missed"))
	isHeld.Store(true)
	cache.Launch().AwaitOK(z.client, "/livez")
	node := sure(rest.HTTPClientFor(z.Config(z.cache, kubelet.Certificate(z.Authority, "one"))))
	reader := sure(rest.HTTPClientFor(z.Config(z.cache, z.Authority.Client("reader"))))
	open := func(client *http.Client, path string) *http.Response {
		return sure(client.Do(sure(http.NewRequestWithContext(harness.Context(t), "GET", z.cache+path, nil))))
	}
	expectMissed := func(response *http.Response) *json.Decoder {
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NotEmpty(t, response.Header.Get(fromMemoryHeader))
		events := json.NewDecoder(response.Body)
		event := z.nextEvent(events)
		require.Equal(t, []any{"ADDED", "missed"}, []any{event.Type, at(event.Object, "metadata")["name"]})
		return events
	}
	pods := expectMissed(open(node, "/api/v1/pods"+since+"&fieldSelector=spec.nodeName=one"))
	kubectl("", "label pod missed live=yes")
	assert.Equal(t, "MODIFIED", z.nextEvent(pods).Type)
	secret := make(chan *http.Response, 1)
	go func() { secret <- open(node, inDefault+"secrets"+since+"&fieldSelector=metadata.name=missed") }()
	expectMissed(open(reader, widgets+since))
	expectMissed(open(reader, inDefault+"secrets"+since))
	kubectl("", "delete clusterrolebinding reader")
	require.Eventually(t, func() bool {
		code, _ := fetch(t, reader, "GET", z.URL()+inDefault+"secrets", "")
		return code == http.StatusForbidden
	}, harness.Patience, 10*time.Millisecond)
	assert.Equal(t, http.StatusForbidden, open(reader, inDefault+"secrets"+since).StatusCode)
	_, metrics := fetch(t, z.client, "GET", z.cache+"/metrics", "")
	require.Contains(t, metrics, "tidemark_cache_refills_total 0\n")

	// A node's right to a secret rests on a pod, and lists are checked against the copy.
	assert.Empty(t, secret)
	isHeld.Store(false)
	expectMissed(<-secret)
	z.expectFromMemory(inDefault+"pods", inDefault+"secrets", widgets)
}
