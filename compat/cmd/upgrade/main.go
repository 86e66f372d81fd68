// Command upgrade takes the steps of CHANGELOG.md, from 0.7.0 to this build, while stock informers
// follow changing pods through HAProxy. It fails if an informer lists again, or misses or repeats a write.
// scripts/upgrade runs it.
package main

import (
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

var (
	earlierProgram = flag.String("from", "", "the earlier release's `binary`")
	earlierSource  = flag.String("source", "", "the `directory` with that release's deploy/ and scripts/")
	only           = flag.String("only", "caches,edges,etcd,kubernetes", "the `installations` to upgrade")
)

var installations = map[string]func(harness.T){
	"caches":     func(t harness.T) { standalone(t, "0") },
	"edges":      func(t harness.T) { standalone(t, "3") },
	"etcd":       inFrontOfEtcd,
	"kubernetes": inFrontOfKubeAPIServer,
}

const (
	fullCaches = 3
	// eachMix is how long the load runs on each mix of the two releases.
	eachMix = 6 * time.Second
)

func main() {
	flag.Parse()
	if *earlierProgram == "" || *earlierSource == "" {
		log.Fatal("give -from and -source")
	}
	for name := range strings.SplitSeq(*only, ",") {
		upgrade, exists := installations[name]
		if !exists {
			log.Fatalf("-only: there is no installation %q", name)
		}
		harness.Script(upgrade)
		log.Print("PASS ", name)
	}
}

func standalone(t harness.T, edges string) {
	c := harness.UpWith(t, *earlierProgram, fullCaches, "--tls", "--edges", edges)
	behindBalancer := c.AllCaches[len(c.AllCaches)-fullCaches:]
	balancer := startBalancer(t, *earlierSource, behindBalancer)
	load := startLoad(t, c.Description, c.Description, balancer)

	run(t, c.Description, *earlierProgram, "backup", filepath.Join(t.TempDir(), "backup"))
	restartEach(t, slices.Concat(c.Members, c.AllCaches), c.Description, c.AllCaches)
	balancer.restartWith(harness.InRepository("."))
	load.finish()
}

func inFrontOfEtcd(t harness.T) {
	etcd := harness.OnEtcd.Start(t, 3)
	var caches []*harness.Server
	for range fullCaches {
		cache := harness.NewCache(t, etcd.Endpoints()...)
		cache.Argv = append(cache.Argv, "--insecure", "--upstream-ca", etcd.CA, "--upstream-cert", etcd.Cert, "--upstream-key", etcd.Key)
		caches = append(caches, cache)
	}
	startEarlier(caches)
	balancer := startBalancer(t, *earlierSource, caches)
	load := startLoad(t, etcd, cluster.Description{}, balancer)

	restartEach(t, caches, etcd, caches)
	balancer.restartWith(harness.InRepository("."))
	load.finish()
}

func inFrontOfKubeAPIServer(t harness.T) {
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 3), 2)
	rights := filepath.Join(*earlierSource, "deploy/kubernetes/rights.yaml")
	harness.MustRun(t, "", harness.Kubectl(t, harness.Kubeconfig(t, plane.URL(), plane.Admin), "apply", "-f", rights)...)
	caches := startEarlier(plane.NewCaches(fullCaches))
	balancer := startBalancer(t, *earlierSource, caches)
	load := startLoad(t, plane.Store, plane.Admin, balancer)

	restartEach(t, caches, plane.Admin, caches)
	plane.GrantCachesTheirRights()
	balancer.restartWith(harness.InRepository("."))
	load.finish()
}

func startEarlier(servers []*harness.Server) []*harness.Server {
	for _, server := range servers {
		server.Argv[0] = *earlierProgram
	}
	return harness.StartAll(servers)
}

// restartEach follows the runbook: one server at a time, and `tidemark status` must succeed before the next.
func restartEach(t harness.T, servers []*harness.Server, admin cluster.Description, caches []*harness.Server) {
	var urls []string
	for _, cache := range caches {
		urls = append(urls, cache.HTTP)
	}
	for _, server := range servers {
		t.Logf("upgrading %s", server.Name)
		server.Stop(syscall.SIGTERM)
		server.Argv[0] = harness.TidemarkProgram()
		server.Launch().Await()
		for line := range strings.Lines(run(t, admin, server.Argv[0], "status", "--cache-urls", strings.Join(urls, ","))) {
			if strings.Contains(line, "PROBLEM") {
				t.Logf("%s", line)
			}
		}
		time.Sleep(eachMix)
	}
}

// run repeats an operator's command until it succeeds, and returns what it printed.
func run(t harness.T, admin cluster.Description, argv ...string) (output string) {
	if admin.CA != "" {
		argv = append(argv, "--ca", admin.CA, "--cert", admin.Cert, "--key", admin.Key)
	}
	if len(admin.Stores) > 0 {
		argv = append(argv, "--endpoints", strings.Join(admin.Endpoints(), ","))
	}
	harness.Eventually(t, func() (err error) {
		if output, err = harness.Run(t, "", argv...); err != nil {
			return fmt.Errorf("%v: %w\n%s", argv, err, output)
		}
		return nil
	})
	return output
}
