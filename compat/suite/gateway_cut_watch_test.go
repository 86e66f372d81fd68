package suite

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// httpProtocols are named as TLS negotiates them.
var httpProtocols = []string{"http/1.1", "h2"}

// clientOver is an administrator's client with connections of its own, which speaks only one protocol.
func clientOver(t *testing.T, plane *harness.ControlPlane, protocol string) *http.Client {
	config, err := rest.TLSConfigFor(plane.AdminConfig(plane.URL()))
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: config, DisableCompression: true, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(protocol != "h2")
	transport.Protocols.SetHTTP2(protocol == "h2")
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// openStream returns the body of a successful answer, unread.
func openStream(t *testing.T, client *http.Client, url string, headers ...string) *bufio.Reader {
	request, err := http.NewRequestWithContext(t.Context(), "GET", url, nil)
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := client.Do(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, url)
	deadline := time.AfterFunc(harness.Patience, func() { t.Errorf("%s never ended", url); response.Body.Close() })
	t.Cleanup(func() { deadline.Stop(); response.Body.Close() })
	return bufio.NewReader(response.Body)
}

// readAdded reads a watch until it ends or has added limit objects. A clean end is io.EOF.
func readAdded(watch *bufio.Reader, limit int) (added int, end error) {
	for added < limit {
		line, err := watch.ReadBytes('\n')
		if err != nil {
			return added, err
		}
		var event struct{ Type string }
		if err := json.Unmarshal(line, &event); err != nil || event.Type == "ERROR" {
			return added, fmt.Errorf("it failed with %.200s", line)
		}
		if event.Type == "ADDED" {
			added++
		}
	}
	return added, nil
}

func readAddedFromSocket(t *testing.T, socket *websocket.Conn) (added int, isClean bool) {
	for ; ; added++ {
		var event struct{ Type string }
		if err := socket.ReadJSON(&event); err != nil {
			return added, websocket.IsCloseError(err, websocket.CloseNormalClosure)
		}
		assert.Equal(t, "ADDED", event.Type)
	}
}

// A client resumes after a clean end, and would never get the rest of a state.
func TestGatewayEndsAWatchCleanlyOnlyAfterItsState(t *testing.T) {
	t.Parallel()
	// 40 MB, which is more than the buffers on the way hold.
	const count, bulkyThings = 200, "/apis/example.com/v1/bulks"
	const definitions, merge = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", "application/merge-patch+json"
	ways := map[string][]string{
		"plain":        nil,
		"table":        {"Accept", "application/json;as=Table;g=meta.k8s.io;v=v1"},
		"impersonated": {"Impersonate-User", "someone", "Impersonate-Group", "system:masters"},
	}
	for name, disturb := range map[string]func(*testing.T, *harness.ControlPlane, *harness.Server){
		"kube-apiserver dies": func(_ *testing.T, plane *harness.ControlPlane, _ *harness.Server) { plane.APIServers[0].Crash() },
		"the cache stops":     func(_ *testing.T, _ *harness.ControlPlane, cache *harness.Server) { cache.Signal(syscall.SIGTERM) },
		"the time is up":      func(*testing.T, *harness.ControlPlane, *harness.Server) { time.Sleep(8 * time.Second) },
		"the kind changes": func(t *testing.T, plane *harness.ControlPlane, _ *harness.Server) {
			code, body := fetch(t, clientOver(t, plane, "h2"), "PATCH", plane.URL()+definitions+"/bulks.example.com",
				`{"spec":{"versions":[{"name":"v1","served":true,"storage":true,"schema":{"openAPIV3Schema":{"type":"object","properties":{"size":{"type":"integer","default":1}}}}}]}}`,
				"Content-Type", merge)
			require.Equal(t, http.StatusOK, code, body)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
			admin := clientOver(t, plane, "h2")
			create := func(path, object string) {
				harness.Eventually(t, func() error {
					if code, body := fetch(t, admin, "POST", plane.URL()+path, object, "Content-Type", "application/json"); code != http.StatusCreated {
						return fmt.Errorf("%d: %s", code, body)
					}
					return nil
				})
			}
			create(definitions, `{"metadata":{"name":"bulks.example.com"},"spec":{"group":"example.com","scope":"Cluster","names":{"plural":"bulks","kind":"Bulk"},`+
				`"versions":[{"name":"v1","served":true,"storage":true,"schema":{"openAPIV3Schema":{"type":"object"}}}]}}`)
			for i := range count {
				create(bulkyThings, fmt.Sprintf(`{"apiVersion":"example.com/v1","kind":"Bulk","metadata":{"name":"b%d","annotations":{"pad":%q}}}`, i, strings.Repeat("x", 200_000)))
			}
			cache := plane.StartCaches(1)[0]
			awaitFromMemory(t, admin, cache, []string{"example.com/v1/bulks"})

			unread := map[string]*bufio.Reader{}
			var finished []*bufio.Reader
			for _, protocol := range httpProtocols {
				for way, headers := range ways {
					if way != "table" {
						// It has the state, and the bookmark that ends it.
						finished = append(finished, openStream(t, clientOver(t, plane, protocol), cache.HTTP+"/api/v1/namespaces?watch=1&timeoutSeconds=8", headers...))
						_, err := readAdded(finished[len(finished)-1], 1)
						require.NoError(t, err)
					}
					for _, options := range []string{"", "&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true"} {
						unread[fmt.Sprint(protocol, " ", way, options)] = openStream(t, clientOver(t, plane, protocol), cache.HTTP+bulkyThings+"?watch=1&timeoutSeconds=8"+options, headers...)
					}
				}
			}
			dialer := websocket.Dialer{TLSClientConfig: sure(rest.TLSConfigFor(plane.AdminConfig(plane.URL())))}
			openSocket := func(path string) *websocket.Conn {
				socket, _, err := dialer.Dial("wss://"+cache.Address()+path+"?watch=1&timeoutSeconds=8", http.Header{"Origin": {cache.HTTP}})
				require.NoError(t, err)
				t.Cleanup(func() { socket.Close() })
				require.NoError(t, socket.SetReadDeadline(time.Now().Add(harness.Patience)))
				return socket
			}
			unreadSocket, finishedSocket := openSocket(bulkyThings), openSocket("/api/v1/namespaces")
			time.Sleep(time.Second)
			disturb(t, plane, cache)
			time.Sleep(2 * time.Second)
			for name, watch := range unread {
				added, end := readAdded(watch, count)
				assert.NotEqual(t, io.EOF, end, "%s ended cleanly after %d of %d objects", name, added, count)
			}
			added, isClean := readAddedFromSocket(t, unreadSocket)
			assert.False(t, isClean && added < count, "a WebSocket ended cleanly after %d of %d objects", added, count)
			_, isClean = readAddedFromSocket(t, finishedSocket)
			assert.True(t, isClean, "a WebSocket that could resume was broken off")
			for _, watch := range finished {
				_, end := readAdded(watch, count)
				assert.Equal(t, io.EOF, end, "a watch that could resume was broken off")
			}
		})
	}
}
