package suite

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// cutOffProxy stands for a balancer over several kube-apiservers, of which the one with the long watches loses etcd.
type cutOffProxy struct {
	isCutOff            atomic.Bool
	haveOthersRestarted atomic.Bool
	// Whether a CRD is changing or has changed, and whether a bookmark past that has been sent.
	isRedefining, isRedefined, hasSentLaterBookmark atomic.Bool
}

// silencedBody brings nothing more once its server is cut off, not even its end.
type silencedBody struct {
	io.ReadCloser
	proxy *cutOffProxy
	ctx   context.Context
}

func (b silencedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.proxy.isCutOff.Load() {
		<-b.ctx.Done()
		return 0, b.ctx.Err()
	}
	return count, err
}

func forwarderTo(cluster *harness.Managed) *httputil.ReverseProxy {
	forwarder := httputil.NewSingleHostReverseProxy(sure(url.Parse(cluster.URL())))
	forwarder.Transport, forwarder.ErrorLog = sure(rest.TransportFor(cluster.TokenConfig("", ""))), log.New(io.Discard, "", 0)
	return forwarder
}

func (p *cutOffProxy) startCache(t *testing.T, cluster *harness.Managed, reader *http.Client) *harness.Server {
	forwarder := forwarderTo(cluster)
	forwarder.ModifyResponse = func(response *http.Response) error {
		if query := response.Request.URL.Query(); query.Has("watch") && query.Get("timeoutSeconds") != "3" {
			response.Body = silencedBody{response.Body, p, response.Request.Context()}
		}
		return nil
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("watch") && p.haveOthersRestarted.Load() {
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, `{"type":"ERROR","object":{"kind":"Status","apiVersion":"v1","metadata":{},"status":"Failure","message":"too old resource version","reason":"Expired","code":410}}`+"\n")
			return
		}
		// A short watch that is open across a CRD's change gets such a bookmark, but only by chance.
		if request.URL.Query().Get("timeoutSeconds") == "3" && p.isCutOff.Load() {
			isLater := p.isRedefined.Load()
			// The cache goes on asking after the test's context has ended.
			list, err := reader.Get(cluster.URL() + "/api/v1/namespaces")
			require.NoError(t, err)
			defer list.Body.Close()
			body, err := io.ReadAll(list.Body)
			require.NoError(t, err)
			_, revision := partsOfList(t, string(body))
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, `{"type":"BOOKMARK","object":{"kind":"Xnut","apiVersion":"example.com/v1","metadata":{"resourceVersion":"`+revision+`"}}}`+"\n")
			if http.NewResponseController(w).Flush() == nil && isLater {
				p.hasSentLaterBookmark.Store(true)
			}
			return
		}
		// Neither a survey nor a comparison may find the change, or the bookmark would have no chance to mislead.
		if p.isRedefining.Load() && (strings.HasSuffix(request.URL.RequestURI(), "/customresourcedefinitions") || isExactList(request)) {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		forwarder.ServeHTTP(w, request)
	}))
	return startCacheBehind(t, cluster, server)
}

// startCacheBehind starts the server, and a cache that takes it for kube-apiserver on our word.
func startCacheBehind(t *testing.T, cluster *harness.Managed, server *httptest.Server) *harness.Server {
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	authority := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	cache := cluster.For(t).StartCaches(1)[0]
	cache.Crash()
	cache.Argv[slices.Index(cache.Argv, "--kubeconfig")+1] = harness.TokenKubeconfig(t, server.URL, authority, cluster.Kubectl("create token -n tidemark tidemark"))
	cache.Argv = append(cache.Argv, "--balancer-passes-tcp")
	cache.Launch().Await()
	t.Cleanup(func() { cache.Crash() })
	return cache
}

func TestManagedClusterNoticesWhatItsCutOffWatchesMiss(t *testing.T) {
	const definition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"NAMEs.example.com"},
		"spec":{"group":"example.com","scope":"Cluster","names":{"plural":"NAMEs","kind":"XNAME"},"versions":[{"name":"v1","served":true,"storage":true,
		"schema":{"openAPIV3Schema":{"type":"object","properties":{"size":{"type":"string"}}}}}]}}`
	eachRelease(t, func(t *testing.T, release harness.Release) {
		cluster := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1).Install()
		client := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.NewReader())))
		kubectl := kubectlFor(t, harness.Kubeconfig(t, cluster.URL(), cluster.Admin))
		cluster.Kubectl("create clusterrole more --verb=list,watch --resource=*.example.com")
		cluster.Kubectl("create clusterrolebinding more --clusterrole=more --serviceaccount=tidemark:tidemark")
		for _, name := range []string{"nut", "bolt"} {
			kubectl(strings.ReplaceAll(definition, "NAME", name), "apply -f -")
			harness.Eventually(t, func() error {
				if code, _ := fetch(t, client, "GET", cluster.URL()+"/apis/example.com/v1/"+name+"s", ""); code != http.StatusOK {
					return os.ErrNotExist
				}
				return nil
			})
		}
		create := func(name string) {
			kubectl(`{"apiVersion":"example.com/v1","kind":"X`+name+`","metadata":{"name":"a"}}`, "create --raw /apis/example.com/v1/"+name+"s -f -")
		}

		t.Run("a changed CRD", func(t *testing.T) {
			const path = "/apis/example.com/v1/nuts"
			create("nut")
			// After this write of another kind, the first list needs no second look.
			cluster.Kubectl("create namespace later")
			var proxy cutOffProxy
			reader := managedReader{t, client, proxy.startCache(t, cluster, client).HTTP}
			reader.fromMemory(path)
			proxy.isCutOff.Store(true)
			proxy.isRedefining.Store(true)
			kubectl(strings.NewReplacer("NAME", "nut", `"string"`, `"string","default":"large"`).Replace(definition), "apply -f -")
			harness.Eventually(t, func() error {
				if _, body := fetch(t, client, "GET", cluster.URL()+path, ""); !strings.Contains(body, `"large"`) {
					return os.ErrNotExist
				}
				return nil
			})
			proxy.isRedefined.Store(true)
			// The last of these reads begins after the bookmark was sent.
			harness.Eventually(t, func() error {
				wasSent := proxy.hasSentLaterBookmark.Load()
				body, _ := reader.get(path)
				require.Contains(t, body, `"large"`)
				if !wasSent {
					return errors.New("the cache has got no bookmark past the CRD's change")
				}
				return nil
			})
		})

		t.Run("a change that the others have forgotten", func(t *testing.T) {
			const path = "/apis/example.com/v1/bolts"
			var proxy cutOffProxy
			reader := managedReader{t, client, proxy.startCache(t, cluster, client).HTTP}
			_, revision := reader.fromMemory(path)
			next := reader.watch(path+"?", revision)
			proxy.haveOthersRestarted.Store(true)
			proxy.isCutOff.Store(true)
			create("bolt")
			assert.Contains(t, next(), `"code":410`)
		})
	})
}
