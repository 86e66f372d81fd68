package main

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	nodev1 "k8s.io/api/node/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
	"tidemark/compat/internal/pki"
)

// nodes runs kubelets against a control plane with real authorization, through caches and then directly.
func nodes(args []string, figures *table) {
	flags := flag.NewFlagSet("nodes", flag.ExitOnError)
	var load workload
	load.define(flags, 5000, 40000)
	var store string
	choice(flags, &store, "store", "where the control plane keeps its objects", string(harness.OnEtcd), string(harness.OnTidemark))
	routes := subset(flags, "routes", "tidemark,direct", "tidemark", "direct")
	scenarios := subset(flags, "scenarios", "resume-prompt", restartScenarios...)
	cacheFlags := flags.String("cache-flags", "", "further flags for the caches, separated by spaces")
	apiServerFlags := flags.String("apiserver-flags", "", "further flags for the kube-apiservers, separated by spaces")
	load.parse(flags, args)
	figures.title = fmt.Sprintf("%s, ten watches a node, on %s", &load, store)

	for _, route := range *routes {
		harness.Script(func(t harness.T) {
			s := &storm{T: t, workload: &load, record: figures.column(route)}
			stores := harness.Store(store).Start(t, 3)
			s.writer = fleet.NewWriter(load.Population, harness.EtcdClient(t, stores, stores.Endpoints()...), serializer(runtime.ContentTypeProtobuf).Serializer)
			require.NoError(t, s.writer.Load(t.Context()))
			plane := load.release.StartControlPlane(t, stores, 3, strings.Fields(*apiServerFlags)...)
			held := populate(t, plane, load.Population)
			held["pods"] = &collection{ledger: &s.writer.Ledger}

			s.tier = &tier{servers: plane.APIServers, needsHealthCheck: true}
			if route == "tidemark" {
				s.tier = &tier{servers: plane.StartCaches(3, strings.Fields(*cacheFlags)...)}
				s.timePassingOn(plane)
			}
			s.start = s.kubelets(plane, held)
			s.whileSteady = func() { s.recordUsage(plane) }
			for _, scenario := range *scenarios {
				s.restart(scenario)
			}
		})
	}
}

// collection is the truth about one resource.
type collection struct {
	ledger *fleet.Ledger
	keys   []string
}

// kubelets returns the function that starts a kubelet's watches and its heartbeat on every node.
func (s *storm) kubelets(plane *harness.ControlPlane, held map[string]*collection) func(context.Context) clients {
	_, podsByNode := s.Keys()
	var certificates []pki.Pair
	for node := range s.Nodes {
		certificates = append(certificates, kubelet.Certificate(plane.Authority, fleet.NodeName(node)))
	}
	return func(ctx context.Context) clients {
		all := make([]client, s.Nodes)
		var starts errgroup.Group
		starts.SetLimit(16)
		for node := range s.Nodes {
			starts.Go(func() error {
				config := plane.Config(s.servers[0].HTTP, certificates[node])
				config.Dial = s.dial
				config.Wrap(dialOnce)
				api, name := kubelet.NewClient(fleet.Observed(config)), fleet.NodeName(node)
				// Pod N runs on node N.
				configMaps, secrets := s.Mounts(node)
				for _, one := range slices.Concat(kubelet.Standing(api, name), kubelet.Mounted(api, s.Namespace(node), configMaps, secrets)) {
					keys := held[one.Resource].keys
					if one.Key != "" {
						keys = []string{one.Key}
					} else if one.Resource == "pods" {
						keys = podsByNode[node]
					}
					all[node] = append(all[node], fleet.Follow(ctx, one.Source, one.Example, held[one.Resource].ledger, keys))
				}
				go (&kubelet.Lease{Client: api, Node: name}).Keep(ctx)
				return nil
			})
		}
		_ = starts.Wait()
		return clients{"nodes": all}
	}
}

// dialOnce makes a client's requests wait for one connection. Go would dial for each request that finds
// none, and keep only the first to arrive, but one process cannot hold ten sockets for each of 5,000 nodes.
func dialOnce(outermost http.RoundTripper) http.RoundTripper {
	for inner := outermost; ; inner = inner.(utilnet.RoundTripperWrapper).WrappedRoundTripper() {
		if transport, innermost := inner.(*http.Transport); innermost {
			transport.MaxConnsPerHost = 1
			return outermost
		}
	}
}

// populate creates, through kube-apiserver, all that the nodes watch apart from pods.
func populate(t harness.T, plane *harness.ControlPlane, population fleet.Population) map[string]*collection {
	ctx, api := t.Context(), kubernetes.NewForConfigOrDie(plane.AdminConfig(plane.URL()))
	core, options := api.CoreV1(), metav1.CreateOptions{}
	named := func(name string) metav1.ObjectMeta { return metav1.ObjectMeta{Name: name} }
	type write struct{ resource, key string }
	writes := map[write]func() (fleet.Object, error){
		{"services", "default/kubernetes"}: func() (fleet.Object, error) {
			return core.Services("default").Get(ctx, "kubernetes", metav1.GetOptions{})
		},
		{"csidrivers", "disk.example.com"}: func() (fleet.Object, error) {
			return api.StorageV1().CSIDrivers().Create(ctx, &storagev1.CSIDriver{ObjectMeta: named("disk.example.com")}, options)
		},
		{"runtimeclasses", "sandbox"}: func() (fleet.Object, error) {
			return api.NodeV1().RuntimeClasses().Create(ctx, &nodev1.RuntimeClass{ObjectMeta: named("sandbox"), Handler: "sandbox"}, options)
		},
	}
	for i := range 20 {
		service := &corev1.Service{ObjectMeta: named(fmt.Sprint("service-", i)), Spec: corev1.ServiceSpec{Ports: []corev1.ServicePort{{Port: 80}}}}
		writes[write{"services", "default/" + service.Name}] = func() (fleet.Object, error) { return core.Services("default").Create(ctx, service, options) }
	}
	namespaces, contents := map[string]bool{}, strings.Repeat("setting=value\n", 80)
	for node := range population.Nodes {
		object, namespace := kubelet.NewNode(fleet.NodeName(node)), population.Namespace(node)
		namespaces[namespace] = true
		writes[write{"nodes", object.Name}] = func() (fleet.Object, error) { return core.Nodes().Create(ctx, object, options) }
		configMaps, secrets := population.Mounts(node)
		for _, name := range configMaps {
			writes[write{"configmaps", namespace + "/" + name}] = func() (fleet.Object, error) {
				return core.ConfigMaps(namespace).Create(ctx, &corev1.ConfigMap{ObjectMeta: named(name), Data: map[string]string{"file": contents}}, options)
			}
		}
		for _, name := range secrets {
			writes[write{"secrets", namespace + "/" + name}] = func() (fleet.Object, error) {
				return core.Secrets(namespace).Create(ctx, &corev1.Secret{ObjectMeta: named(name), StringData: map[string]string{"file": contents}}, options)
			}
		}
	}
	for namespace := range namespaces {
		_, err := core.Namespaces().Create(ctx, &corev1.Namespace{ObjectMeta: named(namespace)}, options)
		require.NoError(t, err)
	}

	held := map[string]*collection{}
	var inFlight errgroup.Group
	inFlight.SetLimit(64)
	for target, perform := range writes {
		if held[target.resource] == nil {
			held[target.resource] = &collection{ledger: &fleet.Ledger{}}
		}
		into := held[target.resource]
		into.keys = append(into.keys, target.key)
		inFlight.Go(func() error {
			object, err := perform()
			if err == nil {
				into.ledger.Put(object)
			}
			return err
		})
	}
	require.NoError(t, inFlight.Wait())
	return held
}

// timePassingOn renews two nodes' leases in turn, one through a cache and one directly, with no other load.
func (s *storm) timePassingOn(plane *harness.ControlPlane) {
	var leases [2]kubelet.Lease
	var latencies [2][]float64
	for i, server := range []string{s.servers[0].HTTP, plane.URL()} {
		name := fmt.Sprint("timed-", i)
		config := plane.Config(server, kubelet.Certificate(plane.Authority, name))
		config.QPS = -1
		leases[i] = kubelet.Lease{Client: kubernetes.NewForConfigOrDie(config), Node: name}
	}
	for range 500 {
		for i := range leases {
			began := time.Now()
			require.NoError(s, leases[i].Renew(s.Context()))
			latencies[i] = append(latencies[i], time.Since(began).Seconds()*1000)
		}
	}
	slices.Sort(latencies[0])
	slices.Sort(latencies[1])
	through, direct := quantile(latencies[0], 0.5), quantile(latencies[1], 0.5)
	s.record("a lease's renewal: passed on, direct, added, median ms", "%.2f %.2f %+.2f", through, direct, through-direct)
}

// recordUsage measures the servers over one whole round of the nodes' heartbeats.
func (s *storm) recordUsage(plane *harness.ControlPlane) {
	const period = 10 * time.Second
	usage := func(servers []*harness.Server) (cpuSeconds, gigabytes float64) {
		for _, server := range servers {
			process, err := procfs.NewProc(server.PID)
			require.NoError(s, err)
			stat, err := process.Stat()
			require.NoError(s, err)
			cpuSeconds, gigabytes = cpuSeconds+stat.CPUTime(), gigabytes+float64(stat.ResidentMemory())/1e9
		}
		return cpuSeconds, gigabytes
	}
	measure := func(name string, servers []*harness.Server) (finish func()) {
		before, _ := usage(servers)
		return func() {
			after, gigabytes := usage(servers)
			s.record("steady: three "+name+", cores and GB", "%.2f %.2f", (after-before)/period.Seconds(), gigabytes)
		}
	}
	if s.servers[0] != plane.APIServers[0] {
		defer measure("caches", s.servers)()
	}
	defer measure("kube-apiservers", plane.APIServers)()
	time.Sleep(period)
}
