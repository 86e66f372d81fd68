package faults

import (
	"cmp"
	"context"
	"fmt"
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

// inCluster gives run a cluster with no nodes yet, and a logger that writes faults.log.
func inCluster(directory string, run func(context.Context, *cluster, *log.Logger) error) error {
	journal, err := os.Create(filepath.Join(directory, "faults.log"))
	if err != nil {
		return err
	}
	defer journal.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	return run(ctx, newCluster(directory), log.New(journal, "", log.Lmicroseconds|log.LUTC))
}

// Run plays the scenario in an empty directory, where it leaves the nodes' logs and faults.log. The seed fixes
// the order of the faults and the clients' choices; the timing of real processes is beyond it.
func (s Scenario) Run(binary, directory string, seed uint64) (r *record.Record, err error) {
	err = inCluster(directory, func(ctx context.Context, c *cluster, logger *log.Logger) error {
		options := s.start(ctx, c, cmp.Or(s.From, binary), seed)
		logger.Println("the record begins, with", c.nodes(), "at", urls(c.nodes(), ""))
		r, err = clients.Run(options, func(strike func(edge string)) { s.play(ctx, c, logger, binary, seed, strike) })
		breaches := c.stop()
		if err != nil {
			return err
		}
		r.Breaches = append(r.Breaches, breaches...)
		if restarts := c.stores[0].starts - 1; len(r.Skips) > restarts {
			r.Breaches = append(r.Breaches, fmt.Sprintf("the store skipped ahead %d times, in %d restarts", len(r.Skips), restarts))
		}
		if s.CompactEvery == 0 && s.StoreFlags == nil && s.CacheFlags == nil {
			r.Resumable = 45 * time.Second // The default window, less a margin for witnesses that saw a revision late.
		}
		return nil
	})
	return r, err
}

// start starts every node, and says where the recorded load goes.
func (s Scenario) start(ctx context.Context, c *cluster, binary string, seed uint64) clients.Options {
	options := clients.Options{Seed: seed, WritesPerSecond: s.WritesPerSecond, CompactEvery: s.CompactEvery, BallastMiB: s.BallastMiB, Crowd: s.Crowd, Edits: s.Edits, EtcdRestarts: s.OnEtcd}
	if c.addStores(ctx, binary, s); s.Kubernetes == "" {
		c.addCaches(ctx, binary, s)
		options.CacheEtcd = urls(c.caches, etcdPort)
	}
	each(c.nodes(), (*node).start)
	if c.found(s); s.Kubernetes != "" {
		options.Gateway = c.startKubernetes(ctx, binary, s)
	}
	read := c.caches
	if s.EdgeTLS {
		read = c.edges
	} else if s.Edits {
		read = slices.Concat(c.caches, c.edges)
	} else if s.Edges {
		read = append(slices.Clone(c.edges), c.caches[0])
	}
	options.Stores, options.Reader, options.Edges, options.CacheHTTP = urls(c.stores, etcdPort), c.reader, ownURLs(c.edges), ownURLs(read)
	return options
}

// play makes the scenario's faults, and leaves the cluster healed.
func (s Scenario) play(ctx context.Context, c *cluster, logger *log.Logger, binary string, seed uint64, strike func(edge string)) {
	ctx, cancel := context.WithTimeout(ctx, s.Length)
	defer cancel()
	newLane := func(i int) *lane {
		return &lane{c, rand.New(rand.NewPCG(seed, uint64(1<<32+i))), logger, ctx, s.LongestFault, s.rest, strike}
	}
	var lanes sync.WaitGroup
	for i, faults := range s.lanes {
		lanes.Go(func() { newLane(i).play(faults) })
	}
	if s.upgrade != nil {
		s.upgrade.play(newLane(len(s.lanes)), binary)
	} else {
		<-ctx.Done()
	}
	lanes.Wait()
	if s.Edges && !s.Edits {
		c.tearJoinsOnceMore(logger)
	}
	each(c.apiServers, func(n *node) { n.awaitStart() })
	logger.Println("the faults are over")
}

// play goes through all the faults in a random order before it repeats one.
func (l *lane) play(faults []fault) {
	for {
		for _, i := range l.Perm(len(faults)) {
			if l.wait(time.Second + time.Duration(l.IntN(3000))*time.Millisecond); l.ctx.Err() != nil {
				return
			}
			faults[i](l)
			l.wait(l.rest)
		}
	}
}
