package main

import (
	"time"

	"tidemark/compat/internal/harness"
)

// In these scenarios nothing fails.
var calmScenarios = []string{"calm-haproxy", "calm-prompt"}

// heartbeat is one whole round of the nodes' leases.
const heartbeat = 10 * time.Second

// stayCalm records what the control plane costs once the work of the first sync is over.
func (s *storm) stayCalm(scenario string) {
	run := s.begin(scenario)
	time.Sleep(aftermath)
	s.crew.takeTraffic()
	start := time.Now()
	s.recordCores(scenario, s.watchUsage(3*heartbeat))
	s.recordRelists(scenario, start)
	run.end(start, start, time.Now())
}

// recordUsage measures the servers before a scenario's fault.
func (s *storm) recordUsage() {
	sent := s.countSent()
	usage := s.watchUsage(heartbeat)
	bytes, writes := sent()
	s.usualBytesPerWrite = bytes / max(1, writes)
	s.record("steady: all kube-apiservers, cores and GB", "%.2f %.2f", usage.apiServers.cores, usage.apiServers.gigabytes)
	if !s.isKubeAPIServer {
		s.record("steady: all caches, cores and GB", "%.2f %.2f", usage.caches.cores, usage.caches.gigabytes)
	}
	s.recordCores("before the fault", usage)
}

type groupUsage struct{ cores, gigabytes float64 }

type planeUsage struct{ caches, stores, apiServers groupUsage }

// watchUsage gives the mean cores over a period, and the resident memory at its end.
func (s *storm) watchUsage(period time.Duration) (usage planeUsage) {
	measure := func(into *groupUsage, servers []*harness.Server) (finish func()) {
		before, _ := s.usage(servers)
		return func() {
			after, gigabytes := s.usage(servers)
			*into = groupUsage{(after - before) / period.Seconds(), gigabytes}
		}
	}
	defer measure(&usage.caches, s.caches())()
	defer measure(&usage.stores, s.stores)()
	defer measure(&usage.apiServers, s.plane.APIServers)()
	time.Sleep(period)
	return usage
}

func (s *storm) recordCores(when string, usage planeUsage) {
	// The stores of a layout are out of sight.
	if s.stores != nil {
		caches, stores, apiServers := usage.caches.cores, usage.stores.cores, usage.apiServers.cores
		s.record(when+": cores of caches, store, kube-apiservers, all", "%.2f %.2f %.2f %.2f", caches, stores, apiServers, caches+stores+apiServers)
	}
}
