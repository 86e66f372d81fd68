package suite

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// movingPods enter and leave selectors by label and by field, with some of their writes.
type movingPods struct{ fleet.Population }

func (p movingPods) Object(pod, serial int) fleet.Stored {
	object := p.Population.Object(pod, serial).(*corev1.Pod)
	object.Spec.Containers[0].Env = nil
	object.Labels["tier"] = []string{"web", "db"}[(pod+serial)/3%2]
	if (pod+serial)%7 == 0 {
		object.Status.Phase = corev1.PodFailed
	}
	return object
}

// Each selects the pods that mark the end of a stretch of writes.
var outageSelectors = []metav1.ListOptions{
	{}, {LabelSelector: "tier=web"}, {FieldSelector: "status.phase!=Failed"}, {FieldSelector: "spec.nodeName!=" + fleet.NodeName(0)},
	{LabelSelector: "tier!=db", FieldSelector: "status.phase!=Failed"}, {FieldSelector: "metadata.namespace=default"},
}

// eventsUntil gives, for each selector, every event after a revision up to that of the pod named last.
func eventsUntil(t *testing.T, api kubernetes.Interface, after int64, last string) [][]string {
	var watchers errgroup.Group
	events := make([][]string, len(outageSelectors))
	for i, options := range outageSelectors {
		watchers.Go(func() error {
			options.ResourceVersion = fmt.Sprint(after)
			for ctx := harness.Context(t); ; {
				watch, err := api.CoreV1().Pods("").Watch(ctx, options)
				if err != nil {
					return err
				}
				for event := range watch.ResultChan() {
					pod, isPod := event.Object.(*corev1.Pod)
					if !isPod {
						return fmt.Errorf("%v: %v", options, event.Object)
					}
					encoded, _ := pod.Marshal()
					events[i] = append(events[i], fmt.Sprintln(event.Type, pod.Name, pod.ResourceVersion, crc32.ChecksumIEEE(encoded)))
					if options.ResourceVersion = pod.ResourceVersion; pod.Name == last {
						watch.Stop()
						return nil
					}
				}
			}
		})
	}
	require.NoError(t, watchers.Wait())
	return events
}

func requireSameEvents(t *testing.T, expected, got [][]string) {
	for i, events := range got {
		require.Equal(t, len(expected[i]), len(events), outageSelectors[i])
		for nth := range events {
			require.Equal(t, expected[i][nth], events[nth], outageSelectors[i])
		}
	}
}

func (z *zoo) podClient(url string) kubernetes.Interface {
	config := fleet.Observed(z.AdminConfig(url))
	config.ContentType = runtime.ContentTypeProtobuf
	return kubernetes.NewForConfigOrDie(config)
}

// loadedWriter has put the objects straight into the store.
func (z *zoo) loadedWriter(objects fleet.Objects, seed uint64) *fleet.Writer {
	z.t.Log("seed", seed)
	protobuf, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), runtime.ContentTypeProtobuf)
	writer := fleet.NewWriter(objects, seed, harness.EtcdClient(z.t, z.Store, z.Store.Endpoints()...), protobuf.Serializer)
	require.NoError(z.t, writer.Load(z.t.Context()))
	return writer
}

// writeMore writes at the peak rate until the store has gone on by more than so many revisions.
func (z *zoo) writeMore(writer *fleet.Writer, revisions int64) {
	goal, stop := writer.Ledger.Newest()+revisions, writer.Churn(z.t.Context(), 3000)
	require.Eventually(z.t, func() bool { return writer.Ledger.Newest() > goal }, harness.Patience, 20*time.Millisecond)
	_, err := stop()
	require.NoError(z.t, err)
}

// mark creates a pod that all of outageSelectors select.
func (z *zoo) mark(name string) {
	z.write("POST", inDefault+"pods", `{"metadata":{"name":"`+name+`","labels":{"tier":"web"}},"spec":{"containers":[{"name":"c","image":"i"}]}}`)
}

// Watchers get exactly what kube-apiserver sends, and informers see every write once, whoever names the past.
func TestGatewayResumesAfterALongOutage(t *testing.T) {
	for name, outage := range map[string]struct {
		// The revisions before and after the moment at which kube-apiserver may forget.
		stretches [2]int64
		forgets   bool
	}{
		"that kube-apiserver remembers":              {[2]int64{22_000, 22_000}, false},
		"of which kube-apiserver has forgotten half": {[2]int64{22_000, 22_000}, true},
		"that is a little longer than a watch cache": {[2]int64{14_000, 54_000}, true},
	} {
		t.Run(name, func(t *testing.T) {
			// The watch cache keeps events for this long too, however slowly the writes go.
			z, server := startShown(t, "--request-timeout=15m")
			direct, through := z.podClient(z.URL()), z.podClient(z.cache)
			pods := movingPods{fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 3000, Nodes: 30}}
			writer := z.loadedWriter(pods, pods.Seed)
			var readers []*fleet.Reader
			_, byNode := pods.Keys()
			for node, keys := range byNode {
				source := cache.NewListWatchFromClient(through.CoreV1().RESTClient(), "pods", "", fields.OneTermEqualSelector("spec.nodeName", fleet.NodeName(node)))
				readers = append(readers, fleet.Follow(t.Context(), source, &corev1.Pod{}, &writer.Ledger, keys))
			}
			requireExact := func(since time.Time) {
				for _, reader := range readers {
					harness.Eventually(t, func() error {
						if _, isFresh := reader.FreshAt(since, time.Now()); !isFresh {
							return fmt.Errorf("an informer is not fresh")
						}
						return reader.Check()
					})
				}
			}
			requireExact(time.Time{})
			// client-go lists again if a watch breaks within a second of its initial state.
			time.Sleep(3 * time.Second)

			stopped, first := time.Now(), writer.Ledger.Newest()
			server.Stop(syscall.SIGKILL)
			expected, revision := make([][]string, len(outageSelectors)), first
			for nth, mark := range []string{"middle", "last"} {
				z.writeMore(writer, revision+outage.stretches[nth]-writer.Ledger.Newest())
				z.mark(mark)
				for i, events := range eventsUntil(t, direct, revision, mark) {
					expected[i] = append(expected[i], events...)
				}
				if outage.forgets && mark == "middle" {
					z.APIServers[0].Stop(syscall.SIGKILL)
					z.APIServers[0].Launch().Await()
					z.awaitOK(z.URL() + inDefault + "pods?resourceVersion=0")
				}
				var err error
				revision, err = strconv.ParseInt(z.revision(), 10, 64)
				require.NoError(t, err)
			}

			stop := writer.Churn(t.Context(), 300)
			launched := time.Now()
			server.Launch().Await()
			requireSameEvents(t, expected, eventsUntil(t, through, first, "last"))
			// A watch cache usually keeps 75 s, of which the writes take 15 at the peak rate.
			assert.Less(t, time.Since(launched), 60*time.Second, "kube-apiserver would have forgotten by then")
			_, err := stop()
			require.NoError(t, err)
			requireExact(stopped)
			for _, reader := range readers {
				require.False(t, reader.LoadedSince(stopped), "an informer listed again")
			}
			fromEtcd := func() int64 {
				_, metrics := fetch(t, z.client, "GET", z.cache+"/metrics", "")
				assert.NotRegexp(t, `tidemark_cache_expired_total\S* [1-9]`, metrics)
				events, _ := strconv.ParseInt(regexp.MustCompile(`\ntidemark_cache_backfilled_events_total (\d+)`).FindStringSubmatch(metrics)[1], 10, 64)
				return events
			}
			if outage.stretches[1] > 2*outage.stretches[0] {
				assert.Less(t, fromEtcd(), 2*outage.stretches[0], "etcd named more than the gap")
			}
			_, quiet := fetch(t, z.client, "GET", fmt.Sprint(z.cache, "/api/v1/secrets?watch=1&timeoutSeconds=1&resourceVersion=", first), "")
			assert.Empty(t, quiet)
			events := fromEtcd()
			assert.Equal(t, outage.forgets, events > 2000, "%d events came from etcd", events)
		})
	}
}

// Fetching so many versions would take longer than the lists that it spares. A later watcher still resumes.
func TestGatewayExpiresAtOnceWhatKubeAPIServerHasForgottenTooMuchOf(t *testing.T) {
	z, server := startShown(t, "--request-timeout=15m")
	pods := movingPods{fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 300, Nodes: 30}}
	writer := z.loadedWriter(pods, pods.Seed)
	server.Crash()
	first := writer.Ledger.Newest()
	z.writeMore(writer, 32_000)
	later := writer.Ledger.Newest()
	z.writeMore(writer, 100)
	z.mark("last")
	expected := eventsUntil(t, z.podClient(z.URL()), later, "last")
	z.APIServers[0].Crash()
	z.APIServers[0].Launch().Await()
	z.awaitOK(z.URL() + inDefault + "pods?resourceVersion=0")

	stop := writer.Churn(t.Context(), 300)
	defer stop()
	server.Launch().Await()
	// A cache judges by the latest writes how busy a kind is.
	began := writer.Ledger.Newest()
	require.Eventually(t, func() bool { return writer.Ledger.Newest() > began+200 }, harness.Patience, 20*time.Millisecond)
	harness.Eventually(t, func() error {
		_, answer := fetch(t, z.client, "GET", fmt.Sprint(z.cache, "/api/v1/pods?watch=1&timeoutSeconds=5&resourceVersion=", first), "")
		if !strings.Contains(answer, `"code":410`) {
			return fmt.Errorf("it answers %.200s", answer)
		}
		return nil
	})
	assert.Contains(t, server.Log(), "kube-apiserver has forgotten too many changes")
	_, metrics := fetch(t, z.client, "GET", z.cache+"/metrics", "")
	fromEtcd, _ := strconv.Atoi(regexp.MustCompile(`\ntidemark_cache_backfilled_events_total (\d+)`).FindStringSubmatch(metrics)[1])
	assert.Less(t, fromEtcd, 10_000, "etcd named the lost past")
	requireSameEvents(t, expected, eventsUntil(t, z.podClient(z.cache), later, "last"))
}
