package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

const (
	outage = 2 * time.Second
	// settling lets every watch grow old enough that client-go resumes it, should it break.
	settling = 3 * time.Second
	// giveUpAfter is when a reader that is not fresh counts as never fresh.
	giveUpAfter = 3 * time.Minute
)

// tier is the servers that the clients talk to, and the balancer in front of them.
type tier struct {
	servers []*harness.Server
	// needsHealthCheck is set for kube-apiserver, which refuses nodes their rights until it is ready.
	needsHealthCheck bool

	// With prompt set, dial retries every 50 to 250 ms instead of failing, and waits while unhealthy is set.
	prompt, unhealthy atomic.Bool
}

// dial balances in the client's process, so that no relay adds to the times.
func (t *tier) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	for ctx.Err() == nil {
		if !t.unhealthy.Load() {
			if connection, err := harness.DialAny(t.servers); err == nil || !t.prompt.Load() {
				return connection, err
			}
		}
		time.Sleep(50*time.Millisecond + rand.N(200*time.Millisecond))
	}
	return nil, ctx.Err()
}

func (t *tier) kill() {
	for _, server := range t.servers {
		server.Signal(syscall.SIGKILL)
	}
	for _, server := range t.servers {
		server.AwaitExit()
	}
}

// inheritSockets binds the servers' ports in this process, as systemd would, until release is called.
func (t *tier) inheritSockets(test harness.T) (release func()) {
	t.kill()
	for _, server := range t.servers {
		listener, err := net.Listen("tcp", server.Address())
		require.NoError(test, err)
		server.Socket, err = listener.(*net.TCPListener).File()
		require.NoError(test, err)
		listener.Close()
	}
	harness.StartAll(t.servers)
	return func() {
		for _, server := range t.servers {
			server.Socket.Close()
			server.Socket = nil
		}
	}
}

// A scenario is named by what the clients do and by what they meet during the outage, as in "resume-socket".
// Clients that "resume" keep their informers; to "relist", they are replaced by new ones when the servers die.
// They are "refused" and back off as client-go does, or retry at "prompt" intervals, or wait in an inherited "socket".
var restartScenarios = []string{"resume-refused", "relist-refused", "resume-prompt", "relist-prompt", "resume-socket", "relist-socket"}

// clients are readers by class. Each client is fresh once all its readers are.
type clients map[string][]client

type client []*fleet.Reader

// storm is a fleet on a tier, under writes.
type storm struct {
	harness.T
	*workload
	*tier
	writer *fleet.Writer
	record recorder
	// start starts the whole fleet, which runs until the context ends.
	start func(context.Context) clients
	// whileSteady, if set, runs between the fleet's first sync and the kill.
	whileSteady func()
}

// restart kills all servers under a fleet that is in sync, and records how soon the fleet is fresh again.
func (s *storm) restart(scenario string) {
	behaviour, meets, _ := strings.Cut(scenario, "-")
	if meets == "socket" {
		if s.needsHealthCheck {
			s.record(scenario+": restart", "cannot inherit a socket")
			return
		}
		defer s.inheritSockets(s)()
	}
	s.prompt.Store(meets == "prompt")
	debug.FreeOSMemory()
	stopWrites := s.churn()
	ctx, stopFleet := context.WithCancel(s.Context())
	began := time.Now()
	all := s.start(ctx)
	for class, times := range all.awaitFresh(began) {
		require.False(s, math.IsInf(quantile(times, 1), 1), "the %s never synced with running servers", class)
	}
	time.Sleep(settling)
	if s.whileSteady != nil {
		s.whileSteady()
	}

	// The write latency that is reported is that from the kill on.
	stopWrites()
	stopWrites = s.churn()
	killed := time.Now()
	s.unhealthy.Store(meets == "prompt" && s.needsHealthCheck)
	s.kill()
	if behaviour == "relist" {
		stopFleet()
		ctx, stopFleet = context.WithCancel(s.Context())
		all = s.start(ctx)
	}
	defer stopFleet()
	time.Sleep(time.Until(killed.Add(outage)))
	started := time.Now()
	harness.StartAll(s.servers)
	s.unhealthy.Store(false)
	fresh := all.awaitFresh(started)
	writeP99 := stopWrites()

	for _, class := range slices.Sorted(maps.Keys(fresh)) {
		times := fresh[class]
		s.record(fmt.Sprintf("%s: %s fresh, p50 p99 last, s", scenario, class), "%.2f %.2f %.2f", quantile(times, 0.5), quantile(times, 0.99), quantile(times, 1))
	}
	if behaviour == "resume" {
		s.record(scenario+": informers that listed again, %", "%.1f", all.percentLoadedSince(killed))
	}
	s.record(scenario+": write p99, ms", "%.0f", writeP99.Seconds()*1000)
	all.check(s)
}

// churn starts the writes. The function that it returns stops them, and gives their p99 latency.
func (s *storm) churn() (stop func() time.Duration) {
	stopWriter := s.writer.Churn(s.Context(), s.writesPerSecond)
	return func() time.Duration {
		latencies, err := stopWriter()
		require.NoError(s, err, "a write failed, so the ledger is incomplete")
		if len(latencies) == 0 {
			return 0
		}
		return quantile(latencies, 0.99)
	}
}

// awaitFresh returns each class's sorted times to fresh in seconds, which are infinite for those that gave up.
func (all clients) awaitFresh(start time.Time) map[string][]float64 {
	freshAfter := map[*fleet.Reader]float64{}
	for waiting := true; waiting && time.Since(start) < giveUpAfter; {
		time.Sleep(time.Second)
		waiting = false
		for reader := range all.readers {
			if _, known := freshAfter[reader]; known {
				continue
			}
			if at, fresh := reader.FreshAt(start); fresh {
				freshAfter[reader] = at.Sub(start).Seconds()
			} else {
				waiting = true
			}
		}
	}
	times := map[string][]float64{}
	for class, members := range all {
		for _, readers := range members {
			slowest := 0.0
			for _, reader := range readers {
				after, known := freshAfter[reader]
				if !known {
					after = math.Inf(1)
				}
				slowest = max(slowest, after)
			}
			times[class] = append(times[class], slowest)
		}
		slices.Sort(times[class])
	}
	return times
}

func (all clients) readers(yield func(*fleet.Reader) bool) {
	for _, members := range all {
		for _, reader := range slices.Concat(members...) {
			if !yield(reader) {
				return
			}
		}
	}
}

func (all clients) percentLoadedSince(start time.Time) float64 {
	var loaded, total float64
	for reader := range all.readers {
		total++
		if reader.LoadedSince(start) {
			loaded++
		}
	}
	return 100 * loaded / total
}

// check fails the run unless every reader comes to hold exactly what was written.
func (all clients) check(t harness.T) {
	for reader := range all.readers {
		harness.Eventually(t, reader.Check)
	}
}

func quantile[V any](sorted []V, q float64) V {
	return sorted[max(0, int(math.Ceil(q*float64(len(sorted))))-1)]
}
