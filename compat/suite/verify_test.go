package suite

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// forgedBody changes one text into another of the same length. Short objects arrive in one piece.
type forgedBody struct{ io.ReadCloser }

func (b forgedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("genuine"), []byte("forgery")))
	return count, err
}

// startFaultyCache returns the URL of a proxy that passes the cache's requests and answers through fault.
func (z *zoo) startFaultyCache(fault func(*http.Request) (forges bool)) string {
	proxy := httputil.NewSingleHostReverseProxy(sure(url.Parse(z.cache)))
	config := z.AdminConfig(z.cache)
	config.DisableCompression = true
	proxy.Transport, proxy.ErrorLog, proxy.FlushInterval = sure(rest.TransportFor(config)), log.New(io.Discard, "", 0), -1
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		own := *proxy
		if fault(request) {
			own.ModifyResponse = func(response *http.Response) error {
				response.Body = forgedBody{response.Body}
				return nil
			}
		}
		own.ServeHTTP(w, request)
	}))
	pair := z.Authority.Server("faulty", "127.0.0.1")
	server.EnableHTTP2, server.TLS = true, &tls.Config{Certificates: []tls.Certificate{sure(tls.X509KeyPair(pair.Cert, pair.Key))}}
	server.StartTLS()
	z.t.Cleanup(server.Close)
	return server.URL
}

func TestVerifyPassesEqualCachesAndNamesAPlantedDifference(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1))
	z.populate()
	caches := z.StartCaches(2)
	z.cache = caches[0].HTTP
	create := func(namespace, name string) {
		code, body := fetch(t, z.client, "POST", z.URL()+"/api/v1/namespaces/"+namespace+"/configmaps",
			fmt.Sprintf(`{"metadata":{"name":%q,"labels":{"name":%[1]q}},"data":{"is":"genuine"}}`, name), "Content-Type", acceptJSON)
		require.Equal(t, http.StatusCreated, code, body)
	}
	// They fill more than a page.
	for nth := range 600 {
		create("default", fmt.Sprint("map-", nth))
	}
	verify := func(urls string, flags ...string) []string {
		return slices.Concat([]string{harness.TidemarkProgram(), "verify", "--kubeconfig", harness.Kubeconfig(t, z.URL(), z.Admin), "--cache-urls", urls}, flags)
	}
	failureOf := func(urls string, flags ...string) string {
		output, err := harness.Run(t, "", verify(urls, append(flags, "--resources", "configmaps", "--watch", "0s")...)...)
		require.Error(t, err, output)
		return output + err.Error()
	}

	output := harness.MustRun(t, "", verify(z.cache+","+caches[1].HTTP, "--watch", "1s")...)
	for _, line := range []string{"equal       list of pods v1 in protobuf", "equal       list of plains.example.com v1 in JSON", "forwarded   events v1 in JSON", "No difference in"} {
		assert.Contains(t, output, line)
	}

	forging := z.startFaultyCache(func(*http.Request) bool { return true })
	output = failureOf(z.cache + "," + forging)
	assert.Regexp(t, `DIFFERENT +list of configmaps v1 in JSON at `+forging+`: default/map-\d+ \(revision \d+\) differs at \.data\.is\n`, output)
	assert.Regexp(t, `DIFFERENT +list of configmaps v1 in protobuf at `+forging+`: default/map-\d+ \(revision \d+\) differs in its bytes`, output)
	assert.NotContains(t, output, "genuine")

	leaveOut := func(name string, isConcerned func(url.Values) bool) string {
		return z.startFaultyCache(func(request *http.Request) bool {
			if isConcerned(request.URL.Query()) {
				request.URL.RawQuery += "&labelSelector=name!%3D" + name
			}
			return false
		})
	}
	assert.Contains(t, failureOf(leaveOut("map-99", func(query url.Values) bool { return query.Has("limit") })), "kube-apiserver gave default/map-99 ")
	assert.Contains(t, failureOf(z.URL()), "serves none of these resources from memory")
	assert.Contains(t, failureOf(z.cache, "--apiserver", caches[1].HTTP), "is a cache: name a kube-apiserver")
	assert.Contains(t, failureOf(z.cache, "--resources", "pod"), `--resources names "pod"`)

	// The proxy sees both encodings' watches open, and from then on no write can escape them.
	opened := make(chan bool, 100)
	lossy := leaveOut("lost", func(query url.Values) bool {
		if query.Has("watch") {
			opened <- true
		}
		return query.Has("watch")
	})
	metrics := harness.FreeAddresses(t, 1)[0]
	running := harness.Background(t, "verify", verify(z.cache+","+lossy, "--resources", "configmaps", "--repeat", "--metrics-listen", metrics)...)
	harness.Eventually(t, func() error {
		if len(opened) < 2 {
			return fmt.Errorf("the watches are not open: %s", running.Log())
		}
		return nil
	})
	for _, name := range []string{"first", "lost", "last"} {
		create("zoo", name)
	}
	running.AwaitOutput("watch of configmaps v1 in JSON at " + lossy + ": kube-apiserver gave zoo/lost ")
	harness.Eventually(t, func() error {
		if _, page := fetch(t, http.DefaultClient, "GET", "http://"+metrics+"/metrics", ""); !strings.Contains(page, "tidemark_verify_differences_total 2") {
			return fmt.Errorf("the differences are not counted: %s", page)
		}
		return nil
	})
}
