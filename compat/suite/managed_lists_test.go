package suite

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// oneDeletion passes on a watch in JSON as far as the end of its first deletion.
type oneDeletion struct {
	http.ResponseWriter
	sent []byte
}

func (w *oneDeletion) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		if !bytes.Contains(w.sent, []byte(`"DELETED"`)) || !bytes.HasSuffix(w.sent, []byte("\n")) {
			w.sent = append(w.sent, line...)
			_, _ = w.ResponseWriter.Write(line)
		}
	}
	return len(data), nil
}

func (w *oneDeletion) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// withoutEvent passes on a watch in JSON, but for the events that hold `text`.
type withoutEvent struct {
	http.ResponseWriter
	text string
	line []byte
}

func (w *withoutEvent) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		if w.line = append(w.line, part...); bytes.HasSuffix(part, []byte("\n")) {
			if !bytes.Contains(w.line, []byte(w.text)) {
				_, _ = w.ResponseWriter.Write(w.line)
			}
			w.line = nil
		}
	}
	return len(data), nil
}

func (w *withoutEvent) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// answer lets `handler` take the requests that it wants, in place of any earlier one.
func (p *processProxy) answer(wants func(*http.Request) bool, handler http.HandlerFunc) {
	intercept := func(w http.ResponseWriter, request *http.Request) bool {
		if !wants(request) {
			return false
		}
		handler(w, request)
		return true
	}
	p.intercept.Store(&intercept)
}

// noteLister returns the function that closes the connection of the latest list.
func (p *processProxy) noteLister() func() {
	var lister atomic.Value
	p.answer(func(request *http.Request) bool {
		if isExactList(request) {
			lister.Store(request.Context().Value(connectionKey{}))
		}
		return false
	}, nil)
	return func() { _ = lister.Load().(proxiedConnection).Close() }
}

func isLongWatch(request *http.Request) bool {
	return request.URL.Query().Get("timeoutSeconds") == "31536000"
}

func isExactList(request *http.Request) bool {
	return request.URL.Query().Get("resourceVersionMatch") == "Exact"
}

// awaitWatchCache returns once kube-apiserver has begun the watch cache that a custom kind's first request calls for.
func awaitWatchCache(t *testing.T, client *http.Client, url string) {
	require.Eventually(t, func() bool {
		_, body := fetch(t, client, "GET", url+"?watch=true&resourceVersion=0&timeoutSeconds=1", "")
		return strings.Contains(body, `"ADDED"`)
	}, harness.Patience, 20*time.Millisecond)
}

func TestManagedClusterListsBesideItsWatch(t *testing.T) {
	const definitions = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions"
	const definition = `{"metadata":{"name":"NAMEs.example.com"},"spec":{"group":"example.com","scope":"Cluster",
		"names":{"plural":"NAMEs","kind":"XNAME"},"versions":[{"name":"v1","served":true,"storage":true,"schema":{"openAPIV3Schema":{"type":"object"}}}]}}`
	eachRelease(t, func(t *testing.T, release harness.Release) {
		store := harness.OnEtcd.Start(t, 1)
		cluster := release.StartControlPlane(t, store, 1, "--watch-cache-sizes=limitranges#0,persistentvolumeclaims#0").Install()
		client, forwarder := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.NewReader()))), forwarderTo(cluster)
		cluster.Kubectl("create clusterrolebinding writer --clusterrole=cluster-admin --serviceaccount=default:reader")
		cluster.Kubectl("create clusterrole more --verb=list,watch --resource=*.example.com")
		cluster.Kubectl("create clusterrolebinding more --clusterrole=more --serviceaccount=tidemark:tidemark")
		write := func(t *testing.T, method, path, body string) {
			require.Eventually(t, func() bool {
				code, _ := fetch(t, client, method, cluster.URL()+path, body, "Content-Type", "application/json")
				return code < 300
			}, harness.Patience, 20*time.Millisecond, path)
		}
		define := func(t *testing.T, kind string, names ...string) (path string, create func(name string)) {
			path = "/apis/example.com/v1/" + kind + "s"
			create = func(name string) {
				write(t, "POST", path, `{"apiVersion":"example.com/v1","kind":"X`+kind+`","metadata":{"name":"`+name+`"}}`)
			}
			write(t, "POST", definitions, strings.ReplaceAll(definition, "NAME", kind))
			for _, name := range names {
				create(name)
			}
			// After this write of another kind, the first list needs no second look.
			write(t, "POST", "/api/v1/namespaces/default/secrets", `{"metadata":{"generateName":"later"}}`)
			return path, create
		}
		cluster.Kubectl("create serviceaccount limited")
		cluster.Kubectl("create clusterrolebinding limited --clusterrole=reader --serviceaccount=default:limited")
		write(t, "POST", "/apis/flowcontrol.apiserver.k8s.io/v1/prioritylevelconfigurations", `{"metadata":{"name":"one-list"},
			"spec":{"type":"Limited","limited":{"nominalConcurrencyShares":1,"borrowingLimitPercent":0,"limitResponse":{"type":"Reject"}}}}`)
		write(t, "POST", "/apis/flowcontrol.apiserver.k8s.io/v1/flowschemas", `{"metadata":{"name":"one-list"},
			"spec":{"priorityLevelConfiguration":{"name":"one-list"},"rules":[{
			"subjects":[{"kind":"ServiceAccount","serviceAccount":{"namespace":"default","name":"limited"}}],
			"resourceRules":[{"verbs":["list"],"apiGroups":[""],"resources":["pods"],"clusterScope":true}]}]}}`)
		other := cluster.StartCaches(1)[0]
		run := func(name string, test func(*testing.T, managedReader, *processProxy)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				proxy := new(processProxy)
				cache := proxy.startCache(t, cluster)
				test(t, managedReader{t, client, cache.HTTP}, proxy)
			})
		}

		run("no list has a part of a revision", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "nut", "a", "b", "c")
			count := func(query string) int {
				body, _ := reader.get(path + query)
				var list struct{ Items []any }
				require.NoError(t, json.Unmarshal([]byte(body), &list))
				return len(list.Items)
			}
			proxy.answer(isLongWatch, func(w http.ResponseWriter, request *http.Request) {
				forwarder.ServeHTTP(&oneDeletion{ResponseWriter: w}, request)
			})
			next, _ := reader.listAndWatch(path, "")
			etcd := harness.EtcdClient(t, store, store.Stores[0].Endpoint)
			require.EqualValues(t, 3, sure(etcd.Delete(t.Context(), "/registry/example.com/nuts/", clientv3.WithPrefix())).Deleted)
			require.Contains(t, next(), "DELETED")
			assert.Contains(t, []int{0, 3}, count("?resourceVersion=0"))
			assert.Zero(t, count(""))
		})

		// The kind's next long watch opens between the deletions of "gone-1" and "gone-2", as kube-apiserver shows that.
		openInsideRevision := func(t *testing.T, proxy *processProxy, kind string, create func(string)) (hasOpened func() bool) {
			etcd := harness.EtcdClient(t, store, store.Stores[0].Endpoint)
			var isTaken, isWritten atomic.Bool
			proxy.answer(func(request *http.Request) bool {
				return isLongWatch(request) && strings.HasSuffix(request.URL.Path, kind+"s") && !isTaken.Swap(true)
			}, func(w http.ResponseWriter, request *http.Request) {
				assert.EqualValues(t, 2, sure(etcd.Delete(t.Context(), "/registry/example.com/"+kind+"s/gone-", clientv3.WithPrefix())).Deleted)
				create("later")
				isWritten.Store(true)
				forwarder.ServeHTTP(&withoutEvent{ResponseWriter: w, text: `"gone-2"`}, request)
			})
			return isWritten.Load
		}

		run("a first watch opens inside a revision", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "washer", "gone-1", "gone-2")
			hasOpened := openInsideRevision(t, proxy, "washer", create)
			reader.fromMemory(path)
			require.Eventually(t, hasOpened, harness.Patience, time.Millisecond)
			items, _ := reader.fromMemory(path)
			assert.NotContains(t, items, "gone-")
		})

		run("a watch moves inside a revision", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "spring", "gone-1", "gone-2")
			next, _ := reader.listAndWatch(path, "")
			hasOpened := openInsideRevision(t, proxy, "spring", create)
			proxy.breakLongWatches()
			require.Eventually(t, hasOpened, harness.Patience, time.Millisecond)
			items, _ := reader.fromMemory(path)
			require.NotContains(t, items, "gone-")
			event := next()
			for strings.Contains(event, `"gone-1"`) || strings.Contains(event, `"later"`) {
				event = next()
			}
			assert.Regexp(t, `"code":410|"gone-2"`, event)
		})

		for kind, hasSecondWatch := range map[string]bool{"shim": true, "wedge": false} {
			name := fmt.Sprint("a moved watch leaves out a change that is overwritten, and a second watch works: ", hasSecondWatch)
			run(name, func(t *testing.T, reader managedReader, proxy *processProxy) {
				path, create := define(t, kind, "gone-1", "gone-2")
				next, _ := reader.listAndWatch(path, "")
				etcd := harness.EtcdClient(t, store, store.Stores[0].Endpoint)
				uid := cluster.Kubectl("get --raw " + path + "/gone-2")
				uid = regexp.MustCompile(`"uid":"[^"]+"`).FindString(uid)
				var isTaken atomic.Bool
				proxy.answer(func(request *http.Request) bool {
					isShortWatch := request.URL.Query().Get("timeoutSeconds") == "3"
					return isShortWatch && !hasSecondWatch || isLongWatch(request) && !isTaken.Swap(true)
				}, func(w http.ResponseWriter, request *http.Request) {
					if !isLongWatch(request) {
						w.WriteHeader(http.StatusTooManyRequests)
						return
					}
					assert.EqualValues(t, 2, sure(etcd.Delete(t.Context(), "/registry/example.com/"+kind+"s/gone-", clientv3.WithPrefix())).Deleted)
					create("gone-2")
					forwarder.ServeHTTP(&withoutEvent{ResponseWriter: w, text: uid}, request)
				})
				proxy.breakLongWatches()
				event := next()
				if strings.Contains(event, `"gone-1"`) {
					event = next()
				}
				assert.Regexp(t, `"code":410|"DELETED".*"gone-2"`, event)
			})
		}

		run("a short watch opens inside the revision in which the long one is held up", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "cleat", "gone-1", "gone-2")
			etcd := harness.EtcdClient(t, store, store.Stores[0].Endpoint)
			var isListed, isDue, hasEnded atomic.Bool
			var earlier atomic.Int64
			proxy.answer(func(request *http.Request) bool {
				return isLongWatch(request) || request.URL.Query().Get("timeoutSeconds") == "3"
			}, func(w http.ResponseWriter, request *http.Request) {
				if isLongWatch(request) {
					forwarder.ServeHTTP(&oneDeletion{ResponseWriter: w}, request)
					return
				}
				earlier.Add(1)
				defer earlier.Add(-1)
				switch {
				case !isListed.Load():
					forwarder.ServeHTTP(w, request)
				case !isDue.Swap(false):
					w.WriteHeader(http.StatusTooManyRequests)
				default:
					defer hasEnded.Store(true)
					assert.EqualValues(t, 2, sure(etcd.Delete(t.Context(), "/registry/example.com/cleats/gone-", clientv3.WithPrefix())).Deleted)
					write(t, "POST", "/api/v1/namespaces/default/secrets", `{"metadata":{"generateName":"later"}}`)
					// This list takes the watch cache past the deletions.
					fetch(t, client, "GET", cluster.URL()+path, "")
					forwarder.ServeHTTP(&withoutEvent{ResponseWriter: w, text: `"gone-2"`}, request)
				}
			})
			reader.fromMemory(path)
			// No short watch from before may show the second deletion.
			isListed.Store(true)
			require.Eventually(t, func() bool { return earlier.Load() == 0 }, harness.Patience, time.Millisecond)
			isDue.Store(true)
			for !hasEnded.Load() {
				body, _ := reader.get(path)
				require.Equal(t, strings.Contains(body, "gone-1"), strings.Contains(body, "gone-2"), body)
			}
		})

		for kind, arrivesLate := range map[string]bool{"toggle": false, "brad": true} {
			name := fmt.Sprint("no list is taken from a watch cache that is stuck in its revision, and arrives during the list: ", arrivesLate)
			run(name, func(t *testing.T, reader managedReader, proxy *processProxy) {
				path, _ := define(t, kind, "a")
				var runs, lists atomic.Int64
				var start atomic.Value
				var listers sync.Map
				start.Store("1")
				proxy.answer(func(request *http.Request) bool {
					if isLongWatch(request) {
						start.Store(request.URL.Query().Get("resourceVersion"))
						runs.Add(1)
					} else if isExactList(request) {
						listers.Store(request.RemoteAddr, true)
						lists.Add(1)
					}
					return request.URL.Path == path && strings.HasSuffix(request.URL.RawQuery, "tidemark.probe&resourceVersion=0")
				}, func(w http.ResponseWriter, request *http.Request) {
					write(t, "POST", "/api/v1/namespaces/default/secrets", `{"metadata":{"generateName":"later"}}`)
					reached := start.Load()
					if _, hasListed := listers.Load(request.RemoteAddr); arrivesLate && !hasListed {
						reached = "1"
					}
					_, _ = fmt.Fprintf(w, `{"metadata":{"resourceVersion":%q}}`, reached)
				})
				// A run that had taken its list would have no successor.
				require.Eventually(t, func() bool {
					go statusOf(client, reader.url+path+"?resourceVersion=0")
					return runs.Load() > 2
				}, harness.Patience, 200*time.Millisecond)
				assert.Equal(t, arrivesLate, lists.Load() > 0)
				proxy.intercept.Store(nil)
				reader.fromMemory(path)
			})
		}

		run("the changes during a move reach watchers", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "dent", "a")
			next, _ := reader.listAndWatch(path, "")
			var isTaken atomic.Bool
			proxy.answer(func(request *http.Request) bool {
				return isLongWatch(request) && !isTaken.Swap(true)
			}, func(w http.ResponseWriter, request *http.Request) {
				for number := range 20 {
					create(fmt.Sprint("n", number))
				}
				forwarder.ServeHTTP(w, request)
			})
			proxy.breakLongWatches()
			for number := range 20 {
				require.Contains(t, next(), fmt.Sprintf(`"name":"n%d"`, number))
			}
		})

		run("watchers do not wait for a frozen list", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "bolt", "a")
			next, _ := reader.listAndWatch(path, "")
			var hasFrozen atomic.Bool
			process := proxy.leadTo(oddProcess{}).Load()
			proxy.answer(func(request *http.Request) bool {
				return isExactList(request) && processOf(request) == process && !hasFrozen.Swap(true)
			}, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
			proxy.breakLongWatches()
			create("b")
			require.Eventually(t, hasFrozen.Load, harness.Patience, time.Millisecond)
			assert.Contains(t, next(), "ADDED")
		})

		run("a change of another history neither hides it nor reaches watchers", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "tack", "lost-one")
			next, _ := reader.listAndWatch(path, "")
			proxy.leadTo(oddProcess{refusesConnections: true})
			proxy.breakLongWatches()
			write(t, "DELETE", path+"/lost-one", "")
			proxy.leadTo(oddProcess{from: `"generation":1`, to: `"generation":2`})
			assert.Contains(t, next(), `"code":410`)
		})

		run("lists of a kind with no watch cache get its latest change", func(t *testing.T, reader managedReader, _ *processProxy) {
			const path = "/api/v1/namespaces/default/persistentvolumeclaims"
			reader.fromMemory(path + "?resourceVersion=0")
			write(t, "POST", path, `{"metadata":{"name":"latest"},"spec":{"accessModes":["ReadWriteOnce"],"resources":{"requests":{"storage":"1"}}}}`)
			assert.Eventually(t, func() bool {
				items, _ := reader.fromMemory(path + "?resourceVersion=0")
				return strings.Contains(items, `"latest"`)
			}, harness.Patience, 100*time.Millisecond)
		})

		run("a compacted list expires no watcher while the watch stays", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "screw", "a")
			breakLister := proxy.noteLister()
			next, _ := reader.listAndWatch(path, "")
			var wasRefused atomic.Bool
			proxy.answer(isExactList, func(w http.ResponseWriter, request *http.Request) {
				w.WriteHeader(http.StatusGone)
				// One with a limit only counts objects.
				if !request.URL.Query().Has("limit") {
					wasRefused.Store(true)
				}
			})
			breakLister()
			require.Eventually(t, wasRefused.Load, harness.Patience, time.Millisecond)
			create("b")
			assert.Contains(t, next(), "ADDED")
			proxy.intercept.Store(nil)
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, `"name":"b"`)
			create("c")
			assert.Contains(t, next(), "ADDED")
		})

		run("nothing is taken from a new watch whose start is compacted", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "spike", "a")
			next, revision := reader.listAndWatch(path, "")
			proxy.leadTo(oddProcess{refusesConnections: true})
			proxy.breakLongWatches()
			create("b")
			_, list := fetch(t, client, "GET", cluster.URL()+path, "")
			_, compacted := partsOfList(t, list)
			proxy.answer(func(request *http.Request) bool {
				return isExactList(request) && sure(strconv.Atoi(request.URL.Query().Get("resourceVersion"))) < sure(strconv.Atoi(compacted))
			}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
			proxy.leadTo(oddProcess{})
			assert.Contains(t, next(), `"code":410`)
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, `"name":"b"`)
			assert.Contains(t, reader.watch(path+"?", revision)(), `"code":410`)
		})

		run("a failed probe after a CRD's change expires no later list", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "clasp", "a")
			next, revision := reader.listAndWatch(path, "")
			// A survey probes before it fetches the changed CRD, so the probes fail only after that one.
			var isSurveyed atomic.Bool
			proxy.answer(func(request *http.Request) bool {
				selector := request.URL.Query().Get("fieldSelector")
				if selector == "metadata.name=clasps.example.com" && request.Header.Get("Accept") == "application/json" {
					isSurveyed.Store(true)
				}
				return request.URL.Path == definitions && selector == "metadata.name=tidemark.probe" && isSurveyed.Load()
			}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
			cluster.Kubectl(`patch crd clasps.example.com --type=merge -p {"spec":{"names":{"shortNames":["cl"]}}}`)
			require.Regexp(t, `^$|"code":410`, next())
			// A new definition settles for a second.
			time.Sleep(3 * time.Second)
			proxy.intercept.Store(nil)
			later, _ := define(t, "latch", "a")
			reader.fromMemory(later)
			awaitWatchCache(t, client, cluster.URL()+path)
			_, list := fetch(t, client, "GET", cluster.URL()+path, "")
			_, revision = partsOfList(t, list)
			create("missed")
			define(t, "hinge")
			assert.Contains(t, reader.watch(path+"?", revision)(), `"missed"`)
		})

		run("the first watch does not wait for the list", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "nail", "a")
			watching := make(chan struct{})
			noteWatch, change := sync.OnceFunc(func() { close(watching) }), sync.OnceFunc(func() { create("b") })
			proxy.answer(func(request *http.Request) bool {
				if isLongWatch(request) {
					noteWatch()
				}
				return isExactList(request)
			}, func(w http.ResponseWriter, request *http.Request) {
				select {
				case <-watching:
					change()
					forwarder.ServeHTTP(w, request)
				case <-t.Context().Done():
				}
			})
			reader.fromMemory(path)
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, `"name":"b"`)
		})

		run("a kind starts over if its watch ends before its first list, but not for ever", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, create := define(t, "prong", "a")
			var endedWatches atomic.Int64
			var lastSent atomic.Value
			resumed := make(chan struct{})
			noteResume := sync.OnceFunc(func() { close(resumed) })
			proxy.answer(func(request *http.Request) bool {
				isDue := request.URL.Path == path && (isLongWatch(request) || isExactList(request))
				if isLongWatch(request) && request.URL.Query().Get("resourceVersion") == lastSent.Load() {
					noteResume()
				}
				select {
				case <-resumed:
					return false
				default:
					return isDue
				}
			}, func(w http.ResponseWriter, request *http.Request) {
				if isExactList(request) {
					select {
					case <-resumed:
						forwarder.ServeHTTP(w, request)
					case <-request.Context().Done():
					}
					return
				}
				w.Header().Set("Content-Type", "application/json")
				w.(http.Flusher).Flush()
				// The watch ends between two changes. One that starts over begins after both.
				number := endedWatches.Add(1)
				create(fmt.Sprint("sent-", number))
				create(fmt.Sprint("unsent-", number))
				_, sent := fetch(t, client, "GET", fmt.Sprint(cluster.URL(), path, "/sent-", number), "")
				_, revision := partsOfList(t, sent)
				lastSent.Store(revision)
				_, _ = fmt.Fprintf(w, `{"type":"ADDED","object":%s}`+"\n", strings.TrimSpace(sent))
			})
			// Only the second of these begins after the last write.
			reader.fromMemory(path)
			items, _ := reader.fromMemory(path)
			assert.Greater(t, endedWatches.Load(), int64(1))
			assert.EqualValues(t, 2*endedWatches.Load(), strings.Count(items, `sent-`))
		})

		run("a short resume of a large kind fetches the replaced versions by name", func(t *testing.T, reader managedReader, proxy *processProxy) {
			etcd := harness.EtcdClient(t, store, store.Stores[0].Endpoint)
			put := func(name, color string) clientv3.Op {
				const object = `{"apiVersion":"example.com/v1","kind":"Xrod","metadata":{"name":%q,"labels":{"color":%q}}}`
				return clientv3.OpPut("/registry/example.com/rods/"+name, fmt.Sprintf(object, name, color))
			}
			// These are there before the kind's watch cache, so no replay brings them.
			objects := []clientv3.Op{put("leaves", "red"), put("joins", "blue"), put("stays", "red")}
			for number := range 10_100 {
				objects = append(objects, put(fmt.Sprint("other-", number), "blue"))
			}
			for batch := range slices.Chunk(objects, 128) {
				sure(etcd.Txn(t.Context()).Then(batch...).Commit())
			}
			path, _ := define(t, "rod")
			awaitWatchCache(t, client, cluster.URL()+path)
			_, list := fetch(t, client, "GET", cluster.URL()+path+"?limit=1", "")
			_, revision := partsOfList(t, list)
			for _, change := range []clientv3.Op{put("leaves", "blue"), put("joins", "red"), put("stays", "red"), put("new", "red")} {
				sure(etcd.Do(t.Context(), change))
			}
			write(t, "POST", "/api/v1/namespaces/default/secrets", `{"metadata":{"generateName":"later"}}`)
			reader.fromMemory(path + "?labelSelector=color%3Dred")

			var fetches atomic.Int64
			proxy.answer(func(request *http.Request) bool {
				if isExactList(request) && request.URL.Query().Get("fieldSelector") == "metadata.name=leaves" {
					fetches.Add(1)
				}
				return false
			}, nil)
			var watch *http.Response
			require.Eventually(t, func() bool {
				watch = reader.openWatch(path+"?labelSelector=color%3Dred&", revision)
				return watch.Header.Get(fromMemoryHeader) != ""
			}, harness.Patience, 100*time.Millisecond)
			next := eventsOf(watch)
			for _, event := range []string{`"DELETED".*"leaves"`, `"ADDED".*"joins"`, `"MODIFIED".*"stays"`, `"ADDED".*"new"`} {
				require.Regexp(t, event, next())
			}
			assert.Positive(t, fetches.Load())
		})

		t.Run("the changes that wait for a list are bounded in bytes", func(t *testing.T) {
			t.Parallel()
			path, _ := define(t, "anchor", "a")
			proxy := new(processProxy)
			cache := proxy.startCache(t, cluster)
			cache.Crash()
			cache.Argv = append(cache.Argv, "--window-bytes=1MiB")
			cache.Launch().Await()
			// The sockets between hold far less than these 64 MiB.
			const changes, size = 1024, 64 << 10
			outcome := make(chan error, 1)
			var hasWatched atomic.Bool
			proxy.answer(func(request *http.Request) bool {
				return isExactList(request) || isLongWatch(request)
			}, func(w http.ResponseWriter, request *http.Request) {
				if isLongWatch(request) && !hasWatched.Swap(true) {
					w.Header().Set("Content-Type", "application/json")
					var err error
					for sent := 0; sent < changes && err == nil; sent++ {
						_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(3 * time.Second))
						_, err = fmt.Fprintf(w, `{"type":"ADDED","object":{"metadata":{"name":"a%d","resourceVersion":"%s"},"text":"%*s"}}`+"\n",
							sent, request.URL.Query().Get("resourceVersion"), size, "")
					}
					outcome <- err
				}
				<-t.Context().Done()
			})
			require.Eventually(t, func() bool {
				go statusOf(client, cache.HTTP+path+"?resourceVersion=0")
				return len(outcome) > 0
			}, harness.Patience, time.Second)
			assert.ErrorIs(t, <-outcome, os.ErrDeadlineExceeded)
		})

		run("the last deletions outlast a late reading of their CRD", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "rivet", "a")
			next, _ := reader.listAndWatch(path, "")
			var hasFoundItGone atomic.Bool
			var laterReadings atomic.Int64
			proxy.answer(func(request *http.Request) bool {
				if request.URL.Path == path && statusOf(client, cluster.URL()+path) == http.StatusNotFound {
					hasFoundItGone.Store(true)
				}
				return request.URL.Path == definitions && (!hasFoundItGone.Load() || laterReadings.Add(1) < 20)
			}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
			write(t, "DELETE", definitions+"/rivets.example.com", "")
			assert.Contains(t, next(), "DELETED")
		})

		run("all new connections have another history", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "pin", "lost-one")
			reader.fromMemory(path)
			proxy.leadTo(oddProcess{refusesConnections: true})
			proxy.breakConnections(false)
			proxy.leadTo(oddProcess{from: "lost-one", to: "made-one"})
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, "made-one")
		})

		run("a connection leads to another process after its watch", func(t *testing.T, reader managedReader, proxy *processProxy) {
			const path = "/api/v1/namespaces/default/configmaps"
			write(t, "POST", path, `{"metadata":{"name":"a"},"data":{"a":"old-default"}}`)
			process, stopped := proxy.leadTo(oddProcess{}), make(chan struct{})
			var watches atomic.Int64
			proxy.answer(func(request *http.Request) bool {
				return isLongWatch(request) && watches.Add(1) == 1
			}, func(w http.ResponseWriter, _ *http.Request) {
				w.(http.Flusher).Flush()
				select {
				case <-stopped:
				case <-t.Context().Done():
				}
			})
			reader.fromMemory(path)
			process.Store(&oddProcess{from: "old-default", to: "new-default"})
			close(stopped)
			require.Eventually(t, func() bool { return watches.Load() > 1 }, harness.Patience, time.Millisecond)
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, "new-default")
		})

		run("only the process that listed is replaced", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path, _ := define(t, "hook", "old-form")
			breakLister := proxy.noteLister()
			next, _ := reader.listAndWatch(path, "")
			proxy.leadTo(oddProcess{from: "old-form", to: "new-form"})
			breakLister()
			assert.Contains(t, next(), `"code":410`)
			items, _ := reader.fromMemory(path)
			assert.Contains(t, items, "new-form")
		})

		run("a changed service does not wait for the fetch of the one before", func(t *testing.T, reader managedReader, proxy *processProxy) {
			const path = "/api/v1/namespaces/default/services"
			next, _ := reader.listAndWatch(path, "labelSelector=fetched&")
			fetchingSecond := make(chan struct{})
			noteSecond := sync.OnceFunc(func() { close(fetchingSecond) })
			proxy.answer(func(request *http.Request) bool {
				selector := request.URL.Query().Get("fieldSelector")
				if selector == "metadata.name=second" {
					noteSecond()
				}
				return selector == "metadata.name=first"
			}, func(w http.ResponseWriter, request *http.Request) {
				select {
				case <-fetchingSecond:
					forwarder.ServeHTTP(w, request)
				case <-t.Context().Done():
				}
			})
			for _, name := range []string{"first", "second"} {
				write(t, "POST", path, `{"metadata":{"name":"`+name+`","labels":{"fetched":""}},"spec":{"type":"ExternalName","externalName":"example.com"}}`)
			}
			require.Contains(t, next(), `"first"`)
			assert.Contains(t, next(), `"second"`)
		})

		t.Run("before 1.31 a list is passed on before its proof fails", func(t *testing.T) {
			t.Parallel()
			const path = "/api/v1/pods"
			proxy := new(processProxy)
			cache := proxy.startCache(t, cluster)
			reader := managedReader{t, client, cache.HTTP}
			proxy.answer(func(request *http.Request) bool {
				isProof := request.URL.Path == "/api/v1/namespaces/default/pods" && request.ProtoMajor == 2
				return isProof || request.URL.Path == "/version"
			}, func(w http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/version" {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				_, _ = io.WriteString(w, `{"gitVersion":"v1.30.0"}`)
			})
			cache.AwaitOutput("v1.30.0")
			reader.fromMemory(path + "?resourceVersion=0")
			_, isFromMemory := reader.get(path)
			assert.False(t, isFromMemory)
			_, metrics := fetch(t, sure(cluster.Certificates.HTTPClient()), "GET", reader.url+"/metrics", "")
			assert.Contains(t, metrics, "tidemark_cache_staleness_seconds 0.0\n")
		})

		run("an APIService takes a built-in group", func(t *testing.T, reader managedReader, proxy *processProxy) {
			const path = "/apis/policy/v1/poddisruptionbudgets"
			reader.fromMemory(path)
			proxy.answer(func(request *http.Request) bool {
				return request.URL.Query().Get("fieldSelector") == "metadata.name=v1.policy"
			}, func(w http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(w, `{"items":[{"metadata":{"name":"v1.policy"},"spec":{"service":{"name":"other"}}}]}`)
			})
			_, isFromMemory := reader.get(path)
			assert.False(t, isFromMemory)
		})

		run("the proofs of many kinds get further connections", func(t *testing.T, reader managedReader, proxy *processProxy) {
			var lock sync.Mutex
			kinds := map[string]map[string]bool{}
			proxy.answer(func(request *http.Request) bool {
				return request.ProtoMajor == 2 && strings.Contains(request.URL.RawQuery, "tidemark.probe")
			}, func(w http.ResponseWriter, request *http.Request) {
				lock.Lock()
				if kinds[request.RemoteAddr] == nil {
					kinds[request.RemoteAddr] = map[string]bool{}
				}
				kinds[request.RemoteAddr][request.URL.Path] = true
				lock.Unlock()
				forwarder.ServeHTTP(w, request)
			})
			for prefix, plurals := range map[string]string{
				"/api/v1/":       "configmaps namespaces nodes persistentvolumes pods resourcequotas serviceaccounts services",
				"/apis/apps/v1/": "daemonsets deployments replicasets statefulsets",
			} {
				for plural := range strings.FieldsSeq(plurals) {
					reader.fromMemory(prefix + plural)
				}
			}
			lock.Lock()
			defer lock.Unlock()
			const streamsOfKind, streamsOfConnection = 9, 100
			require.NotEmpty(t, kinds)
			for _, probed := range kinds {
				assert.LessOrEqual(t, len(probed)*streamsOfKind, streamsOfConnection)
			}
		})

		run("a kind with no watch cache resumes", func(t *testing.T, reader managedReader, _ *processProxy) {
			const path = "/api/v1/namespaces/default/limitranges"
			_, list := fetch(t, client, "GET", cluster.URL()+path, "")
			_, revision := partsOfList(t, list)
			write(t, "POST", path, `{"metadata":{"name":"missed"}}`)
			write(t, "POST", "/api/v1/namespaces/default/secrets", `{"metadata":{"name":"later"}}`)
			assert.Contains(t, reader.watch(path+"?", revision)(), `"missed"`)
		})

		secondPage := func(t *testing.T, first managedReader, kind string) string {
			path, create := define(t, kind, "a", "b")
			var page struct{ Metadata metav1.ListMeta }
			require.Eventually(t, func() bool {
				body, isFromMemory := first.get(path + "?limit=1")
				return isFromMemory && json.Unmarshal([]byte(body), &page) == nil
			}, harness.Patience, time.Millisecond)
			create("c")
			return path + "?continue=" + url.QueryEscape(page.Metadata.Continue)
		}

		run("a later page of a custom kind goes on at a new cache", func(t *testing.T, reader managedReader, _ *processProxy) {
			body, _ := reader.get(secondPage(t, managedReader{t, client, other.HTTP}, "peg"))
			assert.Contains(t, body, `"name":"b"`)
			assert.NotRegexp(t, `"name":"[ac]"`, body)
		})

		run("a later page of a custom kind goes on as a table", func(t *testing.T, reader managedReader, _ *processProxy) {
			code, body := fetch(t, client, "GET", reader.url+secondPage(t, reader, "staple"), "", "Accept", "application/json;as=Table;v=v1;g=meta.k8s.io")
			require.Equal(t, http.StatusOK, code, body)
			assert.Contains(t, body, `"cells":["b"`)
			assert.NotRegexp(t, `"name":"[ac]"`, body)
		})

		t.Run("a later page does not expire at a cache that is starting", func(t *testing.T) {
			t.Parallel()
			path, proxy := secondPage(t, managedReader{t, client, other.HTTP}, "grommet"), new(processProxy)
			cache := proxy.startCache(t, cluster)
			cache.Crash()
			// The page is forwarded since its review fails, and the first survey waits.
			mayStart := make(chan struct{})
			proxy.answer(func(request *http.Request) bool {
				return request.URL.Path == definitions || strings.HasSuffix(request.URL.Path, "/selfsubjectreviews")
			}, func(w http.ResponseWriter, request *http.Request) {
				if request.URL.Path != definitions {
					w.WriteHeader(http.StatusInternalServerError)
					return
				}
				select {
				case <-mayStart:
					forwarder.ServeHTTP(w, request)
				case <-t.Context().Done():
				}
			})
			cache.Launch().AwaitOK(client, "/livez")
			assert.Equal(t, http.StatusTooManyRequests, statusOf(client, cache.HTTP+path))
			close(mayStart)
			body, _ := managedReader{t, client, cache.Await().HTTP}.get(path)
			assert.Contains(t, body, `"name":"b"`)
		})

		run("a later page of a custom kind goes on without a review", func(t *testing.T, reader managedReader, proxy *processProxy) {
			path := secondPage(t, reader, "dowel")
			proxy.answer(func(request *http.Request) bool {
				return strings.HasSuffix(request.URL.Path, "/selfsubjectreviews")
			}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })
			body, _ := reader.get(path)
			assert.Contains(t, body, `"name":"b"`)
			assert.NotRegexp(t, `"name":"[ac]"`, body)
		})

		for name, query := range map[string]string{"a list": "", "a list from a revision": "?resourceVersion=1000000"} {
			run(name+" that waits for its proof has no seat", func(t *testing.T, reader managedReader, proxy *processProxy) {
				const path = "/api/v1/pods"
				limited := managedReader{t, sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.Kubectl("create token limited")))), reader.url}
				limited.fromMemory(path)
				proxy.answer(func(request *http.Request) bool {
					return strings.HasSuffix(request.URL.RawQuery, "tidemark.probe")
				}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
				harness.Eventually(t, func() error {
					go statusOf(limited.client, reader.url+path+query)
					_, metrics := fetch(t, sure(cluster.Certificates.HTTPClient()), "GET", reader.url+"/metrics", "")
					if !regexp.MustCompile(`\ntidemark_cache_waiting_reads ([2-9]|\d\d)`).MatchString(metrics) {
						return errors.New("at most one list waits")
					}
					return nil
				})
			})
		}

		for name, status := range map[string]int{"has just lost etcd": http.StatusGatewayTimeout, "may not be checked": http.StatusForbidden} {
			run("no review counts from a process that "+name, func(t *testing.T, reader managedReader, proxy *processProxy) {
				const path = "/api/v1/pods?resourceVersion=0"
				reader.fromMemory(path)
				proxy.answer(func(request *http.Request) bool {
					return request.Method == "GET" && strings.HasPrefix(request.URL.Path, "/apis/") && !request.URL.Query().Has("resourceVersion")
				}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
				_, isFromMemory := reader.get(path)
				assert.False(t, isFromMemory)
			})
		}

		run("a review is checked while the cache's health check fails", func(t *testing.T, reader managedReader, proxy *processProxy) {
			const path = "/api/v1/pods?resourceVersion=0"
			reader.fromMemory(path)
			var checks atomic.Int64
			proxy.answer(func(request *http.Request) bool {
				if request.URL.Query().Has("exclude") {
					checks.Add(1)
				}
				return request.URL.Path == "/readyz" || strings.HasSuffix(request.URL.Path, "/apiservices/v1.")
			}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })
			require.Eventually(t, func() bool { return checks.Load() > 1 }, harness.Patience, time.Millisecond)
			_, isFromMemory := reader.get(path)
			assert.False(t, isFromMemory)
		})

		t.Run("the readings that events wait for are in no queue", func(t *testing.T) {
			own := sure(rest.HTTPClientFor(cluster.TokenConfig("", cluster.Kubectl("create token -n tidemark tidemark"))))
			exempt := cluster.Kubectl("get prioritylevelconfiguration exempt -o jsonpath={.metadata.uid}")
			for _, path := range []string{definitions, "/apis/apiregistration.k8s.io/v1/apiservices"} {
				response := sure(own.Get(cluster.URL() + path + "?fieldSelector=metadata.name%3Dany"))
				require.NoError(t, response.Body.Close())
				assert.Equal(t, exempt, response.Header.Get("X-Kubernetes-PF-PriorityLevel-UID"))
			}
		})
	})
}
