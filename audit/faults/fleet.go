package faults

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"tidemark/audit/check"
	"tidemark/audit/fleet"
)

// fleetGroup may read pods, by clients.SetUp.
const fleetGroup = "fleet"

// RunFleet plays a scenario that has a Fleet, in an empty directory. It leaves the nodes' logs and faults.log, which
// also has the clients' notes.
func (s Scenario) RunFleet(binary, directory string, seed uint64) (verdict check.Verdict, err error) {
	err = inCluster(directory, func(ctx context.Context, c *cluster, logger *log.Logger) error {
		verdict, err = s.runFleet(ctx, c, logger, binary, seed)
		breaches := c.stop()
		if err != nil {
			return err
		}
		if len(breaches) > 0 {
			verdict.Violations[check.Conduct] = append(verdict.Violations[check.Conduct], breaches...)
		}
		if verdict.Passed() {
			each(c.stores, func(n *node) { must(os.RemoveAll(n.data)) }) // They take gigabytes.
		}
		return nil
	})
	return verdict, err
}

func (s Scenario) runFleet(ctx context.Context, c *cluster, logger *log.Logger, binary string, seed uint64) (check.Verdict, error) {
	first := cmp.Or(s.From, binary)
	c.addStores(ctx, first, s)
	each(c.stores, (*node).start)
	c.found(s)
	f, err := fleet.Fill(fleet.Options{
		Size: s.Fleet, Stores: urls(c.stores, etcdPort), Seed: seed, WritesPerSecond: s.WritesPerSecond, WritesOverHTTP: s.Edits,
		Kubernetes: s.Kubernetes != "", Resumable: s.Resumable, Tamper: s.Tamper, Log: logger,
	})
	if err != nil {
		return check.Verdict{}, err
	}
	caches := c.startFleetCaches(ctx, first, s)
	logger.Println("the fleet starts, with", c.nodes(), "at", urls(c.nodes(), ""))
	var copied atomic.Bool
	if s.CachesCopy {
		go c.noteCopies(ctx, &copied)
	}
	verdict, err := f.Run(caches, func() { s.play(ctx, c, logger, binary, seed, nil) })
	if err == nil && s.CachesCopy && !copied.Load() {
		verdict.Violations[check.Conclusive] = append(verdict.Violations[check.Conclusive], "no cache took its copy from another")
	}
	return verdict, err
}

// startFleetCaches starts all that stands between a filled store and the fleet.
func (c *cluster) startFleetCaches(ctx context.Context, binary string, s Scenario) (caches fleet.Caches) {
	if s.Kubernetes == "" {
		c.addCaches(ctx, binary, s)
		each(slices.Concat(c.caches, c.edges), (*node).start)
		caches.Etcd = urls(c.caches, etcdPort)
	} else {
		plane := c.startKubernetes(ctx, binary, s)
		caches.Certify = func(user string) *tls.Config {
			identity := plane.Certify(user, fleetGroup)
			if s.APIOnly {
				identity.Certificates = nil
			}
			return identity
		}
		if s.APIOnly {
			caches.Token = c.kubectl(s, "", "create", "token", fleetGroup, "--namespace", "ns0")
		}
	}
	front := c.caches
	if s.Edges {
		front = c.edges
	} else if s.Balancer {
		front = []*node{c.startBalancer(ctx, binary, s)}
	}
	caches.HTTP, caches.Front = ownURLs(slices.Concat(c.caches, c.edges)), ownURLs(front)
	return caches
}

var keysFromPeers = regexp.MustCompile(`(?m)^tidemark_cache_keys_from_peers_total [1-9]`)

// noteCopies watches the caches' metrics until one says that it has taken keys from another cache.
func (c *cluster) noteCopies(ctx context.Context, copied *atomic.Bool) {
	for ; ctx.Err() == nil && !copied.Load(); time.Sleep(500 * time.Millisecond) {
		for _, n := range c.caches {
			if response, err := n.client.Get(n.url + "/metrics"); err == nil {
				metrics, _ := io.ReadAll(response.Body) // A part is as good.
				response.Body.Close()
				copied.CompareAndSwap(false, keysFromPeers.Match(metrics))
			}
		}
	}
}
