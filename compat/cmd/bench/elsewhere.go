package main

import (
	"errors"
	"flag"
	"log"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/harness"
)

// layoutScenarios are those in which somebody else can make the faults.
var layoutScenarios = []string{"resume-haproxy", "resume-prompt", "resume-refused", powerCutScenario, "dead-haproxy", "relabel-haproxy", "upgrade-haproxy"}

// powerCutScenario is "resume-haproxy" with writes that outlast a fault of etcd's leader.
const powerCutScenario = "power-cut-haproxy"

// restartBesidePowerCut names the member that may fail, at any time from the first sync on.
func (s *storm) restartBesidePowerCut() {
	defer s.writeAtSurvivors()()
	s.leadFromDoomed()
	log.Printf("%s leads. Cut its power when you like, and start it again", s.plane.Store.Stores[s.doomed()].Name)
	s.restart(powerCutScenario)
}

// layOut writes the keys and the scripts of servers that run on other machines.
func layOut(args []string) {
	flags := flag.NewFlagSet("layout", flag.ExitOnError)
	var hosts harness.Hosts
	for name, list := range map[string]*[]string{"etcds": &hosts.Etcds, "apiservers": &hosts.APIServers, "caches": &hosts.Caches} {
		flags.Func(name, "their hosts, separated by commas", func(given string) error {
			*list = strings.Split(given, ",")
			return nil
		})
	}
	dir := flags.String("dir", "", "where to write. Copy it and the checkout to the same paths on every machine")
	firstPort := flags.Int("first-port", 7400, "the servers listen on this port and those after it")
	var release string
	choice(flags, &release, "kubernetes", "kube-apiserver's release", string(harness.Newest), string(harness.Oldest))
	_ = flags.Parse(args)
	absolute, err := filepath.Abs(*dir)
	if err != nil || *dir == "" || hosts.Etcds == nil || hosts.APIServers == nil || hosts.Caches == nil || flags.NArg() > 0 {
		log.Fatal("give -dir, -etcds, -apiservers and -caches")
	}
	harness.Script(func(t harness.T) { harness.Release(release).WriteLayout(t, absolute, hosts, *firstPort) })
}

// awaitOutage returns once every server has stopped listening, with the last moment at which all of them listened.
// awaitReturn then returns once all listen again, with the last moment at which none did. Each server is
// polled without a break, since after a short outage they may be back before awaitReturn is called.
func awaitOutage(servers []*harness.Server) (stopped time.Time, awaitReturn func() time.Time) {
	log.Print("kill the caches now, and start them again")
	lastUp, lastDown := make([]time.Time, len(servers)), make([]time.Time, len(servers))
	var gone, back sync.WaitGroup
	for i, server := range servers {
		gone.Go(func() {
			lastUp[i] = lastMomentWhile(true, server, time.Now())
			back.Go(func() { lastDown[i] = lastMomentWhile(false, server, lastUp[i]) })
		})
	}
	gone.Wait()
	return slices.MinFunc(lastUp, time.Time.Compare), func() time.Time {
		back.Wait()
		return slices.MinFunc(lastDown, time.Time.Compare)
	}
}

// lastMomentWhile returns last if the server's state has changed by the first poll.
func lastMomentWhile(isListening bool, server *harness.Server, last time.Time) time.Time {
	for ; ; time.Sleep(20 * time.Millisecond) {
		asked := time.Now()
		connection, err := net.DialTimeout("tcp", server.Address(), time.Second)
		if err == nil {
			connection.Close()
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			continue
		}
		if (err == nil) != isListening {
			return last
		}
		last = asked
	}
}

// awaitLoss returns once the first of the servers has gone silent, with the last moment at which it answered.
func awaitLoss(servers []*harness.Server, member string) (at time.Time, awaitReturn func()) {
	log.Printf("cut off %s, %s and %s now", servers[0].Name, servers[1].Name, member)
	// This outlasts a lost packet, and ends before the balancer closes the cache's connections.
	const silence = 750 * time.Millisecond
	for at = time.Now(); time.Since(at) < silence; time.Sleep(20 * time.Millisecond) {
		asked := time.Now()
		if connection, err := net.DialTimeout("tcp", servers[0].Address(), silence/4); err == nil {
			connection.Close()
			at = asked
		}
	}
	return at, func() {
		log.Print("let them return now")
		harness.AwaitElsewhere(servers)
	}
}

// awaitReplacement returns once a kube-apiserver is ready under another version than old.
func (s *storm) awaitReplacement(server *harness.Server, old string) {
	log.Printf("replace %s now", server.Name)
	api := kubernetes.NewForConfigOrDie(s.plane.AdminConfig(server.HTTP))
	for {
		if info, err := api.ServerVersion(); err == nil && info.GitVersion != old {
			break
		}
		time.Sleep(time.Second / 2)
	}
	harness.AwaitElsewhere([]*harness.Server{server})
}
