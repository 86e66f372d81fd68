package main

import (
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/fleet"
)

// run is what all scenarios share: a fleet that syncs under writes, and is checked in the end.
type run struct {
	*storm
	scenario   string
	stopWrites func() []fleet.Timing
}

// begin starts the writes and a new fleet, behind the balancer that the scenario's last word names. It returns once the fleet is in sync.
func (s *storm) begin(scenario string) run {
	s.balancing.Holds, s.balancing.IsHAProxy = strings.HasSuffix(scenario, "-prompt"), strings.HasSuffix(scenario, "-haproxy")
	for _, server := range s.servers {
		s.admit(server, true)
	}
	stopWrites := s.churn()
	began := time.Now()
	s.crew.tell("Start", None{})
	s.awaitSync(began)
	if s.onceInSync != nil {
		s.onceInSync()
	}
	time.Sleep(settling)
	if s.plane != nil {
		s.recordUsage()
	}
	return run{s, scenario, stopWrites}
}

func (s *storm) awaitSync(start time.Time) {
	for class, times := range s.crew.await(Question{Start: start}) {
		require.False(s, math.IsInf(quantile(times, 1), 1), "the %s never synced with running servers", class)
	}
	log.Printf("the fleet is in sync after %.0f s", time.Since(start).Seconds())
}

// recordTimes records each class's sorted times.
func (s *storm) recordTimes(scenario string, seconds map[string][]float64, measure string) {
	for _, class := range slices.Sorted(maps.Keys(seconds)) {
		times := seconds[class]
		s.record(fmt.Sprintf("%s: %s %s, p50 p99 last, s", scenario, class, measure), "%.2f %.2f %.2f", quantile(times, 0.5), quantile(times, 0.99), quantile(times, 1))
	}
}

func (s *storm) recordRelists(scenario string, since time.Time) Relists {
	relists := s.crew.relists(since)
	s.record(scenario+": informers that listed again: all, of pods, %", "%.2f %.2f", relists.percent(), relists["pods"].percent())
	return relists
}

// end records what became of requests and writes, checks every informer, and stops the fleet. The servers went away
// at stopped, began to come back at start, and the fleet was fresh at fresh.
func (r run) end(stopped, start, fresh time.Time) {
	traffic := r.crew.takeTraffic()
	r.record(r.scenario+": handshakes for a node", "%.2f", float64(traffic.Handshakes)/float64(r.Nodes))
	r.record(r.scenario+": requests from the kill on: unanswered, refused", "%d %d", traffic.Unanswered, traffic.Refused)
	writes := slices.DeleteFunc(r.stopWrites(), func(write fleet.Timing) bool { return write.Due.After(fresh) })
	sinceStart := millisecondsSince(start, writes)
	r.record(r.scenario+": write p99 from the kill on, ms", "%.0f", quantile(millisecondsSince(stopped, writes), 0.99))
	r.record(r.scenario+": writes from the start on, p99 last, ms", "%.0f %.0f", quantile(sinceStart, 0.99), quantile(sinceStart, 1))
	log.Print("the slowest write of each second, ms: ", slowestBySecond(start, writes))
	r.saveTrace(start, writes)
	if r.pods.Delegate != nil {
		r.recordPile(r.scenario, start, writes)
	}
	refused := slices.DeleteFunc(writes, func(write fleet.Timing) bool { return !write.WasRefused })
	r.record(r.scenario+": writes that the store refused at first", "%d", len(refused))
	if r.plane != nil {
		failures := r.crew.failures(start)
		r.record(r.scenario+": failed from the start on: lease renewals, kubelets' writes", "%d %d", failures.Renewals, failures.Writes)
	}
	waits := r.crew.check()
	r.record(r.scenario+": an informer's longest wait for a write, p99 last, s", "%.2f %.2f", quantile(waits, 0.99), quantile(waits, 1))
	log.Print("every informer holds what was written")
	r.crew.tell("Stop", None{})
}
