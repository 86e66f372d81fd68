package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// informers runs a fleet of default informers against Tidemark, and then against kube-apiserver on etcd.
func informers(args []string, figures *table) {
	flags := flag.NewFlagSet("informers", flag.ExitOnError)
	var load workload
	load.define(flags, 1000, 40000, "")
	controllers := flags.Int("controllers", 3, "informers of all pods")
	systems := subset(flags, "systems", "tidemark,peer", "tidemark", "peer")
	scenarios := subset(flags, "scenarios", "lone,resume-refused,relist-refused,resume-socket,relist-socket",
		append([]string{"lone"}, restartScenarios...)...)
	var storage string
	choice(flags, &storage, "storage", "how pods are stored", runtime.ContentTypeProtobuf, runtime.ContentTypeJSON)
	peerFlags := flags.String("peer-flags", "", "further flags for the kube-apiservers, separated by spaces")
	figures.defineFile(flags)
	load.parse(flags, args)
	figures.title = fmt.Sprintf("%s, %d controllers, stored as %s", &load, *controllers, storage)

	for _, system := range *systems {
		harness.Script(func(t harness.T) {
			cluster := startSystem(t, system, &load, strings.Fields(*peerFlags))
			s := &storm{T: t, workload: &load, record: figures.column(system), noteRestart: figures.noter(system), tier: tier{servers: cluster.AllCaches, trust: cluster.Description}}
			s.isKubeAPIServer = system == "peer"
			s.pin("stores", cluster.Members...)
			if s.isKubeAPIServer {
				s.pin("apiservers", s.servers...)
			} else {
				s.pin("caches", s.servers...)
			}
			s.pods = fleet.NewWriter(load.Population, load.Seed, cluster.Writer(t), serializer(storage).Serializer)
			s.pods.RetriesRefusals = true
			require.NoError(t, s.pods.Load(t.Context()))
			identity := func(name string) pki.Pair {
				// The peer is spared client certificates, which it would verify on every request.
				if system == "peer" {
					return pki.Pair{}
				}
				files := filepath.Join(filepath.Dir(cluster.CA), name)
				return pki.Pair{Cert: read(t, files+".crt"), Key: read(t, files+".key")}
			}
			// A controller's decoding would hold up any agents in its process.
			shares := make([][]Member, load.workers)
			for number := range *controllers {
				shares = append(shares, []Member{{Class: controllerClass, Node: load.Nodes + number, Address: load.Nodes + number, Identity: identity("controller")}})
			}
			for node := range load.Nodes {
				agent := Member{Class: agentClass, Node: node, Address: node, Identity: identity("node-" + fleet.NodeName(node))}
				shares[node%load.workers] = append(shares[node%load.workers], agent)
			}
			s.hire("", shares, map[string]*collection{"pods": {ledger: &s.pods.Ledger}})
			for _, scenario := range *scenarios {
				if scenario == "lone" {
					s.lone(func() *rest.Config {
						return clientConfig(cluster.Cache.HTTP, read(t, cluster.CA), identity("controller"))
					})
				} else {
					s.restart(scenario)
				}
			}
		})
	}
}

// startSystem starts three stores and three servers in front of them.
func startSystem(t harness.T, system string, load *workload, peerFlags []string) harness.Tidemark {
	if system == "peer" {
		// Tidemark does not compress on loopback, where that only costs time, so the peer need not either.
		// Without streaming lists, its clients list and then watch, which it serves twice as fast.
		return harness.UpWith(t, harness.Tool("peer"), 3, append([]string{"--kube-apiserver", load.release.Program("kube-apiserver"),
			"--", "--feature-gates=APIResponseCompression=false,WatchList=false"}, peerFlags...)...)
	}
	cluster := harness.UpWith(t, harness.TidemarkProgram(), 3, "--tls")
	issue := []string{harness.TidemarkProgram(), "certs", "--dir", filepath.Dir(cluster.CA), "--reader", "controller"}
	var nodes []string
	for node := range load.Nodes {
		nodes = append(nodes, fleet.NodeName(node))
	}
	harness.MustRun(t, "", append(issue, "--node", strings.Join(nodes, ","))...)
	return cluster
}

func serializer(mediaType string) runtime.SerializerInfo {
	info, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), mediaType)
	return info
}

func read(t harness.T, path string) []byte {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return contents
}
