// Package harness starts Tidemark and the outside programs for a test or a benchmark,
// and stops them when it ends.
package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
)

// Patience bounds every wait. It only stops a hang: no test asserts a speed.
const Patience = 90 * time.Second

// Context ends when the test does, or runs out of patience.
func Context(t T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Eventually repeats check until it passes.
func Eventually(t T, check func() error) {
	t.Helper()
	Within(t, Patience, check)
}

// Within is Eventually for work that takes longer than Patience allows.
func Within(t T, patience time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// InRepository resolves a path from the root of the checkout that this program was built in, or from $COMPAT_CHECKOUT.
func InRepository(path string) string {
	_, thisFile, _, _ := runtime.Caller(0)
	return filepath.Join(cmp.Or(os.Getenv("COMPAT_CHECKOUT"), filepath.Join(filepath.Dir(thisFile), "..", "..", "..")), path)
}

// Tool is the path of a program that compat/install or compat/run put in place.
func Tool(name string) string { return InRepository("compat/.tools/bin/" + name) }

// All lie below the kernel's ephemeral range, which on some hosts starts at 16,384,
// so that no outgoing connection takes one while its node is down.
const firstPort, endPort, blockSize = 8100, 16000, 50

// reservePorts returns the first of a block of ports that are the test's until it ends.
// Holding the block's last port keeps out other tests, in any process.
func reservePorts(t T) (first int) {
	Within(t, 5*time.Minute, func() error {
		for _, block := range rand.Perm((endPort - firstPort) / blockSize) {
			first = firstPort + block*blockSize
			last := first + blockSize - 1
			claim, err := net.Listen("tcp", loopback(last))
			if err != nil {
				continue
			}
			if nobodyListens(first, last) {
				t.Cleanup(func() { claim.Close() })
				return nil
			}
			claim.Close()
		}
		return errors.New("no block of ports is free")
	})
	return first
}

// nobodyListens dials, because another test's fork would hold a trial listener open until its exec.
func nobodyListens(first, end int) bool {
	for port := first; port < end; port++ {
		if connection, err := net.Dial("tcp", loopback(port)); err == nil {
			connection.Close()
			return false
		}
	}
	return true
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Server is a node that a test can kill and start again.
type Server struct {
	cluster.Node
	t       T
	logDir  string
	trust   cluster.Description
	process *cluster.Process
}

func newServer(t T, node cluster.Node, trust cluster.Description) *Server {
	server := &Server{Node: node, t: t, logDir: t.TempDir(), trust: trust}
	t.Cleanup(func() {
		if server.process != nil {
			server.process.Stop(os.Kill)
		}
		if dir := os.Getenv("KEEP_LOGS"); dir != "" && server.process != nil {
			_ = os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%d.log", server.Name, server.PID)), []byte(server.Log()), 0o644)
		}
		if log := server.Log(); t.Failed() && log != "" {
			t.Logf("the end of %s's log:\n%s", server.Name, log[max(0, len(log)-2000):])
		}
	})
	return server
}

// Log is all that the server has printed in all its runs.
func (s *Server) Log() string {
	text, _ := os.ReadFile(filepath.Join(s.logDir, s.Name+".log"))
	return string(text)
}

// StateDir is where a cache keeps its witness of etcd.
func (s *Server) StateDir() string { return s.logDir }

// Launch starts the server without waiting for it.
func (s *Server) Launch() *Server {
	process, err := s.Node.Start(s.logDir)
	require.NoError(s.t, err)
	s.process = process
	return s
}

// Await returns once the server is ready.
func (s *Server) Await() *Server {
	client, err := s.trust.HTTPClient()
	require.NoError(s.t, err)
	s.AwaitOK(client, "/readyz")
	return s
}

// AwaitOK returns once the server answers a path with 200.
func (s *Server) AwaitOK(client *http.Client, path string) {
	require.NoError(s.t, s.process.AwaitOK(Context(s.t), client, s.URL()+path))
}

// StartAll starts the servers together, and returns them once all are ready.
func StartAll(servers []*Server) []*Server {
	for _, server := range servers {
		server.Launch()
	}
	for _, server := range servers {
		server.Await()
	}
	return servers
}

// Address is the HOST:PORT of the server's URL.
func (s *Server) Address() string {
	_, address, _ := strings.Cut(s.URL(), "://")
	return address
}

// Signal sends the server a signal.
func (s *Server) Signal(signal syscall.Signal) {
	require.NoError(s.t, s.signal(signal))
}

// signal goes by the process if the harness started it, because a busy machine soon gives its number to another.
func (s *Server) signal(signal syscall.Signal) error {
	if s.process != nil {
		return s.process.Signal(signal)
	}
	return syscall.Kill(s.PID, signal)
}

// Stop signals the server and waits until it is gone.
func (s *Server) Stop(signal syscall.Signal) {
	s.Signal(signal)
	s.AwaitExit()
}

// Crash kills the server and waits until it is gone.
func (s *Server) Crash() { s.Stop(syscall.SIGKILL) }

// Running reports whether the server's process exists.
func (s *Server) Running() bool { return s.signal(0) == nil }

// Exited fails while the server is running.
func (s *Server) Exited() error {
	if s.Running() {
		return fmt.Errorf("%s is still running", s.Name)
	}
	return nil
}

// AwaitExit waits until the server is gone.
func (s *Server) AwaitExit() { Eventually(s.t, s.Exited) }

// Terminate asks a program that the harness started to stop, if it has not already, and waits for that.
func (s *Server) Terminate() { s.process.Stop(syscall.SIGTERM) }

// WriteFile saves text until the test ends, and returns its path.
func WriteFile(t T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// Run runs a program to its end, and returns all it printed.
func Run(t T, stdin string, argv ...string) (string, error) {
	command := exec.CommandContext(Context(t), argv[0], argv[1:]...)
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	return string(output), err
}

// MustRun is Run for a program that has to succeed.
func MustRun(t T, stdin string, argv ...string) string {
	t.Helper()
	output, err := Run(t, stdin, argv...)
	require.NoError(t, err, "%v printed:\n%s", argv, output)
	return output
}

// Background starts a client that runs until the test ends.
func Background(t T, name string, argv ...string) *Server {
	return newServer(t, cluster.Node{Name: name, Argv: argv}, cluster.Description{}).Launch()
}

// AwaitOutput returns once the program has printed text.
func (s *Server) AwaitOutput(text string) {
	s.t.Helper()
	Eventually(s.t, func() error {
		if !strings.Contains(s.Log(), text) {
			return fmt.Errorf("%s has not printed %q", s.Name, text)
		}
		return nil
	})
}
