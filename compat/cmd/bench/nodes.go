package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	nodev1 "k8s.io/api/node/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
	"tidemark/compat/internal/pki"
)

// nodes runs kubelets against a control plane with real authorization, through caches and then directly.
func nodes(args []string, figures *table) {
	flags := flag.NewFlagSet("nodes", flag.ExitOnError)
	var load workload
	load.define(flags, 5000, 40000, "/readyz")
	services := flags.Int("services", 100, "services, each with an endpoint slice, which every node copies")
	flags.Float64Var(&load.sliceWritesPerSecond, "slice-writes", 2, "writes of endpoint slices a second")
	listen := flags.String("listen", "", "HOST:PORT at which to wait for workers on other machines, instead of starting them here")
	layout := flags.String("layout", "", "the directory that `compat/bench layout` wrote, if the servers run on other machines")
	etcds := flags.Int("etcds", 3, "members of the store")
	apiServers := flags.Int("apiservers", 3, "kube-apiservers")
	caches := flags.Int("caches", 3, "caches")
	controllers := flags.Int("controllers", 0, "informers of all pods, each with a further worker to itself")
	hasSlowCache := flags.Bool("slow-cache", false, "lets the first cache run at a quarter of its speed after a restart")
	var addOn string
	choice(flags, &addOn, "add-on", "the pods that an add-on on every node lists from the outage on", "none", "own", "all")
	var restarted string
	choice(flags, &restarted, "restart", "what is restarted on the route through Tidemark", "caches", "all")
	var store string
	choice(flags, &store, "store", "where the control plane keeps its objects", string(harness.OnEtcd), string(harness.OnTidemark))
	var proxyShows string
	choice(flags, &proxyShows, "kube-proxy", "what kube-proxy authenticates with", "token", "certificate")
	routes := subset(flags, "routes", "tidemark,direct", "tidemark", "direct")
	scenarios := subset(flags, "scenarios", "resume-haproxy,resume-prompt", slices.Concat(restartScenarios, machineScenarios, []string{restoreScenario})...)
	cacheFlags := flags.String("cache-flags", "", "further flags for the caches, separated by spaces")
	apiServerFlags := flags.String("apiserver-flags", "", "further flags for the kube-apiservers, separated by spaces")
	figures.defineFile(flags)
	load.parse(flags, args)
	isOneResume := slices.Equal(*routes, []string{"tidemark"}) && !slices.ContainsFunc(*scenarios, func(name string) bool {
		return !strings.HasPrefix(name, "resume-") || name == "resume-socket"
	})
	if *layout != "" && (!isOneResume || *hasSlowCache || restarted == "all") {
		log.Fatal("-layout takes only -routes tidemark and resumes with no socket. Restarts and slow caches are yours to make")
	}
	isOnMachines := slices.ContainsFunc(*scenarios, func(name string) bool { return slices.Contains(machineScenarios, name) })
	if isOnMachines {
		if slices.ContainsFunc(*scenarios, func(name string) bool { return !slices.Contains(machineScenarios, name) }) {
			log.Fatal("scenarios that lose a machine cannot share a run with others, whose servers are on loopback")
		}
		if store != string(harness.OnEtcd) || *etcds < 3 || *apiServers != *etcds || *caches < *etcds || *listen != "" || addOn != "none" || *hasSlowCache || restarted == "all" {
			log.Fatal("losing a machine takes three or more etcds, a kube-apiserver and a cache for each, and no -listen, -add-on, -slow-cache or -restart")
		}
		if err := harness.EnterOwnNetwork(); err != nil {
			log.Fatal(err)
		}
	}
	figures.title = fmt.Sprintf("%s, %d services, 14 watches a node, on %s", &load, *services, store)

	for _, route := range *routes {
		harness.Script(func(t harness.T) {
			s := &storm{T: t, workload: &load, record: figures.column(route), noteRestart: figures.noter(route)}
			var members, cachesElsewhere []*harness.Server
			var stores cluster.Description
			var plane *harness.ControlPlane
			if *layout != "" {
				plane, cachesElsewhere = harness.ReadLayout(t, *layout)
				stores = plane.Store
			} else if isOnMachines {
				s.machines = harness.NewMachines(t, *etcds)
				members, stores = s.machines.StartEtcd(t)
			} else {
				members, stores = harness.Store(store).StartMembers(t, *etcds)
			}
			s.pin("stores", members...)
			writer := func(objects fleet.Objects) *fleet.Writer {
				store := harness.EtcdClient(t, stores, stores.Endpoints()...)
				writer := fleet.NewWriter(objects, load.Seed, store, serializer(runtime.ContentTypeProtobuf).Serializer)
				writer.RetriesRefusals = true
				require.NoError(t, writer.Load(t.Context()))
				if isOnMachines {
					store.SetEndpoints(slices.Delete(stores.Endpoints(), s.doomed(), s.doomed()+1)...)
					writer.Resolver = store
				}
				return writer
			}
			endpointSlices := fleet.EndpointSlices{Seed: load.Seed, Services: *services}
			s.pods, s.endpointSlices = writer(load.Population), writer(endpointSlices)
			log.Print("the store is loaded")
			if *layout != "" {
				harness.AwaitElsewhere(plane.APIServers)
				plane.GrantCachesTheirRights()
			} else {
				if isOnMachines {
					plane = s.machines.StartControlPlane(t, load.release, stores, strings.Fields(*apiServerFlags)...)
				} else {
					plane = load.release.StartControlPlane(t, stores, *apiServers, strings.Fields(*apiServerFlags)...)
				}
				s.pin("apiservers", plane.APIServers...)
			}
			s.plane, s.etcds = plane, members
			log.Print("kube-apiserver is ready")
			held := populate(t, plane, load.Population, *services)
			held["pods"] = &collection{ledger: &s.pods.Ledger}
			held["endpointslices"] = &collection{ledger: &s.endpointSlices.Ledger, keys: endpointSlices.Keys()}

			shares := fleetOf(t, plane, &load, *controllers, proxyShows == "token", addOnClasses[addOn])
			log.Print("all objects exist")

			s.administrator = plane.AdminConfig(plane.URL())
			s.tier = tier{servers: plane.APIServers, trust: plane.Admin, isKubeAPIServer: true}
			if *layout != "" {
				s.tier = tier{servers: cachesElsewhere, trust: plane.Admin, isElsewhere: true}
				harness.AwaitElsewhere(s.servers)
			} else if route == "tidemark" {
				s.tier = tier{trust: plane.Admin, hasSlowServer: *hasSlowCache}
				if isOnMachines {
					s.servers = s.machines.StartCaches(plane, *caches, strings.Fields(*cacheFlags)...)
				} else {
					s.servers = plane.StartCaches(*caches, strings.Fields(*cacheFlags)...)
				}
				s.pin("caches", s.servers...)
				if restarted == "all" {
					require.Equal(t, *caches, *apiServers, "-restart all restarts one kube-apiserver with each cache")
					s.behind = plane.APIServers
				}
				s.timePassingOn(plane)
			}
			s.hire(*listen, shares, held)
			s.whileSteady = func() { s.recordUsage(plane) }
			s.beforeRestart = func(scenario string) func() { return s.measureRestart(plane, scenario) }
			for _, scenario := range *scenarios {
				if isOnMachines {
					s.loseMachine(scenario)
				} else if scenario != restoreScenario {
					s.restart(scenario)
				} else if route == "tidemark" && store == string(harness.OnEtcd) {
					s.restore(plane, members, stores)
				} else {
					s.record(scenario, "only for caches in front of etcd")
				}
			}
		})
	}
}

// addOnClasses gives the class for each value of -add-on.
var addOnClasses = map[string]string{"own": addOnClass, "all": greedyClass}

// fleetOf issues every client's credentials, and returns each worker's share. The controllers' come first.
func fleetOf(t harness.T, plane *harness.ControlPlane, load *workload, controllers int, proxyShowsToken bool, addOn string) [][]Member {
	shares := make([][]Member, controllers+load.workers)
	for number := range controllers {
		shares[number] = []Member{{Class: controllerClass, Node: load.Nodes + number, Identity: plane.Authority.Client("system:kube-controller-manager")}}
	}
	add := func(member Member) {
		share := &shares[controllers+member.Node%load.workers]
		*share = append(*share, member)
	}
	proxy, tokens := plane.Authority.Client("system:kube-proxy"), make([]string, load.Nodes)
	if proxyShowsToken {
		proxy, tokens = pki.Pair{}, daemonTokens(t, plane, "kube-proxy", "system:node-proxier", load.Nodes)
	}
	for node, token := range tokens {
		add(Member{Class: nodeClass, Node: node, Identity: kubelet.Certificate(plane.Authority, fleet.NodeName(node)), Proxy: proxy, Token: token})
	}
	if addOn != "" {
		// The role `view` is empty until a controller manager fills it from this one.
		for node, token := range daemonTokens(t, plane, "add-on", "system:aggregate-to-view", load.Nodes) {
			add(Member{Class: addOn, Node: node, Token: token})
		}
	}
	return shares
}

// populate creates, through kube-apiserver, all that the nodes watch apart from pods and endpoint slices.
func populate(t harness.T, plane *harness.ControlPlane, population fleet.Population, services int) map[string]*collection {
	ctx, api := t.Context(), kubernetes.NewForConfigOrDie(plane.AdminConfig(plane.URL()))
	core, options := api.CoreV1(), metav1.CreateOptions{}
	named := func(name string) metav1.ObjectMeta { return metav1.ObjectMeta{Name: name} }
	type write struct{ resource, key string }
	writes := map[write]func() (fleet.Object, error){
		{"services", "default/kubernetes"}: func() (fleet.Object, error) {
			return core.Services("default").Get(ctx, "kubernetes", metav1.GetOptions{})
		},
		{"servicecidrs", "kubernetes"}: func() (fleet.Object, error) {
			return api.NetworkingV1().ServiceCIDRs().Get(ctx, "kubernetes", metav1.GetOptions{})
		},
		{"csidrivers", "disk.example.com"}: func() (fleet.Object, error) {
			return api.StorageV1().CSIDrivers().Create(ctx, &storagev1.CSIDriver{ObjectMeta: named("disk.example.com")}, options)
		},
		{"runtimeclasses", "sandbox"}: func() (fleet.Object, error) {
			return api.NodeV1().RuntimeClasses().Create(ctx, &nodev1.RuntimeClass{ObjectMeta: named("sandbox"), Handler: "sandbox"}, options)
		},
	}
	for i := range services {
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

// daemonTokens makes a service account as kubeadm does for kube-proxy, and issues a token that is bound to each node.
func daemonTokens(t harness.T, plane *harness.ControlPlane, account, role string, nodes int) []string {
	ctx, api := t.Context(), kubernetes.NewForConfigOrDie(plane.AdminConfig(plane.URL()))
	accounts, name := api.CoreV1().ServiceAccounts("kube-system"), metav1.ObjectMeta{Name: account}
	_, err := accounts.Create(ctx, &corev1.ServiceAccount{ObjectMeta: name}, metav1.CreateOptions{})
	require.NoError(t, err)
	_, err = api.RbacV1().ClusterRoleBindings().Create(ctx, &rbacv1.ClusterRoleBinding{
		ObjectMeta: name,
		RoleRef:    rbacv1.RoleRef{Kind: "ClusterRole", Name: role},
		Subjects:   []rbacv1.Subject{{Kind: "ServiceAccount", Namespace: "kube-system", Name: name.Name}},
	}, metav1.CreateOptions{})
	require.NoError(t, err)
	tokens := make([]string, nodes)
	var inFlight errgroup.Group
	inFlight.SetLimit(64)
	for node := range tokens {
		inFlight.Go(func() error {
			bound := &authenticationv1.BoundObjectReference{APIVersion: "v1", Kind: "Node", Name: fleet.NodeName(node)}
			request := &authenticationv1.TokenRequest{Spec: authenticationv1.TokenRequestSpec{BoundObjectRef: bound}}
			issued, err := accounts.CreateToken(ctx, name.Name, request, metav1.CreateOptions{})
			if err == nil {
				tokens[node] = issued.Status.Token
			}
			return err
		})
	}
	require.NoError(t, inFlight.Wait())
	return tokens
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
	measure := func(name string, servers []*harness.Server) (finish func()) {
		before, _ := s.usage(servers)
		return func() {
			after, gigabytes := s.usage(servers)
			s.record("steady: all "+name+", cores and GB", "%.2f %.2f", (after-before)/period.Seconds(), gigabytes)
		}
	}
	if s.servers[0] != plane.APIServers[0] {
		defer measure("caches", s.servers)()
	}
	defer measure("kube-apiservers", plane.APIServers)()
	time.Sleep(period)
}
