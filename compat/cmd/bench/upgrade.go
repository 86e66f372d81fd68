package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// In these scenarios the kube-apiservers are replaced one at a time. To "relabel" is to run the same program under a new
// version, which stands for a patch release that shows the same objects. An "upgrade" goes from the oldest release to the newest.
var upgradeScenarios = []string{"relabel-haproxy", "relabel-prompt", "upgrade-haproxy", "upgrade-prompt"}

const (
	// gracePeriod is how long a kubelet waits for a static pod before it kills it.
	gracePeriod = 30 * time.Second
	// afterUpgrade is how long the fleet is observed after the last start, since caches expire watches only once the old build is gone.
	afterUpgrade = 30 * time.Second
)

// upgrade records who has to list again, and how long each client waits after losing a watch.
func (s *storm) upgrade(scenario string) {
	s.isRolling = true
	run := s.begin(scenario)
	old := s.version(s.plane.APIServers[0])
	s.crew.takeTraffic()
	start := time.Now()
	stopReading := s.readAsAdministrator(scenario)
	for i, server := range s.plane.APIServers {
		if s.isElsewhere {
			s.awaitReplacement(server, old)
		} else {
			s.replace(scenario, i, old, start)
		}
		version := s.version(server)
		require.NotEqual(s, old, version, "%s was not upgraded", server.Name)
		log.Printf("%s went from %s to %s", server.Name, old, version)
		time.Sleep(settling)
	}
	s.record(scenario+": all kube-apiservers are replaced after, s", "%.0f", time.Since(start).Seconds())
	time.Sleep(afterUpgrade)
	s.recordTimes(scenario, s.crew.await(Question{Start: start, OfInterruptions: true}), "longest interruption")
	fresh := time.Now()
	relists := s.recordRelists(scenario, start)
	var shares []string
	for _, resource := range slices.Sorted(maps.Keys(relists)) {
		shares = append(shares, fmt.Sprintf("%s=%.1f", resource, relists[resource].percent()))
	}
	s.record(scenario+": each resource's informers that relisted, %", "%s", strings.Join(shares, " "))
	stopReading()
	s.record(scenario+": resources whose objects changed their form", "%s", cmp.Or(strings.Join(s.learnNewForms(), " "), "none"))
	run.end(start, start, fresh)
}

// replace stops the kube-apiserver with that number, and starts its successor.
func (s *storm) replace(scenario string, i int, old string, start time.Time) {
	server := s.plane.APIServers[i]
	replaced := []*harness.Server{server}
	if s.behind != nil {
		replaced = s.withThoseBehind(i, i+1)
	}
	pid := server.PID
	kill := time.AfterFunc(gracePeriod, func() { _ = syscall.Kill(pid, syscall.SIGKILL) })
	s.stop(replaced, syscall.SIGTERM)
	kill.Stop()
	server.Argv = slices.DeleteFunc(server.Argv, func(flag string) bool { return strings.HasPrefix(flag, "--version=") })
	if strings.HasPrefix(scenario, "relabel-") {
		release, _, _ := strings.Cut(old, "-")
		server.Argv = append(server.Argv, fmt.Sprintf("--version=%s-vendor.%d", release, start.Unix()))
	} else if program := slices.Index(server.Argv, harness.Oldest.Program("kube-apiserver")); program >= 0 {
		server.Argv[program] = harness.Newest.Program("kube-apiserver")
	}
	s.start(replaced)
}

func (s *storm) version(apiServer *harness.Server) string {
	info, err := kubernetes.NewForConfigOrDie(s.plane.AdminConfig(apiServer.HTTP)).ServerVersion()
	require.NoError(s, err)
	return info.GitVersion
}

// learnNewForms tells the ledgers how the new kube-apiserver shows the objects that the old one created, and names the resources
// in which that differs. Pods and endpoint slices spell out every default, so their ledgers stay as they are.
func (s *storm) learnNewForms() (changed []string) {
	api := kubernetes.NewForConfigOrDie(s.plane.AdminConfig(s.plane.URL()))
	core := api.CoreV1().RESTClient()
	for resource, client := range map[string]rest.Interface{
		"services": core, "nodes": core, "configmaps": core, "secrets": core,
		"servicecidrs": api.NetworkingV1().RESTClient(), "csidrivers": api.StorageV1().RESTClient(), "runtimeclasses": api.NodeV1().RESTClient(),
	} {
		list, err := client.Get().Resource(resource).SetHeader("Accept", runtime.ContentTypeProtobuf).Do(s.Context()).Get()
		require.NoError(s, err)
		require.NoError(s, meta.EachListItem(list, func(object runtime.Object) error {
			// Caches promise to expire the old form. kube-apiserver lets an informer keep it.
			if s.crew.held[resource].ledger.ChangeForm(object.(fleet.Object), s.isKubeAPIServer) {
				changed = append(changed, resource)
			}
			return nil
		}))
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}
