package clients

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// server is one etcd endpoint.
type server struct {
	*clientv3.Client
	url     string
	cache   bool
	failing atomic.Bool  // Its last write failed.
	writing atomic.Int32 // Writes that it has not answered yet.
}

func connect(url string, cache bool) (*server, error) {
	client, err := load.Dial(url)
	return &server{Client: client, url: url, cache: cache}, err
}

// anyServer prefers one that works, so that one dead node does not take the load away from the rest.
func (r *run) anyServer(rng *rand.Rand) *server {
	s := load.Pick(rng, r.servers...)
	for tries := 0; tries < 8 && (s.failing.Load() || s.writing.Load() >= 2) && rng.IntN(50) > 0; tries++ {
		s = load.Pick(rng, r.servers...)
	}
	return s
}

func rangeOptions(span Span, more ...clientv3.OpOption) []clientv3.OpOption {
	if span.Len() > 1 {
		more = append(more, clientv3.WithRange(rangeEnd(span)))
	}
	return more
}

func rangeEnd(span Span) string { return (span.To - 1).String() + "\x00" }

func (r *run) item(kv *mvccpb.KeyValue) Item {
	if kv == nil {
		return Item{}
	}
	key, known := KeyNamed(string(kv.Key))
	if !known {
		r.breach("got key %q, which nobody wrote", kv.Key)
		return Item{Value: Garbled}
	}
	item := Item{Key: key, Mod: kv.ModRevision, Create: kv.CreateRevision, Version: kv.Version, Lease: kv.Lease}
	if len(kv.Value) > 0 {
		if item.Value = ValueIn(kv.Value); r.Gateway == nil && !bytes.Equal(kv.Value, item.Value.Bytes(key)) {
			item.Value = Garbled
		}
	} else if key == Advance && kv.Version > 0 {
		item.Value = Blank
	}
	return item
}

func (r *run) items(kvs ...*mvccpb.KeyValue) []Item {
	items := make([]Item, 0, len(kvs))
	for _, kv := range kvs {
		if kv != nil {
			items = append(items, r.item(kv))
		}
	}
	return items
}

func outcomeOf(err error) string {
	var known rpctypes.EtcdError
	switch {
	case err == nil:
		return "ok"
	case errors.As(err, &known):
		return known.Error()
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return "gave up"
	}
	return status.Code(err).String()
}

func (r *run) readEtcd(ctx context.Context, rng *rand.Rand, s *server) {
	read := Read{Freshness: load.Pick(rng, Consistent, Consistent, Consistent, Any, Exact)}
	read.Span = load.Pick(rng, keyIn(rng, Hot).Span(), keyIn(rng, Hot).Span(), keyIn(rng, Everything).Span(), hotNamespace(rng), Leased, Quiet, Outside)
	if rng.IntN(200) == 0 {
		read.Span = Pods
	}
	if read.Freshness == Exact {
		read.Asked = r.pastRevision(rng)
	}
	if rng.IntN(4) == 0 {
		read.Limit = 1 + rng.IntN(read.Len())
	}
	r.rangeOf(ctx, s, read)
}

func (r *run) rangeOf(ctx context.Context, s *server, read Read) (Read, bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	options := rangeOptions(read.Span, clientv3.WithRev(read.Asked), clientv3.WithLimit(int64(read.Limit)))
	if read.Freshness == Any {
		options = append(options, clientv3.WithSerializable())
	}
	read.Server, read.Call = s.url, r.now()
	got, err := s.Get(ctx, read.From.String(), options...)
	read.Return = r.now()
	r.count("etcd read, " + string(read.Freshness) + ": " + outcomeOf(err))
	if errors.Is(err, rpctypes.ErrFutureRev) {
		r.breach("%s called the acknowledged revision %d a future one", s.url, read.Asked)
	}
	if err != nil {
		return read, false
	}
	read.Revision, read.Items, read.More, read.Count = got.Header.Revision, r.items(got.Kvs...), got.More, int(got.Count)
	if read.Freshness == Exact {
		read.Revision = read.Asked
	}
	keep(r, &r.record.Reads, read)
	return read, true
}

func (r *run) compact(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	revision := r.witnessed.Load()
	if r.Gateway != nil {
		revision = r.showings.through.Load()
	}
	_, err := r.anyServer(rng).Compact(ctx, revision)
	r.count("compact: " + outcomeOf(err))
}
