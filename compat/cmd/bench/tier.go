package main

import (
	"cmp"
	"log"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

// tier is the servers that the clients talk to, and the balancer in front of them.
type tier struct {
	servers         []*harness.Server
	trust           cluster.Description
	isKubeAPIServer bool
	// behind has a further server for each of the tier's, which is restarted along with it.
	behind []*harness.Server
	// isElsewhere says that the servers run on other machines, where somebody else restarts them.
	isElsewhere bool
	// hasSlowServer makes the first server slow, from its next start on.
	hasSlowServer bool

	isRolling     bool
	balancing     Balancing
	balancingLock sync.Mutex
	// ownBalancer connects the clients in this process.
	ownBalancer balancer
}

// admit has the balancer send new connections to a server, or stop doing so.
func (s *storm) admit(server *harness.Server, isAdmitted bool) {
	s.balancingLock.Lock()
	defer s.balancingLock.Unlock()
	address := server.Address()
	s.balancing.Admitted = slices.DeleteFunc(slices.Clone(s.balancing.Admitted), func(other string) bool { return other == address })
	if isAdmitted {
		s.balancing.Admitted = append(s.balancing.Admitted, address)
	}
	require.NoError(s, s.ownBalancer.change(s.balancing))
	s.crew.tell("Balance", s.balancing)
}

// withThoseBehind lists the servers with these numbers, and those behind them.
func (t *tier) withThoseBehind(first, end int) []*harness.Server {
	if t.behind == nil {
		return t.servers[first:end]
	}
	return slices.Concat(t.servers[first:end], t.behind[first:end])
}

// caches is empty on the direct route.
func (t *tier) caches() []*harness.Server {
	if t.isKubeAPIServer {
		return nil
	}
	return t.servers
}

// stop signals some of the servers, and waits until they are gone.
func (s *storm) stop(servers []*harness.Server, signal syscall.Signal) {
	for _, server := range servers {
		if s.checksHealth() {
			s.admit(server, false)
		}
		server.Signal(signal)
	}
	for _, server := range servers {
		server.AwaitExit()
	}
}

// start starts servers, admits each as soon as it passes the health check, and returns once all are ready.
// It gives the moment at which the first kube-apiserver of a real control plane was ready, if it started any.
func (s *storm) start(servers []*harness.Server) (apiServerReady time.Time) {
	client, err := s.trust.HTTPClient()
	require.NoError(s, err)
	var starts sync.WaitGroup
	var first sync.Once
	began := time.Now()
	for _, server := range servers {
		starts.Go(func() {
			server.Launch()
			if s.hasSlowServer && server == s.servers[0] {
				go slowDown(server.PID)
			}
			if s.checksHealth() {
				server.AwaitOK(client, cmp.Or(s.healthCheck, "/readyz"))
				s.admit(server, true)
			}
			server.Await()
			if s.plane != nil && slices.Contains(s.plane.APIServers, server) {
				first.Do(func() { apiServerReady = time.Now() })
			}
			log.Printf("%s is ready after %.1f s", server.Name, time.Since(began).Seconds())
		})
	}
	starts.Wait()
	return apiServerReady
}

// A cache holds requests until it can answer them, so it needs no check. When all kube-apiservers are down, their clients
// may do better to queue at one that is starting than to wait for it to be ready, but never while another is up.
func (s *storm) checksHealth() bool {
	return s.isKubeAPIServer && s.balancing.Holds && (s.healthCheck != "" || s.isRolling)
}

// inheritSockets binds the servers' ports in this process, as systemd would, until release is called.
func (s *storm) inheritSockets() (release func()) {
	s.stop(s.servers, syscall.SIGKILL)
	for _, server := range s.servers {
		listener, err := net.Listen("tcp", server.Address())
		require.NoError(s, err)
		server.Socket, err = listener.(*net.TCPListener).File()
		require.NoError(s, err)
		listener.Close()
	}
	s.start(s.servers)
	return func() {
		for _, server := range s.servers {
			server.Socket.Close()
			server.Socket = nil
		}
	}
}
