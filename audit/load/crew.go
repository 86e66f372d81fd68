// Package load has what both loads need to run their clients: crews, connections and a few small helpers.
package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Crews gives each client of a run random numbers of its own, all from one seed.
type Crews struct {
	seed, streams uint64
}

// NewCrews starts a run's sequence of clients.
func NewCrews(seed uint64) *Crews { return &Crews{seed: seed} }

// Crew is clients that stop together.
type Crew struct {
	sync.WaitGroup
	Ctx    context.Context
	Cancel func()
	crews  *Crews
}

// New gives a crew with no clients yet.
func (c *Crews) New() *Crew {
	crew := &Crew{crews: c}
	crew.Ctx, crew.Cancel = context.WithCancel(context.Background())
	return crew
}

// Stop ends the clients, and waits for them.
func (c *Crew) Stop() {
	c.Cancel()
	c.Wait()
}

// Repeat starts a client that takes a step about once a period.
func (c *Crew) Repeat(period time.Duration, step func(context.Context, *rand.Rand)) {
	c.crews.streams++
	rng := rand.New(rand.NewPCG(c.crews.seed, c.crews.streams))
	c.Go(func() {
		for c.Ctx.Err() == nil {
			next := time.Now().Add(time.Duration(rng.Int64N(int64(2 * period))))
			step(c.Ctx, rng)
			Sleep(c.Ctx, time.Until(next))
		}
	})
}

// Awaiter returns once something is done, or reports that it was not done in time.
type Awaiter func(what string, done func() bool)

// Within gives an Awaiter for which all things together have the time limit.
func Within(limit time.Duration, late func(what string)) Awaiter {
	deadline := time.Now().Add(limit)
	return func(what string, done func() bool) {
		for ; !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				late(what)
				return
			}
		}
	}
}

// Raise sets a value, unless it is higher already.
func Raise(value *atomic.Int64, to int64) {
	for old := value.Load(); old < to && !value.CompareAndSwap(old, to); old = value.Load() {
	}
}

// Sleep ends early if ctx does.
func Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// Pick chooses one at random.
func Pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }
