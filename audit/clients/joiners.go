package clients

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	. "tidemark/audit/record"
)

// startJoiners keeps edges and starting caches joining slices, so that any fault falls inside some join.
func (r *run) startJoiners(loaders *crew) {
	for _, url := range r.CacheHTTP {
		for range 3 {
			loaders.repeat(100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readPages(ctx, rng, url, newShard(rng)) })
			loaders.repeat(100*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.watchBriefly(ctx, rng, url) })
		}
	}
}

// newShard gives a slice that nobody has asked for. Some are so large that they come in pieces.
func newShard(rng *rand.Rand) Filter {
	from := rng.Uint64N(math.MaxUint64 / 2)
	filter := Filter{Span: hotNamespace(rng), Shard: Shard{From: from, To: from + 1 + rng.Uint64N(math.MaxUint64/2)}}
	if rng.IntN(20) == 0 {
		filter.Span = Pods
	}
	return filter
}

// watchBriefly asks for a slice's state or for its past, and for what follows.
func (r *run) watchBriefly(ctx context.Context, rng *rand.Rand, server string) {
	ctx, cancel := context.WithTimeout(ctx, 3*requestTimeout)
	defer cancel()
	owner := Filter{Span: hotNamespace(rng), Node: pick(rng, "n0", "n1", "n2")}
	w := Watch{
		Exchange: Exchange{Server: server}, Filter: pick(rng, newShard(rng), newShard(rng), Filter{Span: keyIn(rng, Hot).Span()}, owner),
		After: pick(rng, 0, r.pastRevision(rng)),
	}
	r.watchHTTP(ctx, rng, w, 1, &position{}, false)
}
