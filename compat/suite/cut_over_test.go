package suite

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

// movingFleet is a set of nodes with stock informers. It counts their lists, and knows who serves each watch.
type movingFleet struct {
	informers, pods []cache.SharedInformer
	lists, watches  atomic.Int64
	// atCaches has an entry for each node, which says whether a cache began its latest watch.
	atCaches sync.Map
}

func (f *movingFleet) add(t *testing.T, plane *harness.ControlPlane, address string, node int) {
	name, dialer := fmt.Sprint("node-", node), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 12, byte(1+node))}}
	config := plane.Config("https://"+address, kubelet.Certificate(plane.Authority, name))
	config.ServerName, config.Dial = "127.0.0.1", dialer.DialContext
	config.Wrap(func(next http.RoundTripper) http.RoundTripper {
		return roundTripFunc(func(request *http.Request) (*http.Response, error) {
			response, err := next.RoundTrip(request)
			if err == nil && response.StatusCode == 200 {
				query := request.URL.Query()
				if query.Get("watch") == "" || query.Get("sendInitialEvents") == "true" {
					f.lists.Add(1)
				}
				f.atCaches.Store(name, response.Header.Get("Tidemark-Revision") != "")
				if query.Get("watch") != "" {
					f.watches.Add(1)
				}
			}
			return response, err
		})
	})
	for i, subscription := range kubelet.Standing(kubelet.NewClient(config), name) {
		informer := cache.NewSharedInformer(subscription.Source, subscription.Example, 0)
		_ = informer.SetWatchErrorHandlerWithContext(func(_ context.Context, _ *cache.Reflector, err error) { t.Log(name, err) })
		go informer.RunWithContext(t.Context())
		if f.informers = append(f.informers, informer); i == 0 {
			f.pods = append(f.pods, informer)
		}
	}
}

func (f *movingFleet) countAtCaches() (count int) {
	for _, isAtCache := range f.atCaches.Range {
		if isAtCache.(bool) {
			count++
		}
	}
	return count
}

func TestAFleetMovesToTheCachesInStepsAndBackWithNoRelist(t *testing.T) {
	t.Parallel()
	const nodes = 20
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	core := kubernetes.NewForConfigOrDie(plane.AdminConfig(plane.URL())).CoreV1()
	sure(core.ServiceAccounts("default").Create(t.Context(), &corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Name: "default"}}, metav1.CreateOptions{}))
	address, other, dir := balancerAddress(), balancerAddress(), t.TempDir()
	file, socket := filepath.Join(dir, "haproxy.cfg"), filepath.Join(dir, "master")
	require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, `
defaults
    mode tcp
    timeout connect 2s
    timeout client 1h
    timeout server 1h
listen kubernetes
    bind %s
    server apiserver %[3]s
listen other
    bind %[2]s
    server apiserver %[3]s
`, address, other, plane.APIServers[0].Address()), 0o600))
	haproxy := harness.Background(t, "haproxy", "haproxy", "-W", "-db", "-n", "1000", "-S", socket, "-f", file)
	haproxy.AwaitOutput("Loading success")

	var fleet movingFleet
	for node := range nodes {
		fleet.add(t, plane, address, node)
	}
	config := plane.AdminConfig("https://" + other)
	config.ServerName = "127.0.0.1"
	bystander := sure(kubernetes.NewForConfigOrDie(config).CoreV1().Pods("").Watch(t.Context(), metav1.ListOptions{FieldSelector: "spec.nodeName=node-0"}))
	rounds := 0
	// Each node gets a new pod, and every informer has opened one more watch.
	awaitNextRound := func() {
		rounds++
		for node := range nodes {
			sure(core.Pods("default").Create(t.Context(), &corev1.Pod{
				ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("pod-", rounds, "-", node)},
				Spec:       corev1.PodSpec{NodeName: fmt.Sprint("node-", node), Containers: []corev1.Container{{Name: "main", Image: "any"}}},
			}, metav1.CreateOptions{}))
		}
		harness.Eventually(t, func() error {
			for node, informer := range fleet.pods {
				if held := len(informer.GetStore().ListKeys()); held != rounds {
					return fmt.Errorf("node %d has %d pods of %d", node, held, rounds)
				}
			}
			if opened := int(fleet.watches.Load()); opened < rounds*len(fleet.informers) {
				return fmt.Errorf("%d watches were opened", opened)
			}
			return nil
		})
		require.Equal(t, watch.Added, (<-bystander.ResultChan()).Type, "another port's connection was closed")
		// client-go lists again if a quiet watch ends in its first second.
		time.Sleep(1500 * time.Millisecond)
	}
	awaitNextRound()
	firstLists := fleet.lists.Load()

	reload := []string{harness.TidemarkProgram(), "balancer", "reload", "--listen", address, "--master-socket", socket}
	require.NoError(t, os.WriteFile(file, []byte("no such keyword\n"), 0o600))
	refusal, err := harness.Run(t, "", reload...)
	require.Error(t, err)
	require.Contains(t, refusal, "refused its new configuration")

	caches := strings.Join(harness.Addresses(plane.StartCaches(2)), ",")
	configure := func(apiservers string, percent int) {
		text := harness.MustRun(t, "", harness.TidemarkProgram(), "balancer", "config", "--listen", address, "--caches", caches,
			"--apiservers", apiservers, "--percent", fmt.Sprint(percent), "--lua", harness.InRepository("deploy/haproxy.lua"))
		require.NoError(t, os.WriteFile(file, []byte(text+"\n"), 0o600))
	}
	watches := fleet.watches.Load()
	configure(balancerAddress(), 30)
	refusal, err = harness.Run(t, "", reload...)
	require.Error(t, err)
	require.Contains(t, refusal, "no server of apiservers passes its checks")
	require.Equal(t, watches, fleet.watches.Load(), "nodes were moved")

	for _, percent := range []int{30, 100, 0} {
		configure(plane.URL(), percent)
		drained := harness.MustRun(t, "", reload...)
		assert.Contains(t, drained, fmt.Sprintf("of %d nodes", nodes))
		awaitNextRound()
		if moved := fleet.countAtCaches(); percent == 30 {
			assert.InDelta(t, nodes*percent/100, moved, 3)
		} else {
			assert.Equal(t, nodes*percent/100, moved)
		}
		assert.Equal(t, firstLists, fleet.lists.Load(), "informers listed again at %d%%", percent)
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
