package main

import (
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
	f := parseNodesFlags(args, figures)
	if f.isOnMachines() || f.etcdMBPerSecond > 0 {
		if err := harness.EnterOwnNetwork(); err != nil {
			log.Fatal(err)
		}
	}
	const unmounted = 9
	figures.title = fmt.Sprintf("%s, %d services, %d watches a node, on %s", &f.workload, f.services, unmounted+f.MountsPerNode, f.store)
	for _, route := range f.routes {
		harness.Script(func(t harness.T) {
			s := &storm{T: t, workload: &f.workload, record: figures.column(route), noteRestart: figures.noter(route), tracer: tracer{dir: f.traces}}
			s.setUp(f, route)
			isCapped := false
			s.onceInSync = func() {
				if f.etcdMBPerSecond > 0 && !isCapped {
					s.capEtcd(f.etcdMBPerSecond)
					isCapped = true
				}
			}
			for _, scenario := range f.scenarios {
				s.play(scenario)
			}
			if isCapped {
				s.liftCap()
			}
		})
	}
}

func (s *storm) play(scenario string) {
	switch {
	case slices.Contains(machineScenarios, scenario):
		s.loseMachine(scenario)
	case slices.Contains(upgradeScenarios, scenario):
		s.upgrade(scenario)
	case slices.Contains(calmScenarios, scenario):
		s.stayCalm(scenario)
	case slices.Contains(joinScenarios, scenario):
		s.join(scenario)
	case scenario == powerCutScenario:
		s.restartBesidePowerCut()
	case scenario != restoreScenario:
		s.restart(scenario)
	case !s.isKubeAPIServer && s.etcds != nil:
		s.restore(s.plane, s.etcds, s.plane.Store)
	default:
		s.record(scenario, "only for caches in front of etcd")
	}
}

// setUp starts the servers of a route, fills the store, and hands the fleet to the workers.
func (s *storm) setUp(f *nodesFlags, route string) {
	var cachesElsewhere []*harness.Server
	var store cluster.Description
	switch {
	case f.layout != "":
		s.plane, cachesElsewhere = harness.ReadLayout(s, f.layout)
		store = s.plane.Store
	case f.isOnMachines():
		s.machines = harness.NewMachines(s, f.etcds)
		s.stores, store = s.machines.StartEtcd(s)
	default:
		s.stores, store = harness.Store(f.store).StartMembers(s, f.etcds)
	}
	s.pin("stores", s.stores...)
	if f.store == string(harness.OnEtcd) {
		s.etcds = s.stores
	}
	endpointSlices := fleet.EndpointSlices{Seed: s.Seed, Services: f.services}
	s.writersClient = harness.EtcdClient(s, store, store.Endpoints()...)
	s.pods, s.endpointSlices = s.load(s.Population), s.load(endpointSlices)
	log.Print("the store is loaded")

	switch flags := strings.Fields(f.apiServerFlags); {
	case f.layout != "":
		harness.AwaitElsewhere(s.plane.APIServers)
		s.plane.GrantCachesTheirRights()
	case f.isOnMachines():
		s.plane = s.machines.StartControlPlane(s, s.release, store, flags...)
	default:
		s.plane = s.release.StartControlPlane(s, store, f.apiServers, flags...)
	}
	if f.layout == "" {
		s.pin("apiservers", s.plane.APIServers...)
	}
	log.Print("kube-apiserver is ready")
	held := populate(s, s.plane, s.Population, f.services)
	held["pods"] = &collection{ledger: &s.pods.Ledger}
	held["endpointslices"] = &collection{ledger: &s.endpointSlices.Ledger, keys: endpointSlices.Keys()}
	shares := fleetOf(s, s.plane, f)
	log.Print("all objects exist")
	if s.etcds != nil {
		s.weighCopy()
	}

	s.administrator = s.plane.AdminConfig(s.plane.URL())
	switch {
	case f.layout != "":
		s.tier = tier{servers: cachesElsewhere, trust: s.plane.Admin, isElsewhere: true}
		harness.AwaitElsewhere(s.servers)
	case route == "tidemark":
		s.startCaches(f)
		s.timePassingOn(s.plane)
	default:
		s.tier = tier{servers: s.plane.APIServers, trust: s.plane.Admin, isKubeAPIServer: true}
	}
	s.hire(f.listen, shares, held)
	if f.writer == "kubelets" {
		s.writeThroughKubelets(f.workerOf)
	}
}

// load fills the store with objects, and returns their writer.
func (s *storm) load(objects fleet.Objects) *fleet.Writer {
	writer := fleet.NewWriter(objects, s.Seed, s.writersClient, serializer(runtime.ContentTypeProtobuf).Serializer)
	writer.RetriesRefusals = true
	require.NoError(s, writer.Load(s.Context()))
	return writer
}

func (s *storm) startCaches(f *nodesFlags) {
	s.tier = tier{trust: s.plane.Admin, hasSlowServer: f.hasSlowCache}
	if flags := strings.Fields(f.cacheFlags); f.isOnMachines() {
		s.servers = s.machines.StartCaches(s.plane, f.caches, flags...)
	} else {
		s.servers = s.plane.StartCaches(f.caches, flags...)
	}
	s.pin("caches", s.servers...)
	if f.restarted == "all" {
		require.Equal(s, f.caches, f.apiServers, "-restart all restarts one kube-apiserver with each cache")
		s.behind = s.plane.APIServers
	}
}

// addOnClasses gives the class for each value of -add-on.
var addOnClasses = map[string]string{"own": addOnClass, "all": greedyClass}

// workerOf numbers a node's worker, from 0. The controllers' come first.
func (f *nodesFlags) workerOf(node int) int { return f.controllers + node%f.workers }

// addressOf numbers a node's address. Nodes that share one have the same worker, so that one HAProxy sees them all.
func (f *nodesFlags) addressOf(node int) int {
	return node/f.workers/f.nodesPerAddress*f.workers + node%f.workers
}

// fleetOf issues every client's credentials, and returns each worker's share.
func fleetOf(t harness.T, plane *harness.ControlPlane, f *nodesFlags) [][]Member {
	shares := make([][]Member, f.controllers+f.workers)
	for number := range f.controllers {
		identity := plane.Authority.Client("system:kube-controller-manager")
		shares[number] = []Member{{Class: controllerClass, Node: f.Nodes + number, Address: f.Nodes + number, Identity: identity}}
	}
	add := func(member Member) {
		member.Address = f.addressOf(member.Node)
		share := &shares[f.workerOf(member.Node)]
		*share = append(*share, member)
	}
	proxy, tokens := plane.Authority.Client("system:kube-proxy"), make([]string, f.Nodes)
	if f.proxyShows == "token" {
		proxy, tokens = pki.Pair{}, daemonTokens(t, plane, "kube-proxy", "system:node-proxier", f.Nodes)
	}
	for node, token := range tokens {
		add(Member{Class: nodeClass, Node: node, Identity: kubelet.Certificate(plane.Authority, fleet.NodeName(node)), Proxy: proxy, Token: token})
	}
	if addOn := addOnClasses[f.addOn]; addOn != "" {
		// The role `view` is empty until a controller manager fills it from this one.
		for node, token := range daemonTokens(t, plane, "add-on", "system:aggregate-to-view", f.Nodes) {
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
