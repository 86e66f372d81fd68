package main

import (
	"flag"
	"log"
	"slices"
	"strings"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// nodesFlags are those of the command `nodes`.
type nodesFlags struct {
	workload
	routes, scenarios                   []string
	services, controllers               int
	etcds, apiServers, caches           int
	nodesPerAddress                     int
	etcdMBPerSecond                     float64
	listen, layout, traces              string
	hasSlowCache                        bool
	addOn, restarted, store, proxyShows string
	writer                              string
	cacheFlags, apiServerFlags          string
}

func parseNodesFlags(args []string, figures *table) *nodesFlags {
	f, flags := &nodesFlags{}, flag.NewFlagSet("nodes", flag.ExitOnError)
	f.define(flags, 5000, 40000, "/readyz")
	flags.IntVar(&f.services, "services", 100, "services, each with an endpoint slice, which every node copies")
	flags.Float64Var(&f.sliceWritesPerSecond, "slice-writes", 2, "writes of endpoint slices a second")
	flags.StringVar(&f.listen, "listen", "", "HOST:PORT at which to wait for workers on other machines, instead of starting them here")
	flags.StringVar(&f.layout, "layout", "", "the directory that `compat/bench layout` wrote, if the servers run on other machines")
	flags.StringVar(&f.traces, "traces", "", "a directory for how each client came to be fresh in each restart, which scripts/fleet-table reads")
	flags.IntVar(&f.etcds, "etcds", 3, "members of the store")
	flags.IntVar(&f.apiServers, "apiservers", 3, "kube-apiservers")
	flags.IntVar(&f.caches, "caches", 3, "caches")
	flags.IntVar(&f.controllers, "controllers", 0, "informers of all pods, each with a further worker to itself")
	flags.IntVar(&f.MountsPerNode, "mounts", fleet.MountsPerPod, "config maps and secrets that each node watches")
	flags.IntVar(&f.nodesPerAddress, "nodes-per-address", 1, "nodes that reach HAProxy from one address, as behind NAT")
	flags.Float64Var(&f.etcdMBPerSecond, "etcd-cap", 0, "MB a second that etcd's members together may send to clients once the fleet is in sync; needs root")
	flags.BoolVar(&f.hasSlowCache, "slow-cache", false, "lets the first cache run at a quarter of its speed after a restart")
	choice(flags, &f.addOn, "add-on", "the pods that an add-on on every node lists from the outage on", "none", "own", "all")
	choice(flags, &f.restarted, "restart", "what is restarted on the route through Tidemark", "caches", "all")
	choice(flags, &f.store, "store", "where the control plane keeps its objects", string(harness.OnEtcd), string(harness.OnTidemark))
	choice(flags, &f.proxyShows, "kube-proxy", "what kube-proxy authenticates with", "token", "certificate")
	choice(flags, &f.writer, "pod-writes", "whether pods are written straight to the store, or by their kubelets through the cluster's URL", "store", "kubelets")
	routes := subset(flags, "routes", "tidemark,direct", "tidemark", "direct")
	scenarios := subset(flags, "scenarios", "resume-haproxy,resume-prompt",
		slices.Concat(restartScenarios, []string{restoreScenario, powerCutScenario}, machineScenarios, upgradeScenarios, calmScenarios, joinScenarios)...)
	flags.StringVar(&f.cacheFlags, "cache-flags", "", "further flags for the caches, separated by spaces")
	flags.StringVar(&f.apiServerFlags, "apiserver-flags", "", "further flags for the kube-apiservers, separated by spaces")
	figures.defineFile(flags)
	f.parse(flags, args)
	f.routes, f.scenarios = *routes, *scenarios
	if objection := f.objection(); objection != "" {
		log.Fatal(objection)
	}
	return f
}

// playsAny reports whether the run has one of these scenarios.
func (f *nodesFlags) playsAny(scenarios ...[]string) bool {
	return slices.ContainsFunc(f.scenarios, func(name string) bool { return slices.Contains(slices.Concat(scenarios...), name) })
}

// playsOnly reports whether each of the run's scenarios passes a test.
func (f *nodesFlags) playsOnly(passes func(scenario string) bool) bool {
	return !slices.ContainsFunc(f.scenarios, func(name string) bool { return !passes(name) })
}

func (f *nodesFlags) isOnMachines() bool { return f.layout == "" && f.playsAny(machineScenarios) }

// objection says why the flags do not go together, or is empty.
func (f *nodesFlags) objection() string {
	suitsLayout := slices.Equal(f.routes, []string{"tidemark"}) && f.playsOnly(func(name string) bool { return slices.Contains(layoutScenarios, name) })
	isOnLocalEtcd := f.store == string(harness.OnEtcd) && f.layout == "" && f.listen == ""
	switch {
	case f.layout != "" && (!suitsLayout || f.hasSlowCache || f.restarted == "all"):
		return "-layout takes only -routes tidemark and " + strings.Join(layoutScenarios, ", ") + ". Faults and slow caches are yours to make"
	case f.layout == "" && f.playsAny([]string{powerCutScenario}):
		return powerCutScenario + " needs -layout"
	case f.MountsPerNode < fleet.MountsPerPod || f.nodesPerAddress < 1 || f.etcdMBPerSecond < 0:
		return "-mounts must be at least its default, -nodes-per-address positive, and -etcd-cap not negative"
	case f.nodesPerAddress > 1 && !f.playsOnly(func(name string) bool { return strings.HasSuffix(name, "-haproxy") }):
		return "-nodes-per-address needs the -haproxy scenarios, since only they give nodes addresses"
	case f.etcdMBPerSecond > 0 && (!isOnLocalEtcd || f.isOnMachines()):
		return "-etcd-cap needs etcd and the workers on loopback"
	case f.writer == "kubelets" && f.playsAny([]string{restoreScenario}):
		return restoreScenario + " needs -pod-writes store"
	case (f.addOn != "none" || f.hasSlowCache) && f.layout == "" && f.playsAny(machineScenarios, upgradeScenarios, calmScenarios, joinScenarios):
		return "-add-on and -slow-cache are only for restarts"
	case f.playsAny(joinScenarios) && f.caches < 2:
		return "a cache can only join others, so give -caches 2 or more"
	case f.release != harness.Oldest && !f.playsOnly(func(name string) bool { return !strings.HasPrefix(name, "upgrade-") }):
		return "an upgrade starts from -kubernetes " + string(harness.Oldest)
	case f.isOnMachines() && !f.playsOnly(func(name string) bool { return slices.Contains(machineScenarios, name) }):
		return "scenarios that lose a machine cannot share a run with others, whose servers are on loopback"
	case f.isOnMachines() && (!isOnLocalEtcd || f.etcds < 3 || f.apiServers != f.etcds || f.caches < f.etcds || f.restarted == "all"):
		return "losing a machine takes three or more etcds, a kube-apiserver and a cache for each, and no -listen or -restart"
	}
	return ""
}
