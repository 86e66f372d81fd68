// Package clients puts load on a cluster through etcd's client and net/http, and records all of it.
package clients

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

const (
	writers        = 32
	requestTimeout = 2 * time.Second
	patientWatch   = 30 * time.Second
	// settleLimit is how long after the load ends every server and watcher has to be fresh again.
	settleLimit = 60 * time.Second
)

// Options say where the load goes.
type Options struct {
	Stores, CacheEtcd, CacheHTTP []string
	Seed                         uint64
	WritesPerSecond              int
	// CompactEvery is the time between compactions of all that the witnesses have seen. Zero means never.
	CompactEvery time.Duration
	// BallastMiB is loaded before the record begins, and never read. It makes a cache's copy take time.
	BallastMiB int
	// Edges are those of CacheHTTP that hold only slices.
	Edges []string
	// Crowd adds machines with several informers on one connection, and readers of ever new slices.
	Crowd bool
	// Reader is the identity of every HTTP client, if CacheHTTP serves TLS on its own.
	Reader *tls.Config
	// Gateway is set if the caches stand in front of kube-apiserver.
	Gateway *ControlPlane
	// Edits has all clients write over HTTP, in place of the usual load.
	Edits bool
	// EtcdRestarts is passed on to the record of those edits.
	EtcdRestarts bool
}

type run struct {
	Options
	began   time.Time
	servers []*server // The stores, then the caches' etcd ports.
	values  atomic.Int64
	// acknowledged and witnessed are the highest revisions given to a writer and seen by a witness.
	acknowledged, witnessed atomic.Int64
	lastMod                 []atomic.Int64 // By key: a guess for guards.
	positions               []*position
	settling                atomic.Bool
	crews                   *load.Crews
	httpClients             []*http.Client
	showings                showings

	mutex  sync.Mutex
	record Record
	shards []Read // Every new one that was asked for.
}

// position is how far one watching client has come, across all its streams.
type position struct {
	name string
	atomic.Int64
}

// Run loads an empty store for as long as during runs, which must leave the cluster healed. It is given
// a function to call at the moment at which it kills an edge's source.
func Run(options Options, during func(strike func(edge string))) (*Record, error) {
	r := &run{Options: options, began: time.Now(), crews: load.NewCrews(options.Seed), lastMod: make([]atomic.Int64, Everything.Len()), httpClients: everyKindOfClient(options.Reader)}
	r.record = Record{Tally: map[string]int{}, SlowFills: r.BallastMiB > 0, Edges: r.Edges}
	for i, url := range slices.Concat(options.Stores, options.CacheEtcd) {
		s, err := connect(url, i >= len(options.Stores))
		if err != nil {
			return nil, err
		}
		defer s.Close()
		r.servers = append(r.servers, s)
	}
	if err := r.findBase(); err != nil {
		return nil, err
	}
	if err := r.loadBallast(); err != nil {
		return nil, err
	}
	r.acknowledged.Store(r.record.Base)
	r.witnessed.Store(r.record.Base)
	if r.Edits {
		r.recordEdits(func() { during(func(string) {}) })
		return &r.record, nil
	}

	witnesses, watchers, loaders := r.crews.New(), r.crews.New(), r.crews.New()
	start, settle := r.startClients, r.settle
	if r.Gateway != nil {
		start, settle = r.startGatewayClients, r.settleGateway
		r.prepareGateway(witnesses)
	}
	for _, s := range r.servers[:len(r.Stores)] {
		witnesses.Repeat(50*time.Millisecond, func(ctx context.Context, _ *rand.Rand) { r.witness(ctx, s) })
	}
	r.fill()
	start(watchers, loaders)

	during(func(edge string) { keep(r, &r.record.Strikes, Strike{Edge: edge, At: r.now()}) })
	r.settling.Store(true)
	loaders.Stop()
	await := r.awaiter()
	last := settle(await)
	for _, p := range r.positions {
		await(fmt.Sprintf("%s to reach revision %d", p.name, last), func() bool { return p.Load() >= last })
	}
	watchers.Stop()
	// Others may still be writing, and a watcher may have heard of that.
	await("the witnesses", func() bool {
		read, ok := r.rangeOf(context.Background(), r.servers[0], consistently(Hot.From.Span()))
		await("the witnesses", func() bool { return r.witnessed.Load() >= read.Revision })
		return ok
	})
	await("kube-apiserver to show every version", func() bool { return r.showings.owed.Load() == 0 })
	witnesses.Stop()
	return &r.record, nil
}

func (r *run) startClients(watchers, loaders *load.Crew) {
	// Most watchers move every few seconds. The patient ones stay, to meet whatever a server goes through meanwhile.
	for i := range 12 {
		watchers.Repeat(50*time.Millisecond, r.etcdWatcher(i, i >= 8))
	}
	for i := range 22 {
		watchers.Repeat(50*time.Millisecond, r.httpWatcher(i, i >= 16))
	}
	for i := 0; i < stockClients; i++ {
		watchers.Repeat(50*time.Millisecond, r.stockClient(i))
	}
	for range writers {
		loaders.Repeat(writers*time.Second/time.Duration(r.WritesPerSecond), r.writeSomething)
	}
	// Each server has readers of its own, so that requests are waiting at it when it thaws or is cut off.
	for _, s := range r.servers {
		for range 3 {
			loaders.Repeat(25*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readEtcd(ctx, rng, s) })
		}
	}
	for _, url := range r.CacheHTTP {
		for range 4 {
			loaders.Repeat(25*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readHTTP(ctx, rng, url) })
		}
		if slices.Contains(r.Edges, url) {
			continue
		}
		loaders.Go(func() { r.noteFills(loaders.Ctx, url) })
		if r.BallastMiB > 0 {
			for range 3 {
				loaders.Repeat(25*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readAsAgent(ctx, rng, url) })
			}
		}
	}
	for range 4 {
		loaders.Repeat(200*time.Millisecond, r.holdLease)
	}
	if r.CompactEvery > 0 {
		loaders.Repeat(r.CompactEvery, r.compact)
	}
	if r.Crowd {
		r.startMachines(watchers)
		r.startJoiners(loaders)
	}
}

func (r *run) findBase() error {
	ctx, cancel := context.WithTimeout(context.Background(), settleLimit)
	defer cancel()
	for {
		got, err := r.servers[0].Get(ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())
		switch {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("%s does not answer: %w", r.servers[0].url, err)
		case err != nil:
			load.Sleep(ctx, 100*time.Millisecond)
		case got.Count > 0 && r.Gateway == nil:
			return fmt.Errorf("the store must be empty, but holds %d keys", got.Count)
		default:
			r.record.Base = got.Header.Revision
			return nil
		}
	}
}

func consistently(span Span) Read { return Read{Filter: Filter{Span: span}, Freshness: Consistent} }

// awaiter reports a breach unless something is done within settleLimit of the end of the faults.
func (r *run) awaiter() load.Awaiter {
	return load.Within(settleLimit, func(what string) { r.breach("%v after the faults ended, still waiting for %s", settleLimit, what) })
}

func (r *run) awaitWrites(await load.Awaiter) {
	for _, s := range r.servers {
		await("a write through "+s.url, func() bool { return r.write(s, Write{Then: []Op{r.put(Hot.From)}}) == Acknowledged })
	}
}

// settle demands that every server takes writes and answers consistently. It gives the revision that every watcher must reach.
func (r *run) settle(await load.Awaiter) (last int64) {
	r.awaitWrites(await)
	await("abandoned leases to expire", func() bool {
		read, ok := r.rangeOf(context.Background(), r.servers[0], consistently(Leased))
		return ok && len(read.Items) == 0
	})
	for _, s := range r.servers {
		await("a consistent read from "+s.url, func() bool {
			read, ok := r.rangeOf(context.Background(), s, consistently(Pods))
			last = max(last, read.Revision)
			return ok
		})
	}
	for _, url := range r.CacheHTTP {
		await("a consistent list from "+url, func() bool {
			_, _, ok := r.list(context.Background(), r.httpClients[0], url, consistently(Pods))
			return ok
		})
	}
	r.awaitShards(await)
	return last
}

func (r *run) newPosition(name string) *position {
	p := &position{name: name}
	r.positions = append(r.positions, p)
	return p
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func keep[T any](r *run, list *[]T, entry T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, entry)
}

func (r *run) breach(format string, arguments ...any) {
	keep(r, &r.record.Breaches, fmt.Sprintf("at %v: ", r.now())+fmt.Sprintf(format, arguments...))
}

func (r *run) count(what string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Tally[what]++
}

// pastRevision is mostly recent, and sometimes old enough to be gone.
func (r *run) pastRevision(rng *rand.Rand) int64 {
	return max(r.record.Base, r.acknowledged.Load()-rng.Int64N(1<<rng.IntN(15)))
}

// dawdle makes a slow reader: short pauses, and now and then a long one.
func (r *run) dawdle(ctx context.Context, rng *rand.Rand) {
	if rng.IntN(100) == 0 {
		for range rng.IntN(1 << rng.IntN(8)) {
			if !r.settling.Load() {
				load.Sleep(ctx, 100*time.Millisecond)
			}
		}
	}
}

func keyIn(rng *rand.Rand, span Span) Key { return span.From + Key(rng.IntN(span.Len())) }

func hotNamespace(rng *rand.Rand) Span {
	return Under(fmt.Sprintf("/registry/pods/ns%d/", rng.IntN(4)))
}
