package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

// restoreScenario restores etcd without a bump, so that the caches refuse every revision until the restore is accepted.
const restoreScenario = "restore-prompt"

// restore records what the fleet costs before such a restore and in the two minutes after it. The backup has every
// write of the ledgers, which therefore still hold.
func (s *storm) restore(plane *harness.ControlPlane, etcds []*harness.Server, store cluster.Description) {
	s.balancing.Holds = true
	for _, server := range s.servers {
		s.admit(server, true)
	}
	began := time.Now()
	s.crew.tell("Start", None{})
	defer s.crew.tell("Stop", None{})
	s.crew.await(Question{Start: began})
	s.recordCosts("before", 20*time.Second, plane, etcds)

	backup := filepath.Join(s.TempDir(), "backup")
	harness.MustRun(s, "", harness.Tool("etcdctl"), "--endpoints", etcds[0].Endpoint, "--cacert", store.CA, "--cert", store.Cert, "--key", store.Key,
		"--command-timeout=2m", "snapshot", "save", backup)
	s.stop(slices.Concat(plane.APIServers, etcds), syscall.SIGKILL)
	for _, etcd := range etcds {
		require.NoError(s, os.RemoveAll(etcd.DataDir))
		restore := []string{harness.Tool("etcdutl"), "snapshot", "restore", backup, "--name", etcd.Name, "--data-dir", etcd.DataDir}
		for _, flag := range etcd.Argv {
			if strings.HasPrefix(flag, "--initial-") {
				restore = append(restore, flag)
			}
		}
		harness.MustRun(s, "", restore...)
	}
	restored := time.Now()
	harness.StartAll(etcds)
	harness.StartAll(plane.APIServers)
	s.servers[0].AwaitOutput("tidemark accept-restore")
	s.recordCosts("first minute", time.Minute, plane, etcds)
	s.recordCosts("second minute", time.Minute, plane, etcds)

	harness.MustRun(s, "", harness.TidemarkProgram(), "accept-restore", "--etcd-servers", etcds[0].Endpoint,
		"--etcd-cafile", store.CA, "--etcd-certfile", store.Cert, "--etcd-keyfile", store.Key)
	accepted := time.Since(restored).Seconds()
	for class, times := range s.crew.await(Question{Start: restored}) {
		s.record("the restore was accepted after, s", "%.0f", accepted)
		s.record(class+" fresh after the restore, p50 p99 last, s", "%.0f %.0f %.0f", quantile(times, 0.5), quantile(times, 0.99), quantile(times, 1))
	}
	s.crew.check()
}

// recordCosts measures the servers for a while, under writes.
func (s *storm) recordCosts(when string, period time.Duration, plane *harness.ControlPlane, etcds []*harness.Server) {
	log.Printf("measuring: %s", when)
	measure := func(name string, servers []*harness.Server) (finish func()) {
		before, _ := s.usage(servers)
		return func() {
			after, gigabytes := s.usage(servers)
			s.record(when+": "+name+", cores and GB", "%.2f %.2f", (after-before)/period.Seconds(), gigabytes)
		}
	}
	before, began, stopWrites := s.requests(plane.APIServers), time.Now(), s.churn()
	finishes := []func(){measure("caches", s.servers), measure("kube-apiservers", plane.APIServers), measure("etcds", etcds)}
	time.Sleep(period)
	for _, finish := range finishes {
		finish()
	}
	s.record(when+": write p99, ms", "%.0f", quantile(millisecondsSince(began, stopWrites()), 0.99))
	s.record(when+": informers that listed, %", "%.1f", s.crew.relists(began).percent())
	counts := s.requestsSince(before, plane.APIServers)
	var commonest []string
	for _, name := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })[:5] {
		commonest = append(commonest, fmt.Sprintf("%.0f %s", counts[name]/period.Seconds(), name))
	}
	s.record(when+": requests a second at kube-apiserver", "%s", strings.Join(commonest, ", "))
	machine, err := procfs.NewDefaultFS()
	require.NoError(s, err)
	load, err := machine.LoadAvg()
	require.NoError(s, err)
	s.record(when+": the machine's load", "%.0f", load.Load1)
}
