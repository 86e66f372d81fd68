package main

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// settling lets every watch grow old enough that client-go resumes it, should it break.
const settling = 3 * time.Second

// A scenario is named by what the clients do and by what they meet during the outage, as in "resume-socket".
// Clients that "resume" keep their informers; to "relist", they are replaced by new ones when the servers die.
// They are "refused" and back off as client-go does, or retry at "prompt" intervals, or wait in an inherited "socket",
// or go through a real "haproxy".
// In a "rolling" restart the servers stop gracefully, one at a time. When "flapping", they are killed three times in a row.
var restartScenarios = []string{"resume-refused", "relist-refused", "resume-prompt", "relist-prompt", "resume-socket", "relist-socket", "resume-haproxy", "relist-haproxy",
	"rolling-prompt", "rolling-haproxy", "flapping-prompt"}

// storm is a fleet on a tier, under writes.
type storm struct {
	harness.T
	*workload
	tier
	crew crew
	// endpointSlices is nil if nobody reads any.
	pods, endpointSlices *fleet.Writer
	writersClient        *clientv3.Client
	record               recorder
	noteRestart          func(scenario string, start time.Time, seconds map[string][]float64)
	tracer               tracer
	// administrator, if set, reads while the fleet comes back.
	administrator *rest.Config
	// plane and the rest are set only for a real control plane. etcds are the stores if those are etcd.
	plane         *harness.ControlPlane
	stores, etcds []*harness.Server
	etcdTraffic
	// machines are set only if one is to be lost.
	machines harness.Machines
	// onceInSync, if set, runs whenever a new fleet has synced.
	onceInSync func()
}

// restart restarts all servers under a fleet that is in sync, and records how soon the fleet is fresh again.
func (s *storm) restart(scenario string) {
	behaviour, meets, _ := strings.Cut(scenario, "-")
	s.isRolling = behaviour == "rolling"
	if meets == "haproxy" && s.isKubeAPIServer {
		s.record(scenario+": restart", "the balancer's file is for caches")
		return
	}
	if meets == "socket" {
		if s.isKubeAPIServer {
			s.record(scenario+": restart", "cannot inherit a socket")
			return
		}
		defer s.inheritSockets()()
	}
	run := s.begin(scenario)
	whenFresh, stopReading, recordCopies := func() {}, func() {}, func() {}
	if s.plane != nil {
		whenFresh = s.measureRestart(scenario)
	}
	var apiServerReady time.Time

	s.crew.takeTraffic()
	stopped := time.Now()
	question, measure := Question{Start: stopped, OfInterruptions: true}, "longest interruption"
	if s.isRolling {
		for i := range s.servers {
			s.stop(s.withThoseBehind(i, i+1), syscall.SIGTERM)
			s.start(s.withThoseBehind(i, i+1))
			time.Sleep(settling)
		}
	} else if s.isElsewhere {
		var awaitReturn func() time.Time
		stopped, awaitReturn = awaitOutage(s.servers)
		s.crew.tell("StartAddOns", None{})
		question, measure = Question{Start: awaitReturn()}, "fresh"
		stopReading = s.readAsAdministrator(scenario)
	} else {
		all := s.withThoseBehind(0, len(s.servers))
		s.stop(all, syscall.SIGKILL)
		if behaviour == "relist" {
			s.crew.tell("Start", None{})
		}
		s.crew.tell("StartAddOns", None{})
		if behaviour == "flapping" {
			// Each life is too short for client-go to trust a watch that brought nothing.
			for range 2 {
				s.start(all)
				time.Sleep(time.Second / 3)
				s.stop(all, syscall.SIGKILL)
			}
		}
		// etcd's counters are read while there is time for it, so that the outage does not grow.
		time.Sleep(time.Until(stopped.Add(s.outage - time.Second/2)))
		recordCopies = s.measureCopies(scenario)
		time.Sleep(time.Until(stopped.Add(s.outage)))
		question, measure = Question{Start: time.Now()}, "fresh"
		stopReading = s.readAsAdministrator(scenario)
		apiServerReady = s.start(all)
	}
	seconds := s.crew.await(question)
	fresh := time.Now()
	if !s.isRolling {
		s.noteRestart(scenario, question.Start, seconds)
	}

	s.recordTimes(scenario, seconds, measure)
	if !apiServerReady.IsZero() {
		s.recordFromReadiness(scenario, seconds, apiServerReady.Sub(question.Start).Seconds())
	}
	if behaviour != "relist" {
		s.recordRelists(scenario, stopped)
	}
	stopReading()
	whenFresh()
	recordCopies()
	run.end(stopped, question.Start, fresh)
}

// recordFromReadiness records the times to fresh less the seconds that the first kube-apiserver took to be ready, which no cache can shorten.
func (s *storm) recordFromReadiness(scenario string, seconds map[string][]float64, ready float64) {
	s.record(scenario+": the first kube-apiserver's readiness, s", "%.2f", ready)
	for _, class := range []string{nodeClass, controllerClass} {
		if times := seconds[class]; times != nil {
			s.record(scenario+": from that readiness on, "+class+", p50 p99 last, s", "%.2f %.2f %.2f",
				quantile(times, 0.5)-ready, quantile(times, 0.99)-ready, quantile(times, 1)-ready)
		}
	}
}

// churn starts the writes. The function that it returns stops them.
func (s *storm) churn() (stop func() []fleet.Timing) {
	stops := []func() ([]fleet.Timing, error){s.pods.Churn(s.Context(), s.writesPerSecond)}
	if s.endpointSlices != nil {
		stops = append(stops, s.endpointSlices.Churn(s.Context(), s.sliceWritesPerSecond))
	}
	return func() (all []fleet.Timing) {
		for _, stop := range stops {
			timings, err := stop()
			require.NoError(s, err, "a write failed, so the ledger is incomplete")
			all = append(all, timings...)
		}
		return all
	}
}

// millisecondsSince gives the sorted latencies of the writes that were due from start on.
func millisecondsSince(start time.Time, writes []fleet.Timing) []float64 {
	latencies := []float64{0}
	for _, write := range writes {
		if write.Due.After(start) {
			latencies = append(latencies, write.Took.Seconds()*1000)
		}
	}
	slices.Sort(latencies)
	return latencies
}

// slowestBySecond gives the longest latency among the writes that were due in each second from start on, in milliseconds.
func slowestBySecond(start time.Time, writes []fleet.Timing) (slowest []int64) {
	for _, write := range writes {
		if write.Due.After(start) {
			second := int(write.Due.Sub(start).Seconds())
			slowest = append(slowest, make([]int64, max(0, second+1-len(slowest)))...)
			slowest[second] = max(slowest[second], write.Took.Milliseconds())
		}
	}
	return slowest
}

func quantile[V any](sorted []V, q float64) V {
	return sorted[max(0, int(math.Ceil(q*float64(len(sorted))))-1)]
}
