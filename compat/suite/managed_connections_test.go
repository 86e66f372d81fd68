package suite

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// oddProcess is how one kube-apiserver behind a balancer differs from the real one. The zero value does not.
type oddProcess struct {
	// It shows the first text as the second, which must be as long, in all but CRDs.
	from, to string
	// It fails /readyz and the watches of secrets, and allows everything.
	hasLostEtcd bool
	// Its long watches bring 2 KB a second.
	isSlow             bool
	refusesConnections bool
}

// processProxy stands for a balancer. Each connection stays with the process that it got at its first request.
type processProxy struct {
	// That of new connections.
	next atomic.Pointer[atomic.Pointer[oddProcess]]
	// If it is set, it answers the requests for CRDs and APIServices that it wants to.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// The requests for objects or schemas that a process with another text has had.
	oddRequests atomic.Int64
	// Whether each connection speaks HTTP/1.1, as the long watches do.
	connections sync.Map
}

type proxiedConnection struct {
	net.Conn
	process func() *atomic.Pointer[oddProcess]
}

type connectionKey struct{}

type slowBody struct{ io.ReadCloser }

func (b slowBody) Read(buffer []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return b.ReadCloser.Read(buffer[:min(len(buffer), 100)])
}

// leadTo sends new connections to a new process, which the result can change later.
func (p *processProxy) leadTo(process oddProcess) *atomic.Pointer[oddProcess] {
	var started atomic.Pointer[oddProcess]
	started.Store(&process)
	p.next.Store(&started)
	return &started
}

func (p *processProxy) breakConnections(areDedicated bool) {
	for connection, isDedicated := range p.connections.Range {
		if isDedicated == areDedicated {
			_ = connection.(net.Conn).Close()
		}
	}
}

func (p *processProxy) breakLongWatches() { p.breakConnections(true) }

func processOf(request *http.Request) *oddProcess {
	return request.Context().Value(connectionKey{}).(proxiedConnection).process().Load()
}

func (p *processProxy) startCache(t *testing.T, cluster *harness.Managed) *harness.Server {
	p.leadTo(oddProcess{})
	forwarder := forwarderTo(cluster)
	forwarder.ModifyResponse = func(response *http.Response) error {
		process, path := processOf(response.Request), response.Request.URL.Path
		if process.isSlow && response.Request.URL.Query().Get("timeoutSeconds") == "31536000" {
			response.Body = slowBody{response.Body}
		}
		if process.from == "" || !strings.Contains(path, "/example.com/") && !strings.HasSuffix(path, "/configmaps") {
			return nil
		}
		if !response.Request.URL.Query().Has("fieldSelector") {
			p.oddRequests.Add(1)
		}
		reader, writer := io.Pipe()
		go func(body io.ReadCloser) {
			defer body.Close()
			for lines := bufio.NewReader(body); ; {
				line, err := lines.ReadBytes('\n')
				if _, failure := writer.Write(bytes.ReplaceAll(line, []byte(process.from), []byte(process.to))); err != nil || failure != nil {
					writer.CloseWithError(err)
					return
				}
			}
		}(response.Body)
		response.Body = reader
		return nil
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		p.connections.Store(request.Context().Value(connectionKey{}).(proxiedConnection).Conn, request.ProtoMajor == 1)
		hasLostEtcd, intercept := processOf(request).hasLostEtcd, p.intercept.Load()
		switch {
		case intercept != nil && (*intercept)(w, request):
		case hasLostEtcd && (request.URL.Path == "/readyz" || request.URL.Path == "/api/v1/secrets"):
			w.WriteHeader(http.StatusInternalServerError)
		case hasLostEtcd && strings.HasSuffix(request.URL.Path, "/selfsubjectaccessreviews"):
			w.WriteHeader(http.StatusCreated)
			_, _ = io.WriteString(w, `{"status":{"allowed":true}}`)
		default:
			forwarder.ServeHTTP(w, request)
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if p.next.Load().Load().refusesConnections {
			_ = connection.Close()
		}
		return context.WithValue(ctx, connectionKey{}, proxiedConnection{connection, sync.OnceValue(p.next.Load)})
	}
	return startCacheBehind(t, cluster, server)
}

func TestManagedClusterTrustsNoConnectionForAnother(t *testing.T) {
	const definitions = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions"
	const definition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"NAMEs.example.com"},
		"spec":{"group":"example.com","scope":"Cluster","names":{"plural":"NAMEs","kind":"XNAME"},"versions":[{"name":"v1","served":true,"storage":true,
		"schema":{"openAPIV3Schema":{"type":"object","properties":{"FIELD":{"type":"string"}}}}}]}}`
	// It goes by the first schema, so neither its OpenAPI document nor its objects have the new field.
	late := oddProcess{from: `"colour"`, to: `"weight"`}
	eachRelease(t, func(t *testing.T, release harness.Release) {
		cluster := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1).Install()
		client := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.NewReader())))
		cluster.Kubectl("create clusterrolebinding writer --clusterrole=cluster-admin --serviceaccount=default:reader")
		cluster.Kubectl("create clusterrole more --verb=list,watch --resource=*.example.com")
		cluster.Kubectl("create clusterrolebinding more --clusterrole=more --serviceaccount=tidemark:tidemark")
		write := func(t *testing.T, method, path, body string) {
			require.Eventually(t, func() bool {
				request := sure(http.NewRequest(method, cluster.URL()+path, strings.NewReader(body)))
				request.Header.Set("Content-Type", map[string]string{"POST": "application/json", "PATCH": "application/merge-patch+json"}[method])
				response := sure(client.Do(request))
				return response.Body.Close() == nil && response.StatusCode < 300
			}, harness.Patience, 20*time.Millisecond, path)
		}
		define := func(t *testing.T, name string) (path string, addColour func()) {
			with := func(field string) string {
				return strings.NewReplacer("NAME", name, "FIELD", field).Replace(definition)
			}
			path = "/apis/example.com/v1/" + name + "s"
			write(t, "POST", definitions, with("weight"))
			write(t, "POST", path, `{"apiVersion":"example.com/v1","kind":"X`+name+`","metadata":{"name":"a"}}`)
			return path, func() { write(t, "PATCH", definitions+"/"+name+"s.example.com", with("colour")) }
		}
		paint := func(t *testing.T, path, colour string) {
			require.Eventually(t, func() bool {
				write(t, "PATCH", path+"/a", `{"colour":"`+colour+`"}`)
				_, body := fetch(t, client, "GET", cluster.URL()+path, "")
				return strings.Contains(body, `"colour":"`+colour+`"`)
			}, harness.Patience, 20*time.Millisecond)
		}
		defineTwice := func(t *testing.T, name string) string {
			path, addColour := define(t, name)
			addColour()
			paint(t, path, "blue")
			require.Eventually(t, func() bool {
				_, document := fetch(t, client, "GET", cluster.URL()+"/openapi/v3/apis/example.com/v1", "")
				return strings.Contains(document, "X"+name) && !strings.Contains(document, `"weight"`)
			}, harness.Patience, 20*time.Millisecond)
			return path
		}
		nuts, bolts, screws := defineTwice(t, "nut"), defineTwice(t, "bolt"), defineTwice(t, "screw")
		run := func(name string, test func(*testing.T, managedReader, *processProxy)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				proxy := new(processProxy)
				cache := proxy.startCache(t, cluster)
				test(t, managedReader{t, client, cache.HTTP}, proxy)
			})
		}
		awaitOddRequest := func(t *testing.T, proxy *processProxy) {
			require.Eventually(t, func() bool { return proxy.oddRequests.Load() > 0 }, harness.Patience, time.Millisecond)
		}
		// The read itself may be held or refused.
		putInUse := func(reader managedReader, path string) { go statusOf(client, reader.url+path) }

		run("the first watch meets an old schema", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path := nuts
			proxy.leadTo(late)
			putInUse(reader, path)
			awaitOddRequest(t, proxy)
			proxy.leadTo(oddProcess{})
			reader.fromMemory(path)
			paint(t, path, "red")
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, `"colour":"red"`)
		})

		run("a reopened watch meets an old schema", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path := bolts
			next, _ := reader.listAndWatch(path, "")
			proxy.leadTo(late)
			proxy.breakLongWatches()
			awaitOddRequest(t, proxy)
			proxy.leadTo(oddProcess{})
			paint(t, path, "red")
			assert.Contains(t, next(), `"colour":"red"`)
		})

		run("a replay meets an old schema", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path := screws
			_, list := fetch(t, client, "GET", cluster.URL()+path, "")
			_, revision := partsOfList(t, list)
			paint(t, path, "red")
			reader.fromMemory(path)
			proxy.leadTo(late)
			leadBack := func(_ http.ResponseWriter, request *http.Request) bool {
				if request.ProtoMajor == 1 {
					proxy.leadTo(oddProcess{})
				}
				return false
			}
			proxy.intercept.Store(&leadBack)
			assert.Contains(t, reader.watch(path+"?", revision)(), `"colour":"red"`)
		})

		for name, process := range map[string]oddProcess{
			"defaults": {from: "old-value-of-defaults", to: "new-value-of-defaults"},
			"history":  {from: "lost-in-history", to: "made-in-history"},
		} {
			run("the next process has other "+name, func(t *testing.T, reader managedReader, proxy *processProxy) {
				const path = "/api/v1/namespaces/default/configmaps"
				write(t, "POST", path, `{"metadata":{"name":"lost-in-`+name+`"},"data":{"a":"old-value-of-`+name+`"}}`)
				next, _ := reader.listAndWatch(path, "labelSelector=none&")
				proxy.leadTo(process)
				proxy.breakLongWatches()
				awaitOddRequest(t, proxy)
				items, _ := reader.fromMemory(path)
				require.Contains(t, items, process.to)
				assert.Contains(t, next(), `"code":410`)
			})
		}

		run("no change passes that of its CRD", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, addColour := define(t, "nail")
			next, _ := reader.listAndWatch(path, "timeoutSeconds=3&")
			failSurveys := func(w http.ResponseWriter, request *http.Request) bool {
				if request.URL.RequestURI() == definitions {
					w.WriteHeader(http.StatusTooManyRequests)
				}
				return request.URL.RequestURI() == definitions
			}
			proxy.intercept.Store(&failSurveys)
			addColour()
			write(t, "PATCH", path+"/a", `{"metadata":{"labels":{"form":"old"}}}`)
			assert.Regexp(t, `^$|"code":410`, next())
		})

		run("an APIService takes the group", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "rivet")
			reader.fromMemory(path)
			showService := func(w http.ResponseWriter, request *http.Request) bool {
				isList := strings.HasSuffix(request.URL.Path, "/apiservices") && !request.URL.Query().Has("watch")
				if isList && request.URL.RawQuery == "" {
					// Another test's CRD must not bring about a survey that happens to find it.
					w.WriteHeader(http.StatusTooManyRequests)
				} else if isList {
					_, _ = io.WriteString(w, `{"items":[{"metadata":{"name":"v1.example.com"},"spec":{"service":{"name":"other"}}}]}`)
				}
				return isList
			}
			proxy.intercept.Store(&showService)
			_, isFromMemory := reader.get(path)
			assert.False(t, isFromMemory)
		})

		run("the reviews' process loses etcd", func(t *testing.T, reader managedReader, proxy *processProxy) {
			const path = "/api/v1/pods"
			cluster.Kubectl("create serviceaccount revoked")
			revoked := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.Kubectl("create token revoked"))))
			reviewer := proxy.leadTo(oddProcess{})
			reader.fromMemory(path)
			proxy.leadTo(oddProcess{})
			reviewer.Store(&oddProcess{hasLostEtcd: true})
			assert.Eventually(t, func() bool { return statusOf(revoked, reader.url+path) == http.StatusForbidden }, harness.Patience, 100*time.Millisecond)
		})

		run("the forwarded watches' process loses etcd", func(t *testing.T, reader managedReader, proxy *processProxy) {
			isServed := func() bool { return statusOf(client, reader.url+"/api/v1/secrets?watch=true") == http.StatusOK }
			first := proxy.leadTo(oddProcess{})
			require.Eventually(t, isServed, harness.Patience, 100*time.Millisecond)
			proxy.leadTo(oddProcess{})
			first.Store(&oddProcess{hasLostEtcd: true})
			assert.Eventually(t, isServed, harness.Patience, time.Second)
		})

		run("a large change arrives slowly", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "beam")
			proxy.leadTo(oddProcess{isSlow: true})
			next, _ := reader.listAndWatch(path, "")
			write(t, "PATCH", path+"/a", `{"weight":"`+strings.Repeat("x", 10_000)+`"}`)
			putInUse(reader, path)
			assert.Contains(t, next(), "MODIFIED")
		})

		run("the long watch falls behind", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "pin")
			proxy.leadTo(oddProcess{isSlow: true})
			reader.fromMemory(path)
			proxy.leadTo(oddProcess{})
			for weight := range 600 {
				write(t, "PATCH", path+"/a", fmt.Sprintf(`{"weight":"%-300d"}`, weight))
			}
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, `"weight":"599 `)
		})

		run("new connections are refused", func(t *testing.T, reader managedReader, proxy *processProxy) {
			next, _ := reader.listAndWatch("/api/v1/pods", "")
			proxy.leadTo(oddProcess{refusesConnections: true})
			proxy.breakLongWatches()
			assert.Contains(t, next(), `"code":410`)
		})

		run("a replay finds no connection", func(t *testing.T, reader managedReader, proxy *processProxy) {
			const path = "/api/v1/namespaces/default/limitranges"
			_, list := fetch(t, client, "GET", cluster.URL()+path, "")
			_, revision := partsOfList(t, list)
			write(t, "POST", path, `{"metadata":{"name":"missed"}}`)
			reader.fromMemory(path)
			proxy.leadTo(oddProcess{refusesConnections: true})
			statusOf(client, reader.url+path+"?watch=true&resourceVersion="+revision)
			proxy.leadTo(oddProcess{})
			assert.Contains(t, reader.watch(path+"?", revision)(), `"missed"`)
		})

		run("a restarted process is asked for a custom kind", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "hook")
			reader.fromMemory(path + "?resourceVersion=0")
			restarted := proxy.leadTo(oddProcess{}).Load()
			var wasAsked atomic.Bool
			notice := func(_ http.ResponseWriter, request *http.Request) bool {
				wasAsked.CompareAndSwap(false, request.URL.Path == path && processOf(request) == restarted)
				return false
			}
			proxy.intercept.Store(&notice)
			proxy.breakConnections(false)
			assert.Eventually(t, func() bool {
				write(t, "PATCH", path+"/a", `{"weight":"`+time.Now().String()+`"}`)
				return wasAsked.Load()
			}, harness.Patience, 100*time.Millisecond)
		})

		failProbes := func(proxy *processProxy, resource string, status int) {
			fail := func(w http.ResponseWriter, request *http.Request) bool {
				isProbe := strings.HasSuffix(request.URL.Path, resource) && request.URL.Query().Has("fieldSelector")
				if isProbe {
					w.WriteHeader(status)
				}
				return isProbe
			}
			proxy.intercept.Store(&fail)
		}
		metrics := func(reader managedReader) string {
			_, page := fetch(reader.t, sure(cluster.Certificates.HTTPClient()), "GET", reader.url+"/metrics", "")
			return page
		}

		run("the cache loses a right", func(t *testing.T, reader managedReader, proxy *processProxy) {
			reader.fromMemory("/api/v1/pods")
			failProbes(proxy, "pods", http.StatusForbidden)
			reader.get("/api/v1/pods")
			_, isFromMemory := reader.get("/api/v1/pods?resourceVersion=0")
			assert.False(t, isFromMemory)
		})

		run("staleness ends without a read", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "clip")
			_, revision := reader.fromMemory(path)
			reader.watch(path+"?labelSelector=none&", revision)
			// A kind that stands still is proven anyway.
			var writing sync.WaitGroup
			t.Cleanup(writing.Wait)
			writing.Go(func() {
				for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
					write(t, "PATCH", path+"/a", `{"weight":"`+time.Now().String()+`"}`)
				}
			})
			failProbes(proxy, "clips", http.StatusInternalServerError)
			reader.get(path)
			isFresh := func() bool { return strings.Contains(metrics(reader), "tidemark_cache_staleness_seconds 0.0\n") }
			require.False(t, isFresh())
			proxy.intercept.Store(nil)
			assert.Eventually(t, isFresh, harness.Patience, 100*time.Millisecond)
		})

		run("first lists are no refills", func(t *testing.T, reader managedReader, _ *processProxy) {
			reader.fromMemory("/api/v1/pods")
			reader.fromMemory("/api/v1/nodes")
			assert.Contains(t, metrics(reader), "tidemark_cache_refills_total 1\n")
		})

		run("the first read comes long after a CRD's change", func(t *testing.T, reader managedReader, _ *processProxy) {
			path, addColour := define(t, "peg")
			// This kind's list needs a survey, which finds the other's first definition too.
			later, _ := define(t, "tack")
			reader.fromMemory(later)
			addColour()
			latest, _ := define(t, "stud")
			reader.fromMemory(latest)
			// A new definition settles for a second.
			time.Sleep(5 * time.Second)
			awaitWatchCache(t, client, cluster.URL()+path)
			paint(t, path, "blue")
			_, list := fetch(t, client, "GET", cluster.URL()+path, "")
			_, revision := partsOfList(t, list)
			paint(t, path, "red")
			assert.Contains(t, reader.watch(path+"?", revision)(), `"colour":"red"`)
		})

		t.Run("a health check waits in no queue", func(t *testing.T) {
			own := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.Kubectl("create token -n tidemark tidemark"))))
			response := sure(own.Get(cluster.URL() + "/version"))
			defer response.Body.Close()
			assert.Equal(t, cluster.Kubectl("get prioritylevelconfiguration exempt -o jsonpath={.metadata.uid}"), response.Header.Get("X-Kubernetes-PF-PriorityLevel-UID"))
		})
	})
}
