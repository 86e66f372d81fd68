package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidemark/compat/internal/harness"
)

// haproxy is a real balancer with the file that we ship. Each worker has its own, because one process
// may not be allowed enough open files for the whole fleet.
type haproxy struct{ address string }

// startHAProxy starts a balancer for the servers at these addresses. It ends with this process.
func startHAProxy(servers []string, balancers int, pins pins) (*haproxy, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	program, err := exec.LookPath("haproxy")
	if err != nil {
		return nil, fmt.Errorf("the -haproxy scenarios need HAProxy 2.6 or later: %w", err)
	}
	const script = `exec "$0" -db -f <("$@")`
	arguments := pins.wrap("balancers", "bash", "-c", script, program, harness.InRepository("scripts/haproxy-config"), "fd@3")
	command := exec.Command(arguments[0], append(arguments[1:], servers...)...)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, os.Stderr
	command.Env = append(os.Environ(), fmt.Sprint("SHARING=", balancers))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return &haproxy{listener.Addr().String()}, command.Start()
}

// dial connects with client-go's settings, from an address that only this node has.
func (h *haproxy) dial(ctx context.Context, node int) (net.Conn, error) {
	source := &net.TCPAddr{IP: net.IPv4(127, byte(1+node>>16), byte(node>>8), byte(node))}
	dialer := net.Dialer{Timeout: 30 * time.Second, KeepAlive: 30 * time.Second, LocalAddr: source}
	// A real node binds to nothing, and so gets rising ports.
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}
	return dialer.DialContext(ctx, "tcp", h.address)
}
