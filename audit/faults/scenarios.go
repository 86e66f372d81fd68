package faults

import (
	"cmp"
	"context"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidemark/audit/clients"
	"tidemark/audit/record"
)

// Scenario is a cluster, a load and the faults to draw from.
type Scenario struct {
	Name                   string
	Members                int
	StoreFlags, CacheFlags []string
	CompactEvery           time.Duration
	Length, LongestFault   time.Duration
	WritesPerSecond        int
	BallastMiB             int
	From                   string // The earlier build that an upgrade starts from.
	// Edges adds three edges, and Crowd the clients that share connections and keep asking for new slices.
	Edges, Crowd bool
	// EdgeTLS has the edges serve TLS. HTTP clients then read from nothing else.
	EdgeTLS bool
	// Edits has the clients write over HTTP, through every cache and edge. OnEtcd then puts the caches in front of etcd.
	Edits bool
	// Kubernetes is the release of the kube-apiservers that the caches stand in front of, if any. OnEtcd gives them etcd.
	Kubernetes string
	OnEtcd     bool
	Repository string // Where their programs and the caches' rights are found.
	lanes      [][]fault
	upgrade    *upgrade
}

var (
	memberFaults  = []fault{killMembers, pauseMembers, killAllMembers, stopMembers, pauseMembers, moveLeader}
	diskFaults    = []fault{wipeDisks, oldDisks, forgetfulMajority, damageDisk}
	cacheFaults   = []fault{killCaches, stopCaches, pauseCaches, outlastHistory, refillSlowly}
	networkFaults = []fault{partitionMembers, partitionWithCache, cutOneLink, cutOffCaches}
	allFaults     = [][]fault{slices.Concat(memberFaults, diskFaults), cacheFaults, networkFaults}
	edgeFaults    = []fault{killEdges, stopEdges, pauseEdges, cutOffEdges, tearJoins, starveEdges}
	planeFaults   = []fault{killMembers, pauseMembers, killAllMembers, killAPIServer, killAllAPIServers, pauseAPIServers}
	gatewayFaults = []fault{killCaches, stopCaches, pauseCaches, cutCachesFromStore, cutCachesFromAPIServers, tearAnswers}

	smallLog     = []string{"--snapshot-log-bytes", "512KiB"}
	smallHistory = append([]string{"--history-age", "10s"}, smallLog...)
	smallWindow  = []string{"--window-age", "2s", "--window-bytes", "1MiB", "--stall-timeout", "3s", "--rebalance-period", "20s"}
)

// Sets holds the scenarios of the short set, for CI, of the long one, and of upgrades.
var Sets = map[string][]Scenario{
	"short": sized(35*time.Second, 200, []Scenario{
		{Name: "processes", Members: 3, lanes: [][]fault{memberFaults, cacheFaults}},
		{Name: "disks", Members: 3, StoreFlags: smallLog, CompactEvery: 5 * time.Second, lanes: [][]fault{diskFaults}},
		{Name: "tight-network", Members: 5, StoreFlags: smallHistory, CacheFlags: smallWindow, CompactEvery: 300 * time.Millisecond, lanes: [][]fault{networkFaults, cacheFaults}},
		{Name: "starting", Members: 3, BallastMiB: 24, Crowd: true, lanes: [][]fault{{startSlowly}, {killMembers}}},
		{Name: "edges", Members: 3, Edges: true, Crowd: true, lanes: [][]fault{{killSourceDuringJoins}, edgeFaults}},
		{Name: "gateway", Members: 3, Kubernetes: "1.37", OnEtcd: true, lanes: [][]fault{{killMembers, killAPIServer, pauseAPIServers}, {killCaches, cutCachesFromStore, cutCachesFromAPIServers, tearAnswers}}},
		{Name: "edits", Members: 3, Edits: true, Edges: true, Length: 12 * time.Second, WritesPerSecond: 600, LongestFault: 3 * time.Second, lanes: [][]fault{{killMembers, pauseMembers}, {killCaches, pauseCaches, cutOffCaches}, {killEdges, tearJoins}}},
	}),
	"long": sized(3*time.Minute, 600, []Scenario{
		{Name: "alone", Members: 1, StoreFlags: smallLog, CompactEvery: 5 * time.Second, lanes: [][]fault{{killAllMembers, stopMembers, pauseMembers}, cacheFaults}},
		{Name: "processes", Members: 3, Crowd: true, lanes: [][]fault{memberFaults, cacheFaults}},
		{Name: "maintenance", Members: 3, StoreFlags: smallLog, lanes: [][]fault{{restartSecondMember, moveLeader}, {stopCaches}}},
		{Name: "network", Members: 3, CompactEvery: 10 * time.Second, lanes: [][]fault{networkFaults, networkFaults}},
		{Name: "disks", Members: 3, StoreFlags: smallLog, CompactEvery: 5 * time.Second, lanes: [][]fault{diskFaults}},
		{Name: "disks-five", Members: 5, StoreFlags: smallLog, lanes: [][]fault{diskFaults, networkFaults}},
		{Name: "replacements", Members: 3, StoreFlags: smallLog, CompactEvery: 5 * time.Second, lanes: [][]fault{{replaceMember, readdMember, killAllMembers, wipeDisks, oldDisks}, networkFaults}},
		{Name: "tight-caches", Members: 3, StoreFlags: smallHistory, CacheFlags: smallWindow, CompactEvery: 100 * time.Millisecond, lanes: [][]fault{cacheFaults, {cutOffCaches}}},
		{Name: "starting", Members: 3, BallastMiB: 48, Crowd: true, lanes: [][]fault{{startSlowly}, memberFaults}},
		{Name: "tight-starting", Members: 3, BallastMiB: 48, Crowd: true, StoreFlags: smallHistory, CacheFlags: smallWindow, CompactEvery: 300 * time.Millisecond, lanes: [][]fault{{startSlowly, startSlowly, outlastHistory}, slices.Concat(memberFaults, diskFaults), networkFaults}},
		{Name: "long-outages", Members: 3, CompactEvery: 20 * time.Second, LongestFault: 30 * time.Second, lanes: allFaults},
		{Name: "everything", Members: 3, StoreFlags: smallLog, CompactEvery: 3 * time.Second, lanes: allFaults},
		{Name: "tight-everything-five", Members: 5, StoreFlags: smallHistory, CacheFlags: smallWindow, CompactEvery: 300 * time.Millisecond, lanes: allFaults},
		{Name: "edges", Members: 3, Edges: true, Crowd: true, lanes: [][]fault{{killSourceDuringJoins}, edgeFaults}},
		{Name: "edges-network", Members: 3, Edges: true, Crowd: true, lanes: [][]fault{slices.Concat(memberFaults, cacheFaults), networkFaults, edgeFaults}},
		{Name: "edges-everything", Members: 3, Edges: true, Crowd: true, StoreFlags: smallLog, CompactEvery: 3 * time.Second, lanes: append(slices.Clone(allFaults), edgeFaults)},
		{Name: "tight-edges", Members: 3, Edges: true, Crowd: true, StoreFlags: smallHistory, CacheFlags: smallWindow, CompactEvery: 300 * time.Millisecond, lanes: [][]fault{{killSourceDuringJoins, killAllMembers, oldDisks, killCaches}, edgeFaults}},
		{Name: "edges-tls", Members: 3, Edges: true, EdgeTLS: true, Crowd: true, lanes: [][]fault{{killSourceDuringJoins, killMembers, killCaches}, edgeFaults}},
		{Name: "strays", Members: 3, Edges: true, Crowd: true, lanes: [][]fault{{strayMember}, {killCaches, stopCaches, pauseCaches}, {killEdges, pauseEdges}}},
		{Name: "edits", Members: 3, Edits: true, Edges: true, WritesPerSecond: 2000, StoreFlags: smallLog, lanes: append(slices.Clone(allFaults), edgeFaults)},
		{Name: "edits-etcd", Members: 3, Edits: true, OnEtcd: true, WritesPerSecond: 2000, lanes: [][]fault{{killMembers, pauseMembers, killAllMembers}, {killCaches, stopCaches, pauseCaches}, {cutOffCaches}}},
		{Name: "gateway-etcd", Members: 3, Kubernetes: "1.34", OnEtcd: true, lanes: [][]fault{planeFaults, gatewayFaults}},
		{Name: "gateway-store", Members: 3, Kubernetes: "1.37", lanes: [][]fault{planeFaults, gatewayFaults}},
		{Name: "tight-gateway", Members: 3, Kubernetes: "1.37", OnEtcd: true, CacheFlags: smallWindow, CompactEvery: 3 * time.Second, lanes: [][]fault{planeFaults, gatewayFaults}},
	}),
	// These end as soon as the upgrade has.
	"upgrade": sized(5*time.Minute, 600, []Scenario{
		{Name: "stores-first", Members: 3, upgrade: &upgrade{storesFirst, []fault{moveLeader}}},
		{Name: "caches-first", Members: 3, upgrade: &upgrade{cachesFirst, []fault{moveLeader}}},
		{Name: "with-faults", Members: 3, StoreFlags: smallLog, CompactEvery: 5 * time.Second, upgrade: &upgrade{anyOrder, []fault{moveLeader, wipeDisks, killCaches, killAllMembers}}},
	}),
}

func sized(length time.Duration, writesPerSecond int, scenarios []Scenario) []Scenario {
	for i := range scenarios {
		s := &scenarios[i]
		s.Length, s.WritesPerSecond, s.LongestFault = cmp.Or(s.Length, length), cmp.Or(s.WritesPerSecond, writesPerSecond), cmp.Or(s.LongestFault, 6*time.Second)
		if s.Kubernetes != "" {
			s.WritesPerSecond /= 2 // kube-apiserver is asked for every version.
		}
	}
	return scenarios
}

// Run plays the scenario in an empty directory, where it leaves the nodes' logs and faults.log. The seed fixes
// the order of the faults and the clients' choices; the timing of real processes is beyond it.
func (s Scenario) Run(binary, directory string, seed uint64) (*record.Record, error) {
	journal, err := os.Create(filepath.Join(directory, "faults.log"))
	if err != nil {
		return nil, err
	}
	defer journal.Close()
	logger := log.New(journal, "", log.Lmicroseconds|log.LUTC)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c := newCluster(directory)
	options := clients.Options{Seed: seed, WritesPerSecond: s.WritesPerSecond, CompactEvery: s.CompactEvery, BallastMiB: s.BallastMiB, Crowd: s.Crowd, Edits: s.Edits, EtcdRestarts: s.OnEtcd}
	if s.Kubernetes != "" {
		options.Gateway = c.startKubernetes(ctx, binary, s)
	} else {
		c.start(ctx, cmp.Or(s.From, binary), s)
		options.CacheEtcd = urls(c.caches, etcdPort)
	}
	options.Stores, options.Reader = urls(c.stores, etcdPort), c.reader
	each(c.edges, func(n *node) { options.Edges = append(options.Edges, n.url) })
	read := c.caches
	if s.EdgeTLS {
		read = c.edges
	} else if s.Edits {
		read = slices.Concat(c.caches, c.edges)
	} else if s.Edges {
		read = append(slices.Clone(c.edges), c.caches[0])
	}
	each(read, func(n *node) { options.CacheHTTP = append(options.CacheHTTP, n.url) })
	logger.Println("the record begins, with", c.nodes(), "at", urls(c.nodes(), ""))
	r, err := clients.Run(options, func(strike func(edge string)) {
		ctx, cancel := context.WithTimeout(ctx, s.Length)
		defer cancel()
		newLane := func(i int) *lane {
			return &lane{c, rand.New(rand.NewPCG(seed, uint64(1<<32+i))), logger, ctx, s.LongestFault, strike}
		}
		var lanes sync.WaitGroup
		for i, faults := range s.lanes {
			lanes.Go(func() { newLane(i).play(faults) })
		}
		if s.upgrade != nil {
			s.upgrade.play(newLane(len(s.lanes)), binary)
		}
		lanes.Wait()
		if s.Edges && !s.Edits {
			c.tearJoinsOnceMore(logger)
		}
		each(c.apiServers, func(n *node) { n.awaitStart() })
		logger.Println("the faults are over")
	})
	breaches := c.stop()
	if err == nil {
		r.Breaches = append(r.Breaches, breaches...)
		if s.CompactEvery == 0 && s.StoreFlags == nil && s.CacheFlags == nil {
			r.Resumable = 45 * time.Second // The default window, less a margin for witnesses that saw a revision late.
		}
	}
	return r, err
}

// play goes through all the faults in a random order before it repeats one.
func (l *lane) play(faults []fault) {
	for {
		for _, i := range l.Perm(len(faults)) {
			if l.wait(time.Second + time.Duration(l.IntN(3000))*time.Millisecond); l.ctx.Err() != nil {
				return
			}
			faults[i](l)
		}
	}
}
