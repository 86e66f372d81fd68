// Command heartbeats measures nodes that renew their Leases with merge patches, on Tidemark and on
// kube-apiserver with etcd. Each has three stores and three servers, and each node its own TLS connection.
//
//	TIDEMARK=$PWD/target/release/tidemark go run -C compat ./cmd/heartbeats -rate 10000
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	coordination "k8s.io/api/coordination/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	client "k8s.io/client-go/kubernetes/typed/coordination/v1"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

var (
	systems = flag.String("systems", "caches,edges,peer", "where the nodes write: Tidemark's full caches, its edges, or kube-apiserver")
	count   = flag.Int("nodes", 2000, "nodes, each with a connection and a Lease")
	rate    = flag.Float64("rate", 10000, "heartbeats a second")
	length  = flag.Duration("for", 20*time.Second, "how long to measure")
	skew    = flag.Float64("skew", 0, "if above 1, the Leases are drawn by Zipf's law with this exponent, so that writes collide")
	burst   = flag.Int("in-flight", 5000, "the most heartbeats under way; later ones wait, which counts towards their latency")
)

func main() {
	flag.Parse()
	for system := range strings.SplitSeq(*systems, ",") {
		harness.Script(func(t harness.T) {
			require.True(t, *count > 1 && *burst > 0 && *rate*length.Seconds() >= 1, "-nodes, -rate, -for or -in-flight is too small")
			cluster, servers := start(t, system)
			nodes := join(t, cluster, servers)
			before := [2]float64{cpuSeconds(t, cluster.AllCaches), cpuSeconds(t, cluster.Members)}
			latencies, took := beat(t, nodes)
			each := func(seconds float64) float64 { return seconds * 1e6 / float64(len(latencies)) }
			front, stores := each(cpuSeconds(t, cluster.AllCaches)-before[0]), each(cpuSeconds(t, cluster.Members)-before[1])
			checkLeases(t, nodes)
			slices.Sort(latencies)
			at := func(share float64) float64 { return latencies[int(share*float64(len(latencies)-1))].Seconds() * 1e3 }
			fmt.Printf("%-6s %5.0f a second; p50 %.1f ms, p99 %.1f ms, slowest %.1f ms; CPU for each %.0f us (servers %.0f, stores %.0f)\n",
				system, float64(len(latencies))/took.Seconds(), at(0.5), at(0.99), at(1), front+stores, front, stores)
		})
	}
}

// start returns the cluster, and the servers that the nodes write to.
func start(t harness.T, system string) (harness.Tidemark, []*harness.Server) {
	require.Contains(t, []string{"caches", "edges", "peer"}, system)
	if system == "peer" {
		cluster := harness.UpWith(t, harness.Tool("peer"), 3, "--kube-apiserver", harness.Newest.Program("kube-apiserver"))
		// The peer is spared client certificates, which it would verify on every request, and authorization.
		cluster.Cert = ""
		return cluster, cluster.AllCaches
	}
	caches, edges := 3, 0
	if system == "edges" {
		caches, edges = 1, 3
	}
	cluster := harness.UpWith(t, harness.TidemarkProgram(), caches, "--tls", "--edges", strconv.Itoa(edges))
	names := make([]string, *count)
	for i := range names {
		names[i] = nodeName(i)
	}
	harness.MustRun(t, "", harness.TidemarkProgram(), "certs", "--dir", filepath.Dir(cluster.CA), "--node", strings.Join(names, ","))
	rights := harness.WriteFile(t, "[[collection]]\ngroup = 'coordination.k8s.io'\nplural = 'leases'\nowner = 'metadata.name'\nowner-writes = 'all'\nowner-namespaces = ['default']")
	harness.MustRun(t, "", harness.TidemarkProgram(), "collections", "apply", rights, "--cluster", filepath.Dir(cluster.Kubeconfig))
	return cluster, cluster.AllCaches[len(cluster.AllCaches)-3:]
}

func nodeName(number int) string { return fmt.Sprint("n", number) }

type node struct {
	client.LeaseInterface
	sync.Mutex
	latest *coordination.Lease // Of all that were acknowledged.
}

// join connects every node, and has it create its Lease.
func join(t harness.T, cluster harness.Tidemark, servers []*harness.Server) []*node {
	nodes := make([]*node, *count)
	var joining errgroup.Group
	joining.SetLimit(64)
	for i := range nodes {
		// client-go shares no connection among clients with a dialer of their own.
		config := &rest.Config{Host: servers[i%len(servers)].HTTP, QPS: -1, Dial: (&net.Dialer{}).DialContext}
		if config.CAFile = cluster.CA; cluster.Cert != "" {
			files := filepath.Join(filepath.Dir(cluster.CA), "node-"+nodeName(i))
			config.CertFile, config.KeyFile = files+".crt", files+".key"
		}
		nodes[i] = &node{LeaseInterface: client.NewForConfigOrDie(config).Leases("default")}
		name := nodeName(i)
		lease := &coordination.Lease{ObjectMeta: meta.ObjectMeta{Name: name}, Spec: coordination.LeaseSpec{HolderIdentity: &name, LeaseDurationSeconds: new(int32(40))}}
		create := func() (err error) {
			nodes[i].latest, err = nodes[i].Create(t.Context(), lease, meta.CreateOptions{})
			return err
		}
		if i < len(servers) {
			// A server takes a moment to learn of the namespace, or of the nodes' rights.
			harness.Eventually(t, create)
		} else {
			joining.Go(create)
		}
	}
	require.NoError(t, joining.Wait())
	return nodes
}

// beat sends heartbeats on a fixed schedule, however slowly they are answered. A latency runs from when it was due.
func beat(t harness.T, nodes []*node) (latencies []time.Duration, took time.Duration) {
	latencies = make([]time.Duration, int(*rate*length.Seconds()))
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), *skew, 1, uint64(len(nodes)-1))
	var beating errgroup.Group
	beating.SetLimit(*burst)
	began := time.Now()
	for i := range latencies {
		due := began.Add(time.Duration(float64(i) / *rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		owner := i % len(nodes)
		if zipf != nil {
			owner = int(zipf.Uint64())
		}
		beating.Go(func() error {
			renewed := due.UTC().Truncate(time.Microsecond)
			patch := fmt.Appendf(nil, `{"spec":{"renewTime":%q}}`, renewed.Format(meta.RFC3339Micro))
			lease, err := nodes[owner].Patch(t.Context(), nodeName(owner), types.MergePatchType, patch, meta.PatchOptions{})
			latencies[i] = time.Since(due)
			if err != nil || !lease.Spec.RenewTime.Time.Equal(renewed) {
				return cmp.Or(err, fmt.Errorf("the heartbeat of %v was answered with %v", renewed, lease))
			}
			nodes[owner].note(lease)
			return nil
		})
	}
	require.NoError(t, beating.Wait())
	return latencies, time.Since(began)
}

func (n *node) note(lease *coordination.Lease) {
	revision := func(lease *coordination.Lease) int {
		number, _ := strconv.Atoi(lease.ResourceVersion) // checkLeases would notice.
		return number
	}
	n.Lock()
	defer n.Unlock()
	if revision(lease) > revision(n.latest) {
		n.latest = lease
	}
}

// checkLeases demands that each Lease is as its last acknowledged heartbeat left it.
func checkLeases(t harness.T, nodes []*node) {
	for _, n := range nodes {
		lease, err := n.Get(t.Context(), n.latest.Name, meta.GetOptions{})
		require.NoError(t, err)
		require.Equal(t, n.latest, lease)
	}
}

func cpuSeconds(t harness.T, servers []*harness.Server) (seconds float64) {
	for _, server := range servers {
		process, err := procfs.NewProc(server.PID)
		require.NoError(t, err)
		stat, err := process.Stat()
		require.NoError(t, err)
		seconds += stat.CPUTime()
	}
	return seconds
}
