package main

import (
	"cmp"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"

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

	isRolling     bool
	balancing     Balancing
	balancingLock sync.Mutex
}

// admit has the balancer send new connections to a server, or stop doing so.
func (s *storm) admit(server *harness.Server, isAdmitted bool) {
	s.balancingLock.Lock()
	defer s.balancingLock.Unlock()
	port := portOf(server)
	s.balancing.Ports = slices.DeleteFunc(s.balancing.Ports, func(other string) bool { return other == port })
	if isAdmitted {
		s.balancing.Ports = append(s.balancing.Ports, port)
	}
	s.crew.tell("Balance", s.balancing)
}

func portOf(server *harness.Server) string {
	_, port, _ := net.SplitHostPort(server.Address())
	return port
}

// machines lists the servers with these numbers, and those behind them.
func (t *tier) machines(first, end int) []*harness.Server {
	if t.behind == nil {
		return t.servers[first:end]
	}
	return slices.Concat(t.servers[first:end], t.behind[first:end])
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
func (s *storm) start(servers []*harness.Server) {
	client, err := s.trust.HTTPClient()
	require.NoError(s, err)
	var starts sync.WaitGroup
	for _, server := range servers {
		starts.Go(func() {
			server.Launch()
			if s.checksHealth() {
				server.AwaitOK(client, cmp.Or(s.healthCheck, "/readyz"))
				s.admit(server, true)
			}
			server.Await()
		})
	}
	starts.Wait()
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

// listenEverywhere restarts the servers so that workers on other machines reach them.
func (s *storm) listenEverywhere() {
	s.stop(s.servers, syscall.SIGKILL)
	for _, server := range s.servers {
		for i, argument := range server.Argv {
			if argument == "--bind-address=127.0.0.1" || argument == server.Address() {
				server.Argv[i] = strings.Replace(argument, "127.0.0.1", "0.0.0.0", 1)
			}
		}
	}
	s.start(s.servers)
}
