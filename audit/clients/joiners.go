package clients

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// startJoiners keeps edges and starting caches joining slices, so that any fault falls inside some join.
func (r *run) startJoiners(loaders *load.Crew) {
	for _, url := range r.CacheHTTP {
		for range 3 {
			loaders.Repeat(100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readPages(ctx, rng, url, r.newShard(rng, url)) })
			loaders.Repeat(100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.watchBriefly(ctx, rng, url) })
		}
	}
}

// newShard gives a slice that nobody has asked for. Some are so large that they come in pieces.
func (r *run) newShard(rng *rand.Rand, server string) Filter {
	from := rng.Uint64N(math.MaxUint64 / 2)
	filter := Filter{Span: hotNamespace(rng), Shard: Shard{From: from, To: from + 1 + rng.Uint64N(math.MaxUint64/2)}}
	if rng.IntN(20) == 0 {
		filter.Span = Pods
	}
	keep(r, &r.shards, Read{Exchange: Exchange{Server: server}, Filter: filter, Freshness: Consistent})
	return filter
}

// awaitShards asks for the latest shards again. A join that was lost with its stream would hold their readers for ever.
func (r *run) awaitShards(await load.Awaiter) {
	for _, read := range r.shards[max(0, len(r.shards)-500):] {
		await(fmt.Sprintf("a list of %+v from %s", read.Filter, read.Server), func() bool {
			_, _, ok := r.list(context.Background(), r.httpClients[0], read.Server, read)
			return ok
		})
	}
}

// watchBriefly asks for a slice's state or for its past, and for what follows.
func (r *run) watchBriefly(ctx context.Context, rng *rand.Rand, server string) {
	ctx, cancel := context.WithTimeout(ctx, 3*requestTimeout)
	defer cancel()
	w := Watch{Exchange: Exchange{Server: server}, After: load.Pick(rng, 0, r.pastRevision(rng))}
	if rng.IntN(2) == 0 {
		w.Filter = r.newShard(rng, server)
	} else {
		w.Filter = load.Pick(rng, Filter{Span: keyIn(rng, Hot).Span()}, Filter{Span: hotNamespace(rng), Node: load.Pick(rng, "n0", "n1", "n2")})
	}
	r.watchHTTP(ctx, rng, w, 1, &position{}, false)
}
