package suite

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// startSwitch returns an address that passes each new connection on to the URL that `target` has at that time.
func startSwitch(t *testing.T, target *atomic.Value) string {
	return startRouter(t, func([]byte) string { return target.Load().(string) })
}

// startRouter is the same for the URL that `choose` makes of the connection's first record of TLS.
func startRouter(t *testing.T, choose func(hello []byte) string) string {
	listener := sure(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		var hello bytes.Buffer
		if _, err := io.CopyN(&hello, client, 5); err != nil {
			return
		}
		_, _ = io.CopyN(&hello, client, int64(binary.BigEndian.Uint16(hello.Bytes()[3:])))
		if server, err := net.Dial("tcp", strings.TrimPrefix(choose(hello.Bytes()), "https://")); err == nil {
			go func() {
				defer server.Close()
				_, _ = io.Copy(server, io.MultiReader(&hello, client))
			}()
			_, _ = io.Copy(client, server)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return "https://" + listener.Addr().String()
}

func TestManagedClusterRefusesABalancerThatEndsTLS(t *testing.T) {
	const path = "/api/v1/pods?resourceVersion=0"
	eachRelease(t, func(t *testing.T, release harness.Release) {
		cluster := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1).Install()
		client := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.NewReader())))
		// It has a certificate from the cluster's own authority.
		endingTLS := httptest.NewUnstartedServer(forwarderTo(cluster))
		endingTLS.EnableHTTP2 = true
		endingTLS.TLS = &tls.Config{Certificates: []tls.Certificate{sure(tls.LoadX509KeyPair(cluster.File("server.crt"), cluster.File("server.key")))}}
		endingTLS.StartTLS()
		t.Cleanup(endingTLS.Close)
		var target atomic.Value
		target.Store(endingTLS.URL)
		cache := cluster.StartCaches(1)[0]
		cache.Crash()
		token := cluster.Kubectl("create token -n tidemark tidemark")
		cache.Argv[slices.Index(cache.Argv, "--kubeconfig")+1] = harness.TokenKubeconfig(t, startSwitch(t, &target), cluster.File("ca.crt"), token)
		cache.Launch()
		t.Cleanup(cache.Crash)
		requireRefusal := func() {
			require.Eventually(t, func() bool {
				response, err := client.Get(cache.HTTP + "/readyz")
				if err != nil {
					return false
				}
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				return response.StatusCode != http.StatusOK && strings.Contains(string(body), "TLS does not end at kube-apiserver")
			}, harness.Patience, 50*time.Millisecond)
			assert.NotEqual(t, http.StatusOK, statusOf(client, cache.HTTP+path))
		}
		requireRefusal()

		target.Store(cluster.URL())
		managedReader{t, client, cache.Await().HTTP}.fromMemory(path)

		// The connections that were made before stay open.
		target.Store(endingTLS.URL)
		requireRefusal()
	})
}

// The second kube-apiserver stands for a balancer whose handshakes are just like the first one's.
func TestManagedClusterRefusesOtherSettingsOfHTTP2UnderTheClustersName(t *testing.T) {
	t.Parallel()
	cluster := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2).Install()
	first, second := cluster.APIServers[0], cluster.APIServers[1]
	second.Crash()
	second.Argv = append(second.Argv, "--http2-max-streams-per-connection=250")
	second.Launch().Await()
	router := startRouter(t, func(hello []byte) string {
		if bytes.Contains(hello, []byte("apiserver-loopback-client")) {
			return first.HTTP
		}
		return second.HTTP
	})
	cache, token := cluster.StartCaches(1)[0], cluster.Kubectl("create token -n tidemark tidemark")
	cache.Crash()
	cache.Argv[slices.Index(cache.Argv, "--kubeconfig")+1] = harness.TokenKubeconfig(t, router, cluster.File("ca.crt"), token)
	cache.Launch()
	t.Cleanup(cache.Crash)
	cache.AwaitOutput("TLS does not end at kube-apiserver")
}
