package main

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"text/template"
	"time"

	"golang.org/x/sys/unix"

	"tidemark/compat/internal/harness"
)

// haproxy is a real balancer with the file that we ship. Each worker has its own, because one process
// may not be allowed enough open files for the whole fleet.
type haproxy struct {
	address, stats string
	// servers names the server of each connection that noteSessions has seen, by the client's address.
	servers map[string]string
	notedAt time.Time
}

// sessionsInterval is how often a storm's connections are noted. Shorter ones may be missed.
const sessionsInterval = 5 * time.Second

var sessionLine = regexp.MustCompile(`src=(\S+) .* srv=(?:starting-)?((?:cache|kube-apiserver)-\d+)`)

// noteSessions asks where each connection goes, unless that was done within interval.
func (h *haproxy) noteSessions(interval time.Duration) {
	if h == nil || time.Since(h.notedAt) < interval {
		return
	}
	h.notedAt = time.Now()
	connection, err := net.Dial("tcp", h.stats)
	if err != nil {
		log.Print("cannot ask HAProxy for its sessions: ", err)
		return
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(sessionsInterval))
	fmt.Fprintln(connection, "show sess")
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		if match := sessionLine.FindStringSubmatch(lines.Text()); match != nil {
			h.servers[match[1]] = match[2]
		}
	}
}

// serverOf names the server of the connection that a client made from an address.
func (h *haproxy) serverOf(from net.Addr) string {
	if h == nil || from == nil || h.servers[from.String()] == "" {
		return "some server"
	}
	return h.servers[from.String()]
}

// listenForChild returns a listening socket that a child can inherit, and its address.
func listenForChild() (*os.File, string, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, "", err
	}
	defer listener.Close()
	socket, err := listener.File()
	return socket, listener.Addr().String(), err
}

//go:embed haproxy-kube-apiserver.cfg
var directFile string

// printConfig is a command that prints HAProxy's file, by which it takes clients at its descriptor 3.
func (b Balancing) printConfig() ([]string, error) {
	if !b.OfKubeAPIServers {
		return append([]string{harness.InRepository("scripts/haproxy-config"), "fd@3"}, b.Servers...), nil
	}
	servers := map[string]string{}
	for i, address := range b.Servers {
		servers[fmt.Sprint("kube-apiserver-", i+1)] = address
	}
	var text strings.Builder
	err := template.Must(template.New("").Parse(directFile)).Execute(&text, servers)
	return []string{"echo", text.String()}, err
}

// startHAProxy starts a balancer, which ends with this process.
func startHAProxy(balancing Balancing) (*haproxy, error) {
	printConfig, err := balancing.printConfig()
	if err != nil {
		return nil, err
	}
	socket, address, err := listenForChild()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	statsSocket, stats, err := listenForChild()
	if err != nil {
		return nil, err
	}
	defer statsSocket.Close()
	program, err := exec.LookPath("haproxy")
	if err != nil {
		return nil, fmt.Errorf("the -haproxy scenarios need HAProxy 2.6 or later: %w", err)
	}
	const script = `exec "$0" -db -f <(printf 'global\n stats socket fd@4\n'; "$@")`
	arguments := balancing.Pins.wrap("balancers", "bash", "-c", script, program)
	command := exec.Command(arguments[0], append(arguments[1:], printConfig...)...)
	command.ExtraFiles, command.Stderr = []*os.File{socket, statsSocket}, os.Stderr
	command.Env = append(os.Environ(), fmt.Sprint("SHARING=", balancing.Sharing))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return &haproxy{address: address, stats: stats, servers: map[string]string{}}, command.Start()
}

// dial connects with client-go's settings, from the address with this number.
func (h *haproxy) dial(ctx context.Context, number int) (net.Conn, error) {
	source := &net.TCPAddr{IP: net.IPv4(127, byte(1+number>>16), byte(number>>8), byte(number))}
	dialer := net.Dialer{Timeout: 30 * time.Second, KeepAlive: 30 * time.Second, LocalAddr: source}
	// A real node binds to nothing, and so gets rising ports.
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}
	return dialer.DialContext(ctx, "tcp", h.address)
}
