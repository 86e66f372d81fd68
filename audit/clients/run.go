// Package clients puts load on a cluster through etcd's client and net/http, and records all of it.
package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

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
	// Earlier leaves out what an earlier build cannot serve: protobuf, and stock clients among transactions.
	Earlier bool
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
	streams                 uint64

	mutex  sync.Mutex
	record Record
}

// position is how far one watching client has come, across all its streams.
type position struct {
	name string
	atomic.Int64
}

// Run loads an empty store for as long as during runs, which must leave the cluster healed.
func Run(options Options, during func()) (*Record, error) {
	r := &run{Options: options, began: time.Now(), lastMod: make([]atomic.Int64, Everything.Len())}
	r.record = Record{Tally: map[string]int{}, Earlier: r.Earlier, SlowFills: r.BallastMiB > 0}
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

	watching, stopWatching := context.WithCancel(context.Background())
	loading, stopLoading := context.WithCancel(watching)
	var watchers, loaders sync.WaitGroup
	for _, s := range r.servers[:len(r.Stores)] {
		r.repeat(watching, &watchers, 50*time.Millisecond, func(ctx context.Context, _ *rand.Rand) { r.witness(ctx, s) })
	}
	r.fill()
	// Most watchers move every few seconds. The patient ones stay, to meet whatever a server goes through meanwhile.
	for i := range 12 {
		r.repeat(watching, &watchers, 50*time.Millisecond, r.etcdWatcher(i, i >= 8))
	}
	for i := range 22 {
		r.repeat(watching, &watchers, 50*time.Millisecond, r.httpWatcher(i, i >= 16))
	}
	for i := 0; i < stockClients && !r.Earlier; i++ {
		r.repeat(watching, &watchers, 50*time.Millisecond, r.stockClient(i))
	}
	for range writers {
		r.repeat(loading, &loaders, writers*time.Second/time.Duration(r.WritesPerSecond), r.writeSomething)
	}
	// Each server has readers of its own, so that requests are waiting at it when it thaws or is cut off.
	for _, s := range r.servers {
		for range 3 {
			r.repeat(loading, &loaders, 25*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readEtcd(ctx, rng, s) })
		}
	}
	for _, url := range r.CacheHTTP {
		for range 4 {
			r.repeat(loading, &loaders, 25*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readHTTP(ctx, rng, url) })
		}
		if r.BallastMiB > 0 {
			loaders.Go(func() { r.noteFills(loading, url) })
			for range 3 {
				r.repeat(loading, &loaders, 25*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readAsAgent(ctx, rng, url) })
			}
		}
	}
	for range 4 {
		r.repeat(loading, &loaders, 200*time.Millisecond, r.holdLease)
	}
	if r.CompactEvery > 0 {
		r.repeat(loading, &loaders, r.CompactEvery, r.compact)
	}

	during()
	stopLoading()
	r.settling.Store(true)
	loaders.Wait()
	r.settle()
	stopWatching()
	watchers.Wait()
	return &r.record, nil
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
			sleep(ctx, 100*time.Millisecond)
		case got.Count > 0:
			return fmt.Errorf("the store must be empty, but holds %d keys", got.Count)
		default:
			r.record.Base = got.Header.Revision
			return nil
		}
	}
}

// repeat starts a client that takes a step about once a period, with random numbers of its own.
func (r *run) repeat(ctx context.Context, group *sync.WaitGroup, period time.Duration, step func(context.Context, *rand.Rand)) {
	r.streams++
	rng := rand.New(rand.NewPCG(r.Seed, r.streams))
	group.Go(func() {
		for ctx.Err() == nil {
			next := time.Now().Add(time.Duration(rng.Int64N(int64(2 * period))))
			step(ctx, rng)
			sleep(ctx, time.Until(next))
		}
	})
}

// settle demands that every server takes writes and answers consistently, and that every watcher catches up.
func (r *run) settle() {
	ctx, cancel := context.WithTimeout(context.Background(), settleLimit)
	defer cancel()
	await := func(what string, done func() bool) {
		for !done() {
			if ctx.Err() != nil {
				r.breach("%v after the faults ended, still waiting for %s", settleLimit, what)
				return
			}
			sleep(ctx, 50*time.Millisecond)
		}
	}
	consistently := func(span Span) Read { return Read{Filter: Filter{Span: span}, Freshness: Consistent} }
	for _, s := range r.servers {
		await("a write through "+s.url, func() bool { return r.write(s, Write{Then: []Op{r.put(Hot.From)}}) == Acknowledged })
	}
	await("abandoned leases to expire", func() bool {
		read, ok := r.rangeOf(context.Background(), r.servers[0], consistently(Leased))
		return ok && len(read.Items) == 0
	})
	var last int64
	for _, s := range r.servers {
		await("a consistent read from "+s.url, func() bool {
			read, ok := r.rangeOf(context.Background(), s, consistently(Pods))
			last = max(last, read.Revision)
			return ok
		})
	}
	for _, url := range r.CacheHTTP {
		await("a consistent list from "+url, func() bool {
			_, _, ok := r.list(context.Background(), http1, url, consistently(Pods))
			return ok
		})
	}
	await("the witnesses", func() bool { return r.witnessed.Load() >= last })
	for _, p := range r.positions {
		await(fmt.Sprintf("%s to reach revision %d", p.name, last), func() bool { return p.Load() >= last })
	}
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
				sleep(ctx, 100*time.Millisecond)
			}
		}
	}
}

func raise(value *atomic.Int64, to int64) {
	for old := value.Load(); old < to && !value.CompareAndSwap(old, to); old = value.Load() {
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func keyIn(rng *rand.Rand, span Span) Key { return span.From + Key(rng.IntN(span.Len())) }

func hotNamespace(rng *rand.Rand) Span {
	return Under(fmt.Sprintf("/registry/pods/ns%d/", rng.IntN(4)))
}
