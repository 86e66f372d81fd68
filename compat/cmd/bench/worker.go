package main

import (
	"context"
	"errors"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/rpc"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
	"tidemark/compat/internal/pki"
)

// The classes of clients.
const controllerClass, agentClass, nodeClass = "controllers", "agents", "nodes"

// Member is one client of the fleet.
type Member struct {
	Class string
	Node  int
	// A node's kube-proxy shows either Proxy or ProxyToken.
	Identity, Proxy pki.Pair
	ProxyToken      string
}

// Share is the part of the fleet that one worker plays.
type Share struct {
	fleet.Population
	// URL is the name by which clients know the servers, and CA the authority that vouches for it.
	URL string
	CA  []byte
	// Ports are those of all servers.
	Ports   []string
	Members []Member
	// Keys lists the objects of each resource but pods.
	Keys    map[string][]string
	Verbose bool
	Pins    pins
	// Workers is how many there are. Their balancers together stand for one.
	Workers int
}

// Balancing is the state of the balancer. Unless it is HAProxy, it is part of each client's dialer, so that no relay adds to the times.
type Balancing struct {
	// Ports are those of the admitted servers, on the coordinator's host.
	Ports []string
	// Holds makes a dial retry every 50 to 250 ms instead of failing.
	Holds bool
	// IsHAProxy sends clients through a real balancer, which finds out for itself which servers are up.
	IsHAProxy bool
}

// Question asks how long each member has taken since Start.
type Question struct {
	// The ledgers are complete up to Now.
	Start, Now time.Time
	// OfInterruptions asks for the longest interruption instead of the time to fresh.
	OfInterruptions bool
}

// Worker plays a share of the fleet. The coordinator calls its exported methods, one at a time.
type Worker struct {
	host      string
	share     Share
	ledgers   map[string]*fleet.Ledger
	balancing atomic.Pointer[Balancing]
	haproxy   *haproxy

	stop context.CancelFunc
	// readers holds those of each member, which is fresh once all of them are.
	readers [][]*fleet.Reader
	// seconds keeps the answers to the question about the moment asked, for the members that have one.
	seconds map[measured]float64
	asked   time.Time
}

// None stands for a call's absent argument or result.
type None = struct{}

// work serves one coordinator until that hangs up.
func work(coordinator string) {
	host, _, err := net.SplitHostPort(coordinator)
	if err != nil {
		log.Fatal(err)
	}
	connection, err := net.Dial("tcp", coordinator)
	for ; errors.Is(err, syscall.ECONNREFUSED); connection, err = net.Dial("tcp", coordinator) {
		time.Sleep(time.Second)
	}
	if err = errors.Join(err, rpc.Register(&Worker{host: host, ledgers: map[string]*fleet.Ledger{}, stop: func() {}})); err != nil {
		log.Fatal(err)
	}
	rpc.ServeConn(connection)
}

// Take tells the worker what it is to play.
func (w *Worker) Take(share Share, _ *None) error {
	w.share = share
	setVerbose(share.Verbose)
	for resource := range share.Keys {
		w.ledgers[resource] = &fleet.Ledger{}
	}
	return nil
}

// Learn brings the worker's copies of the ledgers up to date.
func (w *Worker) Learn(news map[string][]fleet.Entry, _ *None) error {
	for resource, entries := range news {
		w.ledgers[resource].Extend(entries)
	}
	return nil
}

// Balance changes where new connections go.
func (w *Worker) Balance(balancing Balancing, _ *None) (err error) {
	if balancing.IsHAProxy && w.haproxy == nil {
		if w.haproxy, err = startHAProxy(w.addresses(w.share.Ports), w.share.Workers, w.share.Pins); err != nil {
			return err
		}
	}
	w.balancing.Store(&balancing)
	return nil
}

func (w *Worker) addresses(ports []string) (addresses []string) {
	for _, port := range ports {
		addresses = append(addresses, net.JoinHostPort(w.host, port))
	}
	return addresses
}

func (w *Worker) dial(ctx context.Context, node int) (net.Conn, error) {
	for ctx.Err() == nil {
		balancing := w.balancing.Load()
		if balancing.IsHAProxy {
			return w.haproxy.dial(ctx, node)
		}
		if connection, err := harness.DialAny(w.addresses(balancing.Ports)); err == nil || !balancing.Holds {
			return connection, err
		}
		time.Sleep(50*time.Millisecond + rand.N(200*time.Millisecond))
	}
	return nil, ctx.Err()
}

// Stop ends all clients.
func (w *Worker) Stop(None, *None) error {
	w.stop()
	w.readers = nil
	debug.FreeOSMemory()
	return nil
}

// Start starts a new client for every member.
func (w *Worker) Start(None, *None) error {
	w.stop()
	var ctx context.Context
	ctx, w.stop = context.WithCancel(context.Background())
	allPods, podsByNode := w.share.Population.Keys()
	w.readers = make([][]*fleet.Reader, len(w.share.Members))
	for i, member := range w.share.Members {
		for _, one := range w.subscriptions(ctx, member) {
			keys := w.share.Keys[one.Resource]
			switch {
			case one.Key != "":
				keys = []string{one.Key}
			case member.Class == controllerClass:
				keys = allPods
			case one.Resource == "pods":
				keys = podsByNode[member.Node]
			}
			w.readers[i] = append(w.readers[i], follow(ctx, one, w.ledgers[one.Resource], keys))
		}
	}
	return nil
}

// subscriptions lists what a member watches, and starts its heartbeat if it has one.
func (w *Worker) subscriptions(ctx context.Context, member Member) []kubelet.Subscription {
	connect := func(identity pki.Pair) *rest.Config {
		config := clientConfig(w.share.URL, w.share.CA, identity)
		config.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) { return w.dial(ctx, member.Node) }
		return fleet.Observed(config)
	}
	name := fleet.NodeName(member.Node)
	switch member.Class {
	case controllerClass:
		return []kubelet.Subscription{kubelet.Pods(kubernetes.NewForConfigOrDie(connect(member.Identity)), "")}
	case agentClass:
		return []kubelet.Subscription{kubelet.Pods(kubernetes.NewForConfigOrDie(connect(member.Identity)), "spec.nodeName="+name)}
	}
	api := kubelet.NewClient(connect(member.Identity))
	go (&kubelet.Lease{Client: api, Node: name}).Keep(ctx)
	// Pod N runs on node N.
	configMaps, secrets := w.share.Mounts(member.Node)
	proxy := connect(member.Proxy)
	proxy.BearerToken = member.ProxyToken
	return slices.Concat(
		kubelet.Standing(api, name),
		kubelet.Mounted(api, w.share.Namespace(member.Node), configMaps, secrets),
		kubelet.Proxying(kubelet.NewClient(proxy), name),
	)
}

// measured is a member, or a part of one, whose time to fresh is reported.
type measured struct {
	class  string
	member int
}

// Seconds answers a question for each member, by class. It is infinite for one that is not fresh yet.
func (w *Worker) Seconds(question Question, byClass *map[string][]float64) error {
	if !question.Start.Equal(w.asked) {
		w.asked, w.seconds = question.Start, map[measured]float64{}
	}
	*byClass = map[string][]float64{}
	answer := func(of measured, readers []*fleet.Reader) {
		seconds, isKnown := w.seconds[of]
		if !isKnown {
			if seconds = slowest(readers, question); !math.IsInf(seconds, 1) {
				w.seconds[of] = seconds
			}
		}
		(*byClass)[of.class] = append((*byClass)[of.class], seconds)
	}
	for i, member := range w.share.Members {
		answer(measured{member.Class, i}, w.readers[i])
		if member.Class == nodeClass {
			answer(measured{"nodes' pods", i}, w.readers[i][:1])
		}
	}
	return nil
}

func slowest(readers []*fleet.Reader, question Question) (seconds float64) {
	for _, reader := range readers {
		var took time.Duration
		var isFresh bool
		if question.OfInterruptions {
			took, isFresh = reader.LongestInterruption(question.Start, question.Now)
		} else {
			var at time.Time
			at, isFresh = reader.FreshAt(question.Start, question.Now)
			took = at.Sub(question.Start)
		}
		if !isFresh {
			return math.Inf(1)
		}
		seconds = max(seconds, took.Seconds())
	}
	return seconds
}

// Loads counts the informers that have listed since start, and all of them.
func (w *Worker) Loads(start time.Time, counts *[2]int) error {
	for _, reader := range slices.Concat(w.readers...) {
		if counts[1]++; reader.LoadedSince(start) {
			counts[0]++
		}
	}
	return nil
}

// Check fails unless every informer comes to hold exactly what was written.
func (w *Worker) Check(None, *None) error {
	deadline := time.Now().Add(harness.Patience)
	for _, reader := range slices.Concat(w.readers...) {
		for err := reader.Check(); err != nil; err = reader.Check() {
			if time.Now().After(deadline) {
				return err
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func follow(ctx context.Context, one kubelet.Subscription, ledger *fleet.Ledger, keys []string) *fleet.Reader {
	return fleet.Follow(ctx, one.Source, one.Example, ledger, keys)
}

func clientConfig(url string, authority []byte, identity pki.Pair) *rest.Config {
	return &rest.Config{Host: url, TLSClientConfig: rest.TLSClientConfig{CAData: authority, CertData: identity.Cert, KeyData: identity.Key}}
}
