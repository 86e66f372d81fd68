package suite

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/cri-streaming/pkg/streaming/portforward"
	"k8s.io/cri-streaming/pkg/streaming/remotecommand"

	"tidemark/compat/internal/harness"
)

// echo is a container whose every command and port sends back what it gets.
type echo struct{}

func (echo) ExecInContainer(_ context.Context, _, _, _ string, _ []string, in io.Reader, out, _ io.WriteCloser, _ bool, _ <-chan remotecommand.TerminalSize, _ time.Duration) error {
	_, err := io.Copy(out, in)
	return err
}

func (echo) PortForward(_ context.Context, _, _ string, _ int32, stream io.ReadWriteCloser) error {
	_, err := io.Copy(stream, stream)
	return err
}

// startEchoKubelet serves the part of a kubelet's API that kube-apiserver calls for streams, and returns its port.
func startEchoKubelet(t *testing.T) int {
	routes := http.NewServeMux()
	routes.HandleFunc("/exec/", func(w http.ResponseWriter, r *http.Request) {
		options, err := remotecommand.NewOptions(r)
		if assert.NoError(t, err) {
			remotecommand.ServeExec(w, r, echo{}, "", "", "", nil, options, harness.Patience, harness.Patience, remotecommand.SupportedStreamingProtocols)
		}
	})
	routes.HandleFunc("/portForward/", func(w http.ResponseWriter, r *http.Request) {
		portforward.ServePortForward(w, r, echo{}, "", "", &portforward.V4Options{}, harness.Patience, harness.Patience, portforward.SupportedProtocols)
	})
	// The log never ends, so its first line arrives only if nothing on the way buffers it.
	routes.HandleFunc("/containerLogs/", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, "the first line")
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	})
	server := httptest.NewTLSServer(routes)
	t.Cleanup(server.Close)
	return server.Listener.Addr().(*net.TCPAddr).Port
}

func TestGatewayCarriesKubectlsStreams(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		plane := release.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1)
		url := plane.StartCaches(1)[0].HTTP
		withCertificate := harness.Kubeconfig(t, url, plane.Admin)
		kubectl := kubectlFor(t, withCertificate)
		kubectl(fmt.Sprintf(`{"apiVersion":"v1","kind":"Node","metadata":{"name":"here"},"status":{"addresses":[{"type":"InternalIP","address":"127.0.0.1"}],`+
			`"daemonEndpoints":{"kubeletEndpoint":{"Port":%d}}}}`, startEchoKubelet(t)), "create -f -")
		kubectl("", "create serviceaccount default")
		kubectl("", "create clusterrolebinding robot --clusterrole cluster-admin --serviceaccount default:default")
		kubectl(toJSON(t, newPod("default/echo", "here", "one")), "create -f -")
		kubectl("", `patch pod echo --subresource status -p {"status":{"phase":"Running"}}`)
		withToken := harness.TokenKubeconfig(t, url, plane.Admin.CA, kubectl("", "create token default"))

		for _, kubeconfig := range []string{withCertificate, withToken} {
			harness.Background(t, "logs", harness.Kubectl(t, kubeconfig, "logs", "-f", "echo")...).AwaitOutput("the first line\n")
			// kubectl upgrades to WebSocket by default, and otherwise to SPDY.
			for _, webSockets := range []string{"true", "false"} {
				environment := []string{"env", "KUBECTL_REMOTE_COMMAND_WEBSOCKETS=" + webSockets, "KUBECTL_PORT_FORWARD_WEBSOCKETS=" + webSockets}
				command := func(args ...string) []string {
					return slices.Concat(environment, harness.Kubectl(t, kubeconfig, args...))
				}
				input := strings.Repeat("a megabyte, in all\n", 55000)
				assert.True(t, input == harness.MustRun(t, input, command("exec", "-i", "echo", "--", "cat")...), "exec changed its input")
				expectEchoFromForwardedPort(t, harness.Background(t, "port-forward", command("port-forward", "--address", "127.0.0.1", "echo", ":80")...))
			}
		}
	})
}

func expectEchoFromForwardedPort(t *testing.T, forwarder *harness.Server) {
	forwarder.AwaitOutput(" -> 80\n")
	connection, err := net.Dial("tcp", regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(forwarder.Log()))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(harness.Patience)))
	fmt.Fprintln(connection, "ping")
	line, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	assert.Equal(t, "ping\n", line)
}
