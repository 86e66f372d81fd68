package harness

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/peer"
)

const inOwnNetwork = "COMPAT_IN_OWN_NETWORK"

// EnterOwnNetwork starts this program over in a new network namespace, where it may add links and shape traffic
// without touching the host's. That needs root. It returns in the new program, or with an error.
func EnterOwnNetwork() error {
	if os.Getenv(inOwnNetwork) != "" {
		return nil
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	const script = `ip link set lo up && sysctl -q net.core.somaxconn=65535 net.ipv4.tcp_max_syn_backlog=65535 && exec "$@"`
	argv := slices.Concat([]string{unshare, "--net", "sh", "-c", script, "sh", program}, os.Args[1:])
	return syscall.Exec(unshare, argv, append(os.Environ(), inOwnNetwork+"=1"))
}

// Machine is a network namespace with servers in it. This process's own namespace routes between machines.
type Machine struct {
	Servers []*Server

	t    T
	host string
	// enter is the start of a command line that runs on the machine.
	enter []string
}

// Machines are those of a control plane. Each has a member of etcd and a kube-apiserver, and the caches are dealt out among them.
type Machines []*Machine

// A machine's servers listen on these ports, and its caches from the last one on.
const etcdPort, raftPort, apiServerPort, firstCachePort = 2379, 2380, 6443, 7443

// NewMachines makes count empty machines. The program must have called EnterOwnNetwork.
func NewMachines(t T, count int) (machines Machines) {
	MustRun(t, "", "sysctl", "-q", "net.ipv4.ip_forward=1")
	for number := 1; number <= count; number++ {
		link, network := fmt.Sprint("machine-", number), fmt.Sprint("10.8.", number)
		// A namespace lasts for as long as a process is in it.
		holder := Background(t, link, "unshare", "--net", "sh", "-c", "echo ready && exec sleep infinity")
		holder.AwaitOutput("ready")
		machine := &Machine{t: t, host: network + ".2", enter: []string{"nsenter", "--net", "--target", fmt.Sprint(holder.PID)}}
		// Packets are as large as on loopback, so that the links cost little processor time.
		MustRun(t, fmt.Sprintf("link add %[1]s mtu 60000 type veth peer name eth0 mtu 60000 netns %[2]d\n"+
			"address add %[3]s.1/24 dev %[1]s\nlink set %[1]s up\n", link, holder.PID, network), "ip", "-batch", "-")
		t.Cleanup(func() { _ = exec.Command("ip", "link", "delete", link).Run() })
		machine.run(fmt.Sprintf("link set lo up\naddress add %[1]s.2/24 dev eth0\nlink set eth0 up\nroute add default via %[1]s.1\n", network), "ip", "-batch", "-")
		machines = append(machines, machine)
	}
	return machines
}

func (m *Machine) run(stdin string, argv ...string) {
	MustRun(m.t, stdin, slices.Concat(m.enter, argv)...)
}

func (m *Machine) address(port int) string { return net.JoinHostPort(m.host, fmt.Sprint(port)) }

// Die makes all of the machine's packets vanish, both ways, and then kills its servers. So nobody gets a reset.
func (m *Machine) Die() (comeBack func()) {
	m.run(strings.Join([]string{
		"add table inet dead",
		"add chain inet dead in { type filter hook prerouting priority 0; policy drop; }",
		"add chain inet dead out { type filter hook postrouting priority 0; policy drop; }\n",
	}, "\n"), "nft", "--file", "-")
	m.signal(syscall.SIGKILL)
	return func() {
		for _, server := range m.Servers {
			server.AwaitExit()
		}
		m.run("", "nft", "delete table inet dead")
		StartAll(m.Servers)
	}
}

// Freeze stops the machine's servers. Its kernel still accepts connections, and acknowledges data and keepalives.
func (m *Machine) Freeze() (comeBack func()) {
	m.signal(syscall.SIGSTOP)
	return func() {
		m.signal(syscall.SIGCONT)
		for _, server := range m.Servers {
			server.Await()
		}
	}
}

func (m *Machine) signal(signal syscall.Signal) {
	for _, server := range m.Servers {
		server.Signal(signal)
	}
}

// addresses deals count addresses out among the machines, with ports from first on.
func (ms Machines) addresses(count, first int) (addresses []string) {
	for i := range count {
		addresses = append(addresses, ms[i%len(ms)].address(first+i/len(ms)))
	}
	return addresses
}

// place deals servers out in the same order as addresses does.
func (ms Machines) place(servers []*Server) []*Server {
	for i, server := range servers {
		machine := ms[i%len(ms)]
		server.Argv = slices.Concat(machine.enter, server.Argv)
		machine.Servers = append(machine.Servers, server)
	}
	return servers
}

// StartEtcd is StartEtcdWithTLS with a member on each machine.
func (ms Machines) StartEtcd(t T) ([]*Server, cluster.Description) {
	var members []peer.Member
	for _, machine := range ms {
		members = append(members, peer.Member{Client: machine.address(etcdPort), Raft: machine.address(raftPort)})
	}
	servers := newEtcdAt(t, "etcd", members, t.TempDir())
	store := requireTLS(t, servers)
	return StartAll(ms.place(servers)), store
}

// StartControlPlane starts a kube-apiserver on each machine.
func (ms Machines) StartControlPlane(t T, release Release, store cluster.Description, flags ...string) *ControlPlane {
	plane := release.newControlPlane(t, store, ms.addresses(len(ms), apiServerPort), flags)
	ms.place(plane.APIServers)
	return plane.start()
}

// StartCaches puts count caches in front of a control plane that runs on these machines.
func (ms Machines) StartCaches(plane *ControlPlane, count int, flags ...string) []*Server {
	plane.GrantCachesTheirRights()
	return StartAll(ms.place(plane.newCachesAt(ms.addresses(count, firstCachePort), flags)))
}
