package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

// informers runs a fleet of default informers against Tidemark, and then against kube-apiserver on etcd.
func informers(args []string, figures *table) {
	flags := flag.NewFlagSet("informers", flag.ExitOnError)
	var load workload
	load.define(flags, 1000, 40000)
	controllers := flags.Int("controllers", 3, "informers of all pods")
	systems := subset(flags, "systems", "tidemark,peer", "tidemark", "peer")
	scenarios := subset(flags, "scenarios", "lone,resume-refused,relist-refused,resume-socket,relist-socket",
		append([]string{"lone"}, restartScenarios...)...)
	var storage string
	choice(flags, &storage, "storage", "how pods are stored", runtime.ContentTypeProtobuf, runtime.ContentTypeJSON)
	load.parse(flags, args)
	figures.title = fmt.Sprintf("%s, %d controllers, stored as %s", &load, *controllers, storage)

	for _, system := range *systems {
		harness.Script(func(t harness.T) {
			cluster := startSystem(t, system, &load)
			s := &storm{
				T: t, workload: &load, record: figures.column(system),
				tier:   &tier{servers: cluster.AllCaches, needsHealthCheck: system == "peer"},
				writer: fleet.NewWriter(load.Population, cluster.Writer(t), serializer(storage).Serializer),
			}
			require.NoError(t, s.writer.Load(t.Context()))
			connect := func(identity string) *rest.Config {
				config := &rest.Config{Host: cluster.Cache.HTTP, Dial: s.dial}
				config.CAData = read(t, cluster.CA)
				// The peer is spared client certificates, which it would verify on every request.
				if system == "tidemark" {
					files := filepath.Join(filepath.Dir(cluster.CA), identity)
					config.CertData, config.KeyData = read(t, files+".crt"), read(t, files+".key")
				}
				return config
			}
			allKeys, keysByNode := load.Keys()
			controller := func(ctx context.Context, config *rest.Config) client { return s.followPods(ctx, config, "", allKeys) }
			s.start = func(ctx context.Context) clients {
				all := clients{}
				for range *controllers {
					all["controllers"] = append(all["controllers"], controller(ctx, connect("controller")))
				}
				for node, keys := range keysByNode {
					name := fleet.NodeName(node)
					all["agents"] = append(all["agents"], s.followPods(ctx, connect("node-"+name), "spec.nodeName="+name, keys))
				}
				return all
			}
			for _, scenario := range *scenarios {
				if scenario == "lone" {
					s.lone(controller, func() *rest.Config { return connect("controller") })
				} else {
					s.restart(scenario)
				}
			}
		})
	}
}

// startSystem starts three stores and three servers in front of them.
func startSystem(t harness.T, system string, load *workload) harness.Tidemark {
	if system == "peer" {
		// Tidemark does not compress on loopback, where that only costs time, so the peer need not either.
		return harness.UpWith(t, harness.Tool("peer"), 3, "--kube-apiserver", load.release.Program("kube-apiserver"),
			"--", "--feature-gates=APIResponseCompression=false")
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

func (s *storm) followPods(ctx context.Context, config *rest.Config, fields string, keys []string) client {
	pods := kubelet.Pods(kubernetes.NewForConfigOrDie(fleet.Observed(config)), fields)
	return client{fleet.Follow(ctx, pods.Source, pods.Example, &s.writer.Ledger, keys)}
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
