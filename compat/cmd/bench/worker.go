package main

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/rpc"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/kubelet"
	"tidemark/compat/internal/pki"
)

// The classes of clients.
const (
	controllerClass, agentClass, nodeClass = "controllers", "agents", "nodes"
	// An add-on starts when the servers die. It has an informer of its node's pods, and reads JSON.
	addOnClass = "add-ons"
	// A greedy add-on starts then too. It lists all pods in a loop, and drops what it gets.
	greedyClass = "greedy add-ons"
)

// podsOfNodes names the figures of the nodes' informers of pods alone.
const podsOfNodes = "nodes' pods"

// Member is one client of the fleet.
type Member struct {
	Class string
	Node  int
	// Address numbers the address from which it reaches HAProxy.
	Address int
	// A node's kube-proxy shows either Proxy or Token. An add-on shows Token.
	Identity, Proxy pki.Pair
	Token           string
}

// Share is the part of the fleet that one worker plays.
type Share struct {
	fleet.Population
	// URL is the name by which clients know the servers, and CA the authority that vouches for it.
	URL     string
	CA      []byte
	Members []Member
	// Keys lists the objects of each resource but pods.
	Keys    map[string][]string
	Verbose bool
}

// Worker plays a share of the fleet. The coordinator calls its exported methods, one at a time.
type Worker struct {
	number  int
	share   Share
	ledgers map[string]*fleet.Ledger
	traffic trafficMeter
	balancer
	// statusManagers has one for each node.
	statusManagers               map[int]*statusManager
	failedRenewals, failedWrites failureLog

	// running ends when the clients are stopped.
	running context.Context
	stop    context.CancelFunc
	// readers holds those of each member, which is fresh once all of them are.
	readers [][]*fleet.Reader
	// resources names what each of those reads.
	resources [][]string
	// seconds keeps the answers to the question about the moment asked, for the members that have one.
	seconds map[measured]float64
	asked   time.Time
}

// None stands for a call's absent argument or result.
type None = struct{}

// work serves one coordinator until that hangs up.
func work(coordinator string, number int) {
	connection, err := net.Dial("tcp", coordinator)
	for ; errors.Is(err, syscall.ECONNREFUSED); connection, err = net.Dial("tcp", coordinator) {
		time.Sleep(time.Second)
	}
	if err = errors.Join(err, rpc.Register(&Worker{number: number, ledgers: map[string]*fleet.Ledger{}, stop: func() {}})); err != nil {
		log.Fatal(err)
	}
	rpc.ServeConn(connection)
}

// Number says which share the worker was started for, from 1.
func (w *Worker) Number(_ None, number *int) error {
	*number = w.number
	return nil
}

// Take tells the worker what it is to play.
func (w *Worker) Take(share Share, _ *None) error {
	w.share = share
	setVerbose(share.Verbose)
	w.statusManagers = map[int]*statusManager{}
	for _, member := range share.Members {
		w.statusManagers[member.Node] = &statusManager{}
	}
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
func (w *Worker) Balance(balancing Balancing, _ *None) error { return w.change(balancing) }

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
	w.running, w.stop = context.WithCancel(context.Background())
	w.readers = make([][]*fleet.Reader, len(w.share.Members))
	w.resources = make([][]string, len(w.share.Members))
	w.start(controllerClass, agentClass, nodeClass)
	return nil
}

// StartAddOns starts the members that Start leaves out.
func (w *Worker) StartAddOns(None, *None) error {
	w.start(addOnClass, greedyClass)
	return nil
}

func (w *Worker) start(classes ...string) {
	ctx, podKeys := w.running, sync.OnceValues(w.share.Population.Keys)
	for i, member := range w.share.Members {
		if !slices.Contains(classes, member.Class) {
			continue
		}
		allPods, podsByNode := podKeys()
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
			w.resources[i] = append(w.resources[i], one.Resource)
		}
	}
}

// subscriptions lists what a member watches, and starts its heartbeat if it has one.
func (w *Worker) subscriptions(ctx context.Context, member Member) []kubelet.Subscription {
	connect := func(identity pki.Pair) *rest.Config {
		config := clientConfig(w.share.URL, w.share.CA, identity)
		config.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) { return w.dial(ctx, member.Address) }
		config.Wrap(w.traffic.wrap)
		return fleet.Observed(config)
	}
	name := fleet.NodeName(member.Node)
	switch member.Class {
	case controllerClass:
		return []kubelet.Subscription{kubelet.Pods(kubernetes.NewForConfigOrDie(connect(member.Identity)), "")}
	case agentClass:
		return []kubelet.Subscription{kubelet.Pods(kubernetes.NewForConfigOrDie(connect(member.Identity)), "spec.nodeName="+name)}
	case addOnClass, greedyClass:
		config := connect(pki.Pair{})
		config.BearerToken, config.ContentType = member.Token, runtime.ContentTypeJSON
		api := kubernetes.NewForConfigOrDie(config)
		if member.Class == greedyClass {
			go listAllPods(ctx, api)
			return nil
		}
		return []kubelet.Subscription{kubelet.Pods(api, "spec.nodeName="+name)}
	}
	api := kubelet.NewClient(connect(member.Identity))
	go (&kubelet.Lease{Client: api, Node: name, OnFailure: func() { w.failedRenewals.note(ctx) }}).Keep(ctx)
	w.statusManagers[member.Node].session.Store(&session{ctx, api})
	// Pod N runs on node N.
	configMaps, secrets := w.share.Mounts(member.Node)
	proxy := connect(member.Proxy)
	proxy.BearerToken = member.Token
	return slices.Concat(
		kubelet.Standing(api, name),
		kubelet.Mounted(api, w.share.Namespace(member.Node), configMaps, secrets),
		kubelet.Proxying(kubelet.NewClient(proxy), name),
	)
}

// listAllPods asks again a second after each answer or failure, until ctx ends.
func listAllPods(ctx context.Context, api kubernetes.Interface) {
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		if body, err := api.CoreV1().RESTClient().Get().Resource("pods").Stream(ctx); err == nil {
			_, _ = io.Copy(io.Discard, body)
			body.Close()
		}
	}, time.Second)
}

func follow(ctx context.Context, one kubelet.Subscription, ledger *fleet.Ledger, keys []string) *fleet.Reader {
	return fleet.Follow(ctx, one.Source, one.Example, ledger, keys)
}

func clientConfig(url string, authority []byte, identity pki.Pair) *rest.Config {
	return &rest.Config{Host: url, TLSClientConfig: rest.TLSClientConfig{CAData: authority, CertData: identity.Cert, KeyData: identity.Key}}
}
