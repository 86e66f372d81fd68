package faults

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"tidemark/audit/fleet"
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

	// Fleet, if set, replaces the recorded load with the one at size. The fields below it go only with that.
	Fleet fleet.Size
	// APIOnly keeps the caches in front of kube-apiserver from reading etcd. Balancer puts HAProxy in front of the caches.
	APIOnly, Balancer bool
	// CachesCopy demands that some cache takes its copy of etcd from another.
	CachesCopy bool
	// Resumable and Tamper are as in fleet.Options.
	Resumable time.Duration
	Tamper    func(http.RoundTripper) http.RoundTripper

	rest    time.Duration // Added to the pause between two faults of a lane.
	lanes   [][]fault
	upgrade *upgrade
}

// HasFleet tells whether the scenario is for RunFleet, and not for Run.
func (s Scenario) HasFleet() bool { return s.Fleet.Objects > 0 }

// IsFullSize tells whether the scenario has the brief's fleet.
func (s Scenario) IsFullSize() bool { return s.Fleet.Objects == fullSize.Objects }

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

	fleetCacheFaults = []fault{killAllCaches, killOneCache, stopCaches, pauseCaches}
	// The brief's fleet, with 2 GB of pods. Two kube-apiservers with as much would not fit on one machine beside it.
	fullSize           = fleet.Size{Objects: 400_000, PaddingBytes: 4600, Agents: 8000}
	fullSizeKubernetes = fleet.Size{Objects: 400_000, PaddingBytes: 1000, Agents: 8000}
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
		{Name: "fleet", Members: 3, Fleet: fleet.Size{Objects: 10_000, PaddingBytes: 1000, Agents: 400}, Length: 15 * time.Second, WritesPerSecond: 500, LongestFault: 3 * time.Second, lanes: [][]fault{{killMembers, pauseMembers}, {killAllCaches, pauseCaches}}},
	}),
	"long": slices.Concat(sized(3*time.Minute, 600, []Scenario{
		{Name: "alone", Members: 1, StoreFlags: smallLog, CompactEvery: 5 * time.Second, lanes: [][]fault{{killAllMembers, stopMembers, pauseMembers}, cacheFaults}},
		{Name: "processes", Members: 3, Crowd: true, lanes: [][]fault{memberFaults, cacheFaults}},
		{Name: "maintenance", Members: 3, StoreFlags: smallLog, lanes: [][]fault{{restartSecondMember, moveLeader}, {stopCaches}}},
		{Name: "suspensions", Members: 3, StoreFlags: smallLog, CompactEvery: 5 * time.Second, lanes: [][]fault{{suspendMember, suspendMember, wipeDisks, killAllMembers}, networkFaults}},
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
	}), atFullSize([]Scenario{
		{Name: "fleet", lanes: [][]fault{{suspendMember, wipeDisks, oldDisks, killAllMembers, pauseMembers}, fleetCacheFaults, networkFaults}},
		{Name: "fleet-edges", Edges: true, Resumable: 20 * time.Second, lanes: [][]fault{{killMembers, pauseMembers, killCaches}, {killAllCaches, killEdges, stopEdges, pauseEdges}, {cutOffEdges, tearJoins}}},
		{Name: "fleet-edits", Edits: true, Balancer: true, CacheFlags: []string{"--anonymous-writes", "always"}, Resumable: 20 * time.Second, lanes: [][]fault{{killMembers, pauseMembers, stopMembers}, append(slices.Clone(fleetCacheFaults), cutOffCaches)}},
		{Name: "fleet-etcd", OnEtcd: true, CachesCopy: true, lanes: [][]fault{{killMembers, pauseMembers, killAllMembers}, fleetCacheFaults, {cutCachesFromStore}}},
		{Name: "fleet-gateway", Kubernetes: "1.37", OnEtcd: true, CachesCopy: true, Balancer: true, lanes: [][]fault{{killMembers, pauseMembers, killAPIServer, pauseAPIServers}, fleetCacheFaults, {cutCachesFromStore, cutCachesFromAPIServers}}},
		{Name: "fleet-api-only", Kubernetes: "1.34", OnEtcd: true, APIOnly: true, lanes: [][]fault{{killMembers, pauseMembers, killAPIServer, pauseAPIServers}, fleetCacheFaults, {cutCachesFromAPIServers}}},
	})),
	// These end as soon as the upgrade has.
	"upgrade": slices.Concat(sized(5*time.Minute, 600, []Scenario{
		{Name: "stores-first", Members: 3, upgrade: &upgrade{storesFirst, []fault{moveLeader}}},
		{Name: "caches-first", Members: 3, upgrade: &upgrade{cachesFirst, []fault{moveLeader}}},
		{Name: "with-faults", Members: 3, StoreFlags: smallLog, CompactEvery: 5 * time.Second, upgrade: &upgrade{anyOrder, []fault{moveLeader, wipeDisks, killCaches, killAllMembers}}},
	}), atFullSize([]Scenario{
		{Name: "fleet", Length: 5 * time.Minute, upgrade: &upgrade{storesFirst, []fault{moveLeader}}},
		{Name: "fleet-etcd", Length: 5 * time.Minute, OnEtcd: true, upgrade: &upgrade{onlyCaches, []fault{killOneCache, killMembers}}},
	})),
}

// atFullSize leaves more time between faults, since a process takes many seconds to start again.
func atFullSize(scenarios []Scenario) []Scenario {
	for i := range scenarios {
		s := &scenarios[i]
		s.Members, s.WritesPerSecond, s.Length, s.LongestFault, s.rest = 3, 3000, cmp.Or(s.Length, 2*time.Minute), 6*time.Second, 12*time.Second
		if s.Fleet = fullSize; s.Kubernetes != "" {
			s.Fleet = fullSizeKubernetes
		}
	}
	return scenarios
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
