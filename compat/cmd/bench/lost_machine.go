package main

import (
	"log"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// In these scenarios one machine dies or freezes, with its caches, its kube-apiserver and etcd's leader.
// "after-restart" first restarts all servers of the tier, so that clients came back while none was ready.
var machineScenarios = []string{"dead-haproxy", "frozen-haproxy", "dead-after-restart-haproxy", "frozen-after-restart-haproxy"}

// doomed is the number of the machine that is lost. It follows the seed, in case a cache favours the first of its servers.
func (s *storm) doomed() int { return int(s.Seed % uint64(len(s.plane.Store.Stores))) }

// doomedServers are the caches and the kube-apiserver of that machine. In a layout they are those with its number.
func (s *storm) doomedServers() []*harness.Server {
	if s.isElsewhere {
		return []*harness.Server{s.servers[s.doomed()], s.plane.APIServers[s.doomed()]}
	}
	return s.machines[s.doomed()].Servers
}

// survivors are those of servers that run on other machines.
func (s *storm) survivors(servers []*harness.Server) []*harness.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(server *harness.Server) bool {
		return slices.Contains(s.doomedServers(), server)
	})
}

// loseMachine records how soon the fleet is fresh again, from the moment at which the machine is lost.
func (s *storm) loseMachine(scenario string) {
	// The manual has the balancer's machine load this file.
	if !s.isElsewhere {
		harness.MustRun(s, "", "sysctl", "-q", "--load="+harness.InRepository("deploy/haproxy-sysctl.conf"))
	}
	defer s.writeAtSurvivors()()
	s.leadFromDoomed()
	run := s.begin(scenario)
	if strings.Contains(scenario, "-after-restart-") {
		s.stop(s.servers, syscall.SIGKILL)
		time.Sleep(s.outage)
		start := time.Now()
		s.start(s.servers)
		s.awaitSync(start)
		time.Sleep(aftermath)
		s.leadFromDoomed()
	}
	question := Question{}
	for _, server := range s.survivors(s.servers) {
		question.Survivors = append(question.Survivors, server.Name)
	}
	recordCosts := s.measureEvent(scenario, s.survivors(s.caches()), s.survivors(s.plane.APIServers))
	s.crew.takeTraffic()

	// The first look finds the connections that the fault will end at once, and the second those that were made in between.
	s.crew.tell("NoteSessions", None{})
	lost, comeBack := s.lose(scenario)
	question.Start = lost
	s.crew.tell("NoteSessions", None{})
	stopReading := s.readAsAdministrator(scenario)
	time.Sleep(time.Until(question.Start.Add(fleet.Horizon + fleet.Grace)))
	seconds := s.crew.await(question)
	fresh := time.Now()

	s.noteRestart(scenario, question.Start, seconds)
	s.recordTimes(scenario, seconds, "from the fault")
	s.record(scenario+": nodes with a connection to the lost machine, %", "%.1f", 100*float64(len(seconds[nodeClass+hitAndFresh]))/float64(s.Nodes))
	s.recordRelists(scenario, question.Start)
	recordCosts()
	stopReading()
	run.end(question.Start, question.Start, fresh)
	comeBack()
}

func (s *storm) lose(scenario string) (at time.Time, comeBack func()) {
	if s.isElsewhere {
		return awaitLoss(s.doomedServers(), s.plane.Store.Stores[s.doomed()].Name)
	}
	log.Printf("machine %d is lost", s.doomed()+1)
	machine, at := s.machines[s.doomed()], time.Now()
	if strings.HasPrefix(scenario, "dead-") {
		return at, machine.Die()
	}
	return at, machine.Freeze()
}

// writeAtSurvivors keeps the writers away from the doomed member, until undo is called.
func (s *storm) writeAtSurvivors() (undo func()) {
	store := s.plane.Store
	s.writersClient.SetEndpoints(slices.Delete(store.Endpoints(), s.doomed(), s.doomed()+1)...)
	s.pods.Resolver, s.endpointSlices.Resolver = s.writersClient, s.writersClient
	return func() {
		s.writersClient.SetEndpoints(store.Endpoints()...)
		s.pods.Resolver, s.endpointSlices.Resolver = nil, nil
	}
}

// leadFromDoomed makes the doomed member of etcd the leader.
func (s *storm) leadFromDoomed() {
	members := s.plane.Store.Endpoints()
	doomed := members[s.doomed()]
	client := harness.EtcdClient(s, s.plane.Store, doomed)
	wanted, err := client.Status(harness.Context(s), doomed)
	require.NoError(s, err)
	for _, other := range members {
		status, err := client.Status(harness.Context(s), other)
		require.NoError(s, err)
		if other != doomed && status.Header.MemberId == wanted.Leader {
			_, err = harness.EtcdClient(s, s.plane.Store, other).MoveLeader(harness.Context(s), wanted.Header.MemberId)
			require.NoError(s, err)
		}
	}
}

// NoteSessions asks the balancer where each connection goes.
func (w *Worker) NoteSessions(None, *None) error {
	w.haproxy.noteSessions(0)
	return nil
}

// These end the names of a class's figures. Members were hit if they had a watch on the lost machine.
const recovered, hitAndTold, hitAndFresh = " fresh", " that were hit, told", " that were hit, first fresh"

// timesAfterFault lists the ways in which a member is timed after a fault.
func (w *Worker) timesAfterFault(class string, readers []*fleet.Reader, question Question) []timed {
	fault := fleet.Fault{At: question.Start, Spares: func(from net.Addr) bool { return slices.Contains(question.Survivors, w.haproxy.serverOf(from)) }}
	untilRecovered := func(reader *fleet.Reader) (time.Duration, bool) {
		at, isOver := reader.RecoveredAt(fault, question.Now)
		return at.Sub(fault.At), isOver
	}
	untilTold := func(reader *fleet.Reader) (time.Duration, bool) {
		at, _ := reader.ToldAt(fault)
		return at.Sub(fault.At), !at.IsZero()
	}
	all := []timed{{class + recovered, readers, untilRecovered}}
	if class == nodeClass {
		all = append(all, timed{podsOfNodes + recovered, readers[:1], untilRecovered})
	}
	hit := slices.DeleteFunc(slices.Clone(readers), func(reader *fleet.Reader) bool {
		_, wasHit := reader.ToldAt(fault)
		return !wasHit
	})
	return append(all, timed{class + hitAndTold, hit, untilTold}, timed{class + hitAndFresh, hit, question.untilFresh})
}
