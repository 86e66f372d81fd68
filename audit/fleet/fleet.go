// Package fleet is the load at size: up to 400,000 pods, 12,000 watchers and 3,000 writes a second. That is too much
// to record, so each answer is judged as it arrives, against the history that a watch on every member gives.
package fleet

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidemark/audit/check"
	"tidemark/audit/load"
)

// settleLimit is how long the whole fleet has to be fresh: at the start, and again after the faults.
const settleLimit = 2 * time.Minute

// Options say what the fleet does.
type Options struct {
	Size
	Stores          []string
	Seed            uint64
	WritesPerSecond int
	WritesOverHTTP  bool
	// Kubernetes is set if the caches stand in front of kube-apiserver.
	Kubernetes bool
	// Resumable is the age below which no watch may be told "too old". It is zero if that may happen at any age.
	Resumable time.Duration
	// Tamper, if set, stands between every HTTP client and the servers. It is for planted faults.
	Tamper func(http.RoundTripper) http.RoundTripper
	Log    *log.Logger
}

// Caches says where the readers go.
type Caches struct {
	// HTTP is every cache and edge, and Front what the fleet dials: some of those, or a balancer.
	HTTP, Front, Etcd []string
	// Certify gives a user's TLS settings, and Token is every reader's. Either may be unset.
	Certify func(user string) *tls.Config
	Token   string
}

// Fleet is one run.
type Fleet struct {
	Options
	Caches
	crews                     *load.Crews
	witnesses                 *load.Crew
	members, etcdPorts, front []*server
	watchers                  []*watcher
	machines                  int
	history                   history
	filled                    int64 // The revision at which the fill was done.
	// known is the highest revision that a client has seen in an acknowledgement, a state or an event.
	// awaited is the highest that a reader has needed the history to have.
	known, awaited      atomic.Int64
	tokens, openWatches atomic.Int64
	writeRates          []int

	mutex      sync.Mutex
	writes     []write
	tally      map[string]int
	violations map[check.Promise][]string
}

// Fill writes all pods into a store that has none. Caches and kube-apiservers need not run yet.
func Fill(options Options) (f *Fleet, err error) {
	f = &Fleet{Options: options, crews: load.NewCrews(options.Seed), tally: map[string]int{}, violations: map[check.Promise][]string{}}
	f.witnesses = f.crews.New()
	if err = f.startWitnesses(); err == nil {
		err = f.fill()
	}
	if err != nil {
		f.witnesses.Stop()
		return nil, err
	}
	f.filled = f.known.Load()
	f.Log.Println("the store is filled")
	return f, nil
}

func (f *Fleet) startWitnesses() (err error) {
	if f.members, err = f.connect(f.Stores); err != nil {
		return err
	}
	load.Within(settleLimit, func(what string) { err = fmt.Errorf("%s does not answer", what) })(f.Stores[0], func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
		defer cancel()
		response, err := f.members[0].etcd.Get(ctx, podsPrefix)
		if err == nil {
			f.history.base = response.Header.Revision
		}
		return err == nil
	})
	f.history.Size, f.history.changes, f.history.waits = f.Size, map[group][]*change{}, map[int64]chan struct{}{}
	f.history.head.Store(f.history.base)
	for _, member := range f.members {
		f.witnesses.Repeat(50*time.Millisecond, f.witness(member))
	}
	return err
}

// Run keeps up the load for as long as during runs, which must leave the cluster healed.
func (f *Fleet) Run(caches Caches, during func()) (check.Verdict, error) {
	defer f.witnesses.Stop()
	f.Caches = caches
	cacheEtcd, err := f.connect(f.Etcd)
	if err != nil {
		return check.Verdict{}, err
	}
	f.etcdPorts, f.front = slices.Concat(f.members, cacheEtcd), f.follow(f.Front, f.newMachine())
	writers, readers := f.crews.New(), f.crews.New()
	f.startWriters(writers)
	f.startReaders(readers)
	f.metering(func() {
		f.awaitWatchers(f.awaiter("the start"), func(w *watcher) bool { return w.reached.Load() > 0 })
	})
	f.Log.Println("the faults begin")
	f.writeRates = f.metering(during)
	writers.Stop()

	await := f.awaiter("the faults ended")
	f.settle(await)
	readers.Cancel()
	await("the members to show every revision that a client was given", func() bool {
		return f.history.head.Load() >= max(f.awaited.Load(), f.known.Load())
	})
	f.witnesses.Stop()
	readers.Wait()
	f.judgeWrites()
	for _, what := range slices.Sorted(maps.Keys(f.tally)) {
		f.Log.Printf("%10d %s", f.tally[what], what)
	}
	return f.verdict(), nil
}

func (f *Fleet) startWriters(crew *load.Crew) {
	for range f.writers() {
		client := f.newMachine()
		crew.Repeat(writePeriod, func(_ context.Context, rng *rand.Rand) { f.writeSomething(rng, client) })
	}
}

func (f *Fleet) startReaders(crew *load.Crew) {
	f.startWatchers(crew)
	for _, url := range f.HTTP {
		crew.Repeat(50*time.Millisecond, f.prober(&server{url: url}))
	}
	crew.Repeat(200*time.Millisecond, f.historian())
	for range 12 {
		crew.Repeat(500*time.Millisecond, f.sleeper())
	}
	if len(f.Etcd) > 0 {
		for namespace := range 20 {
			crew.Repeat(500*time.Millisecond, f.etcdWatcher(namespace))
		}
	}
}

// metering logs each second of some phase, which helps to trace a violation. It gives the writes in each.
func (f *Fleet) metering(phase func()) (writeRates []int) {
	meter := f.crews.New()
	meter.Go(func() {
		for meter.Ctx.Err() == nil {
			writes, states, events := f.counted(countAcknowledged), f.counted(countStates), f.counted(countEvents)
			load.Sleep(meter.Ctx, time.Second)
			writes, states, events = f.counted(countAcknowledged)-writes, f.counted(countStates)-states, f.counted(countEvents)-events
			writeRates = append(writeRates, writes)
			f.Log.Printf("%d writes, %d states, %d events, %d open watches; the witnesses lack %d revisions",
				writes, states, events, f.openWatches.Load(), max(0, f.known.Load()-f.history.head.Load()))
		}
	})
	phase()
	meter.Stop()
	return writeRates
}

func (f *Fleet) awaiter(since string) load.Awaiter {
	return load.Within(settleLimit, func(what string) {
		f.fail(check.Conduct, "%v after %s, still waiting for %s", settleLimit, since, what)
	})
}

func (f *Fleet) awaitWatchers(await load.Awaiter, isDone func(*watcher) bool) {
	for _, w := range f.watchers {
		await(fmt.Sprint("a watcher of ", w.selector), func() bool { return isDone(w) })
	}
}

// settle demands that every server takes writes and answers consistently, that every watcher catches up, and that
// every member holds all pods.
func (f *Fleet) settle(await load.Awaiter) {
	for _, s := range f.etcdPorts {
		await("a write through "+s.url, func() bool { return f.writeOverEtcd(s, f.putOf(0, 1)) })
	}
	last, client, rng := f.known.Load(), f.newMachine(), rand.New(rand.NewPCG(f.Seed, 0))
	await("the witnesses", func() bool { return f.history.head.Load() >= last })
	for _, url := range f.HTTP {
		await("a consistent list from the memory of "+url, func() bool {
			got, ok := f.list(context.Background(), rng, client, &server{url: url}, selecting(byNode, 0), nil)
			return ok && !got.isForwarded
		})
	}
	f.awaitWatchers(await, func(w *watcher) bool { return f.isUpToDate(w, last) })
	f.Log.Println("the last reads begin")
	var reading sync.WaitGroup
	for _, s := range f.members {
		reading.Go(func() {
			await("all pods from "+s.url, func() bool {
				ctx, cancel := context.WithTimeout(context.Background(), settleLimit)
				defer cancel()
				_, ok := f.rangeOf(ctx, s, selecting(everything, 0))
				return ok
			})
		})
	}
	reading.Wait()
}
