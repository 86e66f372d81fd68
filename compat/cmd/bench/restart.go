package main

import (
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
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
	record               recorder
	noteRestart          func(scenario string, start time.Time, seconds map[string][]float64)
	// administrator, if set, reads while the fleet comes back.
	administrator *rest.Config
	// whileSteady, if set, runs between the fleet's first sync and the restart.
	whileSteady func()
	// beforeRestart, if set, returns what to run once the fleet is fresh again.
	beforeRestart func(scenario string) (whenFresh func())
}

// restart restarts all servers under a fleet that is in sync, and records how soon the fleet is fresh again.
func (s *storm) restart(scenario string) {
	behaviour, meets, _ := strings.Cut(scenario, "-")
	s.balancing.Holds, s.isRolling = meets == "prompt", behaviour == "rolling"
	if s.balancing.IsHAProxy = meets == "haproxy"; s.balancing.IsHAProxy && s.isKubeAPIServer {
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
	for _, server := range s.servers {
		s.admit(server, true)
	}
	stopWrites := s.churn()
	began := time.Now()
	s.crew.tell("Start", None{})
	defer s.crew.tell("Stop", None{})
	for class, times := range s.crew.await(Question{Start: began}) {
		require.False(s, math.IsInf(quantile(times, 1), 1), "the %s never synced with running servers", class)
	}
	log.Printf("the fleet is in sync after %.0f s", time.Since(began).Seconds())
	time.Sleep(settling)
	if s.whileSteady != nil {
		s.whileSteady()
	}

	whenFresh, stopReading := func() {}, func() {}
	if s.beforeRestart != nil {
		whenFresh = s.beforeRestart(scenario)
	}

	s.crew.takeTraffic()
	stopped := time.Now()
	question, measure := Question{Start: stopped, OfInterruptions: true}, "longest interruption"
	if s.isRolling {
		for i := range s.servers {
			s.stop(s.machines(i, i+1), syscall.SIGTERM)
			s.start(s.machines(i, i+1))
			time.Sleep(settling)
		}
	} else if s.isElsewhere {
		var awaitReturn func() time.Time
		stopped, awaitReturn = awaitOutage(s.servers)
		s.crew.tell("StartAddOns", None{})
		question, measure = Question{Start: awaitReturn()}, "fresh"
		stopReading = s.readAsAdministrator(scenario)
	} else {
		all := s.machines(0, len(s.servers))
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
		time.Sleep(time.Until(stopped.Add(s.outage)))
		question, measure = Question{Start: time.Now()}, "fresh"
		stopReading = s.readAsAdministrator(scenario)
		s.start(all)
	}
	seconds := s.crew.await(question)
	fresh := time.Now()
	if !s.isRolling {
		s.noteRestart(scenario, question.Start, seconds)
	}

	for _, class := range slices.Sorted(maps.Keys(seconds)) {
		times := seconds[class]
		s.record(fmt.Sprintf("%s: %s %s, p50 p99 last, s", scenario, class, measure), "%.2f %.2f %.2f", quantile(times, 0.5), quantile(times, 0.99), quantile(times, 1))
	}
	if behaviour != "relist" {
		ofAll, ofPods := s.crew.percentRelisted(stopped)
		s.record(scenario+": informers that listed again: all, of pods, %", "%.2f %.2f", ofAll, ofPods)
	}
	stopReading()
	whenFresh()
	traffic := s.crew.takeTraffic()
	s.record(scenario+": handshakes for a node", "%.2f", float64(traffic.Handshakes)/float64(s.Nodes))
	s.record(scenario+": requests from the kill on: unanswered, refused", "%d %d", traffic.Unanswered, traffic.Refused)
	writes := slices.DeleteFunc(stopWrites(), func(write fleet.Timing) bool { return write.Due.After(fresh) })
	sinceStart := millisecondsSince(question.Start, writes)
	s.record(scenario+": write p99 from the kill on, ms", "%.0f", quantile(millisecondsSince(stopped, writes), 0.99))
	s.record(scenario+": writes from the start on, p99 last, ms", "%.0f %.0f", quantile(sinceStart, 0.99), quantile(sinceStart, 1))
	log.Print("the slowest write of each second, ms: ", slowestBySecond(question.Start, writes))
	refused := slices.DeleteFunc(writes, func(write fleet.Timing) bool { return !write.WasRefused })
	s.record(scenario+": writes that the store refused at first", "%d", len(refused))
	s.crew.check()
	log.Print("every informer holds what was written")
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
