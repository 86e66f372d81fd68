// Package faults starts clusters of real processes on loopback, and breaks them while the clients record.
package faults

import (
	"bytes"
	"context"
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
const etcdPort, proxyPort, httpPort = ":7700", ":7701", ":7720"

// The caches after these are edges.
const fullCaches = 3

type node struct {
	name, ip, data, log string
	argv                []string
	process             *os.Process
	exited              chan struct{}
	deaths              int // That nobody asked for.
}

type cluster struct {
	network
	stores, caches []*node
	breaches       []string // Only the lane that has the members adds to them.
}

// must stops the run for a failure of the machine, which says nothing of Tidemark.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func startCluster(ctx context.Context, binary, directory string, s Scenario) *cluster {
	c := &cluster{network: network{troubles: map[route]map[trouble]int{}}}
	subnet := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256)) // Not seeded, so that runs can share a machine.
	add := func(list *[]*node, kind string) *node {
		name := fmt.Sprintf("%s-%d", kind, len(*list)+1)
		n := &node{name: name, ip: fmt.Sprint(subnet, len(c.nodes())+1), data: filepath.Join(directory, name), log: filepath.Join(directory, name+".log")}
		n.argv = []string{binary, kind, "--source-address", n.ip}
		must(c.forward(ctx, n.ip+proxyPort, n.ip+etcdPort))
		*list = append(*list, n)
		return n
	}
	var members []string
	for range s.Members {
		n := add(&c.stores, "store")
		members = append(members, n.name+"=http://"+n.ip+proxyPort)
	}
	for _, n := range c.stores {
		n.argv = append(append(n.argv, "--name", n.name, "--listen", n.ip+etcdPort, "--data-dir", n.data, "--members", strings.Join(members, ",")), s.StoreFlags...)
	}
	// The second cache cannot leave its member, so it shows what a stale member lets through. The third is behind the other two.
	for i := range fullCaches {
		upstream := [][]*node{c.stores, c.stores[:1], c.caches}[i]
		n := add(&c.caches, "cache")
		n.argv = append(append(n.argv, "--listen", n.ip+httpPort, "--etcd-listen", n.ip+etcdPort, "--gzip", "always",
			"--upstream", strings.Join(urls(upstream, proxyPort), ",")), s.CacheFlags...)
	}
	// The second edge has so little memory that it passes most lists and watches on. The third cannot leave its member.
	for i := range s.Edges {
		upstream := [][]*node{c.stores, c.stores, c.stores[1:2]}[i]
		n := add(&c.caches, "cache")
		n.argv = append(append(n.argv, "--edge", "--listen", n.ip+httpPort, "--gzip", "always", "--slice-bytes", []string{"1GiB", "1MiB", "1GiB"}[i],
			"--full-caches", strings.Join(urls(c.caches[:fullCaches], httpPort), ","), "--upstream", strings.Join(urls(upstream, proxyPort), ",")), s.CacheFlags...)
	}
	each(c.nodes(), (*node).start)
	return c
}

func (c *cluster) nodes() []*node { return slices.Concat(c.stores, c.caches) }

func urls(nodes []*node, port string) (list []string) {
	for _, n := range nodes {
		list = append(list, "http://"+n.ip+port)
	}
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
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(command.Start())
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	go func() {
		_ = command.Wait() // Most are killed.
		close(exited)
	}()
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
	address := n.argv[slices.Index(n.argv, "--listen")+1]
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + address + "/readyz")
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
		if panics := bytes.Count(log, []byte("panicked")); n.deaths+panics > 0 {
			breaches = append(breaches, fmt.Sprintf("%s exited by itself %d times and panicked %d times: see %s", n, n.deaths, panics, n.log))
		}
	}
	return breaches
}
