// Package faults starts clusters of real processes on loopback, and breaks them while the clients record.
package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// Every node has a loopback address of its own, so the ports are the same for all. Clients reach a node
// directly, and other nodes through the proxy.
const etcdPort, proxyPort, httpPort, httpProxyPort = ":7700", ":7701", ":7720", ":7721"

type node struct {
	wasWiped            bool
	name, ip, data, log string
	argv                []string
	url                 string // Where it says whether it is ready.
	client              *http.Client
	foreign             bool // It is not Tidemark, so it may exit as it likes.
	process             *os.Process
	exited              chan struct{}
	starts              int
	deaths              int // That nobody asked for.
}

type cluster struct {
	network
	stores, caches, edges, apiServers, balancers []*node
	breaches                                     []string // Only the lane that has the members adds to them.
	subnet, directory                            string
	client                                       *http.Client
	reader                                       *tls.Config // If the edges serve TLS.
}

// must stops the run for a failure of the machine, which says nothing of Tidemark.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func newCluster(directory string) *cluster {
	return &cluster{
		network:   network{troubles: map[route]map[trouble]int{}, carried: map[route]int{}},
		subnet:    fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256)), // Not seeded, so that runs can share a machine.
		directory: directory, client: &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}},
	}
}

func (c *cluster) file(name string) string { return filepath.Join(c.directory, name) }

// add gives a node its address and its proxies.
func (c *cluster) add(ctx context.Context, list *[]*node, kind, port string) *node {
	name := fmt.Sprintf("%s-%d", kind, len(*list)+1)
	n := &node{name: name, ip: fmt.Sprint(c.subnet, len(c.nodes())+1), client: c.client}
	n.data, n.log, n.url = filepath.Join(c.directory, name), filepath.Join(c.directory, name+".log"), "http://"+n.ip+port
	must(c.forward(ctx, n.ip+proxyPort, n.ip+etcdPort))
	must(c.forward(ctx, n.ip+httpProxyPort, n.ip+httpPort))
	*list = append(*list, n)
	return n
}

func (c *cluster) addStores(ctx context.Context, binary string, s Scenario) {
	if s.OnEtcd {
		c.addEtcd(ctx, s)
		return
	}
	var members []string
	for range s.Members {
		n := c.add(ctx, &c.stores, "store", etcdPort)
		members = append(members, n.name+"=http://"+n.ip+proxyPort)
	}
	for _, n := range c.stores {
		n.argv = append([]string{binary, "store", "--source-address", n.ip, "--name", n.name, "--listen", n.ip + etcdPort,
			"--data-dir", n.data, "--members", strings.Join(members, ",")}, s.StoreFlags...)
	}
}

func (c *cluster) addCache(ctx context.Context, list *[]*node, kind, binary string, upstream []*node, flags []string) *node {
	n := c.add(ctx, list, kind, httpPort)
	n.argv = append([]string{binary, "cache", "--source-address", n.ip, "--listen", n.ip + httpPort, "--gzip", "always"}, flags...)
	if len(upstream) > 0 {
		n.argv = append(n.argv, "--upstream", strings.Join(urls(upstream, proxyPort), ","))
	}
	return n
}

// addCaches adds standalone caches, and edges if the scenario has them.
func (c *cluster) addCaches(ctx context.Context, binary string, s Scenario) {
	// The second cache cannot leave its member, so it shows what a stale member lets through. The third is behind the other two.
	for i := range 3 {
		n := c.addCache(ctx, &c.caches, "cache", binary, [][]*node{c.stores, c.stores[:1], c.caches}[i], s.CacheFlags)
		n.argv = append(n.argv, "--etcd-listen", n.ip+etcdPort)
	}
	if s.Edges {
		c.addEdges(ctx, binary, s)
	}
}

// found gives a new store its one order.
func (c *cluster) found(s Scenario) {
	if !s.OnEtcd {
		must(c.stores[0].order("found").Run())
	}
}

func (n *node) order(words ...string) *exec.Cmd {
	command := exec.Command(n.argv[0], append(words, "--endpoints", n.url)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (c *cluster) nodes() []*node {
	return slices.Concat(c.stores, c.apiServers, c.caches, c.edges, c.balancers)
}

func urls(nodes []*node, port string) (list []string) {
	for _, n := range nodes {
		list = append(list, "http://"+n.ip+port)
	}
	return list
}

func ownURLs(nodes []*node) (list []string) {
	each(nodes, func(n *node) { list = append(list, n.url) })
	return list
}

func each(nodes []*node, action func(*node)) {
	for _, n := range nodes {
		action(n)
	}
}

func without(all []*node, some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return slices.Contains(some, n) })
}

// leader gives the member that leads in the highest term, or the first if none does.
func (c *cluster) leader() *node {
	leader, term := c.stores[0], uint64(0)
	for _, n := range c.stores {
		n.ask(func(ctx context.Context, client *clientv3.Client) {
			status, err := client.Status(ctx, client.Endpoints()[0])
			if err == nil && status.Leader == status.Header.MemberId && status.RaftTerm > term {
				leader, term = n, status.RaftTerm
			}
		})
	}
	return leader
}

func (n *node) ask(question func(context.Context, *clientv3.Client)) {
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{n.ip + etcdPort}, Logger: zap.NewNop()})
	must(err)
	defer client.Close()
	question(ctx, client)
}

func (n *node) String() string { return n.name }

func (n *node) start() {
	log, err := os.OpenFile(n.log, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	command := exec.Command(n.argv[0], n.argv[1:]...)
	// Not as flags, which an earlier release may not know.
	command.Env = append(command.Environ(), "TIDEMARK_ANONYMOUS_WRITES=local", "TIDEMARK_STATE_DIR="+filepath.Dir(n.log))
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	_, err = os.Stat(filepath.Join(n.data, "member"))
	must(command.Start())
	exited := make(chan struct{})
	n.process, n.exited, n.starts = command.Process, exited, n.starts+1
	go func() {
		_ = command.Wait() // Most are killed.
		close(exited)
	}()
	if n.wasWiped && err != nil {
		// The operator says that the disk is lost. A member that needs no such word refuses it.
		order := n.order("member", "disk-lost")
		must(order.Start())
		go func() {
			<-exited
			_, _ = order.Process.Kill(), order.Wait()
		}()
	}
}

func (n *node) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

// signal ignores that the process may be gone, which end notes.
func (n *node) signal(signal syscall.Signal) { _ = n.process.Signal(signal) }

// freeze returns once every thread has left the kernel and stopped, so that the node's files hold still.
func (n *node) freeze() {
	n.signal(syscall.SIGSTOP)
	moves := func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(stat, []byte(") T "))
	}
	for ; n.running(); time.Sleep(time.Millisecond) {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.process.Pid))
		if must(err); !slices.ContainsFunc(threads, moves) {
			return
		}
	}
}

// end stops the nodes at one moment, and waits for them.
func end(signal syscall.Signal, nodes ...*node) {
	each(nodes, func(n *node) {
		if !n.running() {
			n.deaths++
		}
		n.signal(signal)
	})
	each(nodes, func(n *node) { <-n.exited })
}

func (n *node) ready() bool {
	response, err := n.client.Get(n.url + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// stop ends the cluster, and reports the nodes that died or panicked by themselves.
func (c *cluster) stop() []string {
	breaches := c.breaches
	end(syscall.SIGKILL, c.nodes()...)
	for _, n := range c.nodes() {
		log, err := os.ReadFile(n.log)
		must(err)
		if panics := bytes.Count(log, []byte("panicked")); n.deaths+panics > 0 && !n.foreign {
			breaches = append(breaches, fmt.Sprintf("%s exited by itself %d times and panicked %d times: see %s", n, n.deaths, panics, n.log))
		}
	}
	return breaches
}
