package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/record"
)

// managedRun is one scenario on a control plane of its own, which gives the caches only its API.
type managedRun struct {
	storm
	*harness.Managed
	objects record.ConfigMaps
	writer  *fleet.Writer
	etcd    *clientv3.Client
	token   string
	period  time.Duration
	ways    ways
	// isCustom says that the config maps are a custom resource.
	isCustom bool
}

// managed measures caches that have only the Kubernetes API, in front of three kube-apiservers behind a balancer.
func managed(args []string, figures *table) {
	flags := flag.NewFlagSet("managed", flag.ExitOnError)
	load := workload{pins: pins{}}
	flags.Uint64Var(&load.Seed, "seed", rand.Uint64N(1e6), "draws the writes; new for each run unless given")
	flags.IntVar(&load.Nodes, "clients", 2000, "pods of a daemon set, each with a connection of its own")
	objects := flags.Int("objects", 20000, "config maps of about 1 KB, 100 to a namespace")
	flags.Float64Var(&load.writesPerSecond, "writes", 3000, "writes of config maps a second, except in a storm")
	flags.DurationVar(&load.outage, "outage", 25*time.Second, "how long all caches stay away")
	period := flags.Duration("period", 5*time.Second, "how long a kube-apiserver is frozen; the barrier is timed for several times as long")
	flags.BoolVar(&load.verbose, "v", false, "print the logs of client-go and of the caches")
	flags.Var(load.pins, "pin", "keeps the apiservers, caches or stores on some cores, as in caches=0-7; can be repeated")
	choice(flags, (*string)(&load.release), "kubernetes", "kube-apiserver's release", string(harness.Newest), string(harness.Oldest))
	cacheFlags := flags.String("cache-flags", "", "further flags for the caches, separated by spaces")
	scenarios := subset(flags, "scenarios", "streamed,streamed-direct,barrier,outage,faults",
		"streamed", "streamed-direct", "listed", "listed-direct", "barrier", "barrier-custom", "outage", "faults")
	_ = flags.Parse(args)
	if flags.NArg() > 0 || load.Nodes < 1 || *objects < 100 || load.writesPerSecond <= 0 {
		log.Fatal("-clients and -writes must be positive, -objects at least 100, and nothing may follow the flags")
	}
	setVerbose(load.verbose)
	figures.title = fmt.Sprintf("seed %d, %d clients, %d config maps, %g writes a second, Kubernetes %s", load.Seed, load.Nodes, *objects, load.writesPerSecond, load.release)
	column := figures.column("")

	for _, scenario := range *scenarios {
		harness.Script(func(t harness.T) {
			note := func(row, format string, args ...any) { column(scenario+": "+row, format, args...) }
			m := &managedRun{storm: storm{T: t, workload: &load, record: note}, objects: record.ConfigMaps(*objects), period: *period}
			name, isDirect := strings.CutSuffix(scenario, "-direct")
			name, m.isCustom = strings.CutSuffix(name, "-custom")
			m.setUp(isDirect, strings.Fields(*cacheFlags))
			map[string]func(){
				"streamed": func() { m.startAtOnce(streamState) },
				"listed":   func() { m.startAtOnce(listThenWatch) },
				"barrier":  m.timeBarrier,
				"outage":   m.restartCaches,
				"faults":   m.breakAPIServers,
			}[name]()
		})
	}
}

func (m *managedRun) setUp(isDirect bool, cacheFlags []string) {
	members, store := harness.OnEtcd.StartMembers(m, 1)
	m.etcd = harness.EtcdClient(m, store, store.Endpoints()...)
	m.writer = fleet.NewWriter(m.objects, m.Seed, m.etcd, serializer(runtime.ContentTypeProtobuf).Serializer)
	if m.isCustom {
		m.writer = fleet.NewWriter(record.CustomMaps{ConfigMaps: m.objects}, m.Seed, m.etcd, serializer(runtime.ContentTypeJSON).Serializer)
	}
	m.writer.RetriesRefusals = true
	require.NoError(m, m.writer.Load(m.Context()))
	m.Managed = m.release.StartControlPlane(m, store, 3).Install()
	m.token, m.servers = m.NewReader(), m.APIServers
	if m.isCustom {
		m.Kubectl("create clusterrolebinding all-kinds --clusterrole=reader --serviceaccount=tidemark:tidemark")
		m.Kubectl("create -f " + harness.WriteFile(m, record.CustomDefinition))
		m.Kubectl("wait --for=jsonpath={.status.acceptedNames.kind}=ConfigMap --for=condition=Established crd/configmaps.example.com")
	}
	m.pin("stores", members...)
	m.pin("apiservers", m.APIServers...)
	if !isDirect {
		m.servers = m.StartCaches(3, cacheFlags...)
		m.pin("caches", m.servers...)
		for _, cache := range m.servers {
			if m.verbose {
				m.Cleanup(func() { log.Print(cache.Log()) })
			}
		}
	}
	// As in any real cluster, etcd's revision keeps moving while the config maps stand still.
	go func() {
		for ; m.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = m.etcd.Put(m.Context(), "/other", "")
		}
	}()
}

// config is that of a client with a connection of its own, to any of the servers.
func (m *managedRun) config(token string) *rest.Config {
	config := m.TokenConfig(m.servers[0].HTTP, token)
	// Tidemark does not compress on loopback, so kube-apiserver need not either.
	config.DisableCompression = true
	config.Dial = func(context.Context, string, string) (net.Conn, error) {
		return harness.DialAny(harness.Addresses(m.servers))
	}
	config.Wrap(m.ways.counting)
	return config
}

func (m *managedRun) client() kubernetes.Interface {
	if m.isCustom {
		return record.CustomClient(m.config(m.token))
	}
	return kubernetes.NewForConfigOrDie(m.config(m.token))
}

// write starts the writes, and returns the function that stops them.
func (m *managedRun) write(perSecond float64) (stop func() (reached float64)) {
	began, stopWrites := time.Now(), m.writer.Churn(m.Context(), perSecond)
	return func() float64 {
		latencies, err := stopWrites()
		require.NoError(m, err, "a write failed, so the ledger is incomplete")
		return float64(len(latencies)) / time.Since(began).Seconds()
	}
}
