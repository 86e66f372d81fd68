package clients

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

func (r *run) put(key Key) Op {
	return Op{Verb: Put, Span: key.Span(), Value: Value(r.values.Add(1))}
}

func (r *run) fill() {
	together := Key(8)
	if r.Gateway != nil {
		together = 1
	}
	for key := Bulk.From; key < Bulk.To; key += together {
		var w Write
		for offset := range together {
			w.Then = append(w.Then, r.put(key+offset))
		}
		r.write(r.servers[0], w)
	}
}

func (r *run) writeSomething(_ context.Context, rng *rand.Rand) {
	key := keyIn(rng, Hot)
	guard := func(key Key) Guard { return Guard{Key: key, Mod: r.lastMod[key].Load()} }
	get := Op{Verb: Get, Span: key.Span()}
	var w Write
	switch n := rng.IntN(1000); {
	case n < 1:
		w.Then = []Op{r.put(keyIn(rng, Quiet))}
	case n < 15:
		w.Then = []Op{r.put(keyIn(rng, Bulk))}
	case n < 70:
		w.Then = []Op{r.put(keyIn(rng, Outside))}
	case n < 150:
		w.Then = []Op{{Verb: Delete, Span: key.Span()}}
	case n < 165:
		w.Then = []Op{{Verb: Delete, Span: Span{From: key, To: min(key+6, Hot.To)}}}
	case n < 400:
		w = Write{Guards: []Guard{guard(key)}, Then: []Op{r.put(key)}, Else: []Op{get}}
	case n < 600:
		for i, offset := range rng.Perm(Hot.Len())[:2+rng.IntN(4)] {
			other := Hot.From + Key(offset)
			if i > 0 && rng.IntN(4) == 0 {
				w.Then = append(w.Then, Op{Verb: Delete, Span: other.Span()})
			} else {
				w.Then = append(w.Then, r.put(other))
			}
			if rng.IntN(3) == 0 {
				w.Guards = append(w.Guards, guard(other))
			}
		}
		w.Then = append(w.Then, Op{Verb: Get, Span: w.Then[1].Span})
		w.Else = []Op{get, r.put(keyIn(rng, Outside))}
	default:
		w.Then = []Op{r.put(key)}
	}
	r.write(r.anyServer(rng), w)
}

func (r *run) etcdOps(ops []Op) (converted []clientv3.Op) {
	for _, op := range ops {
		key := op.From.String()
		switch op.Verb {
		case Put:
			lease := clientv3.WithLease(clientv3.LeaseID(op.Lease))
			stored := Value.Bytes
			if r.Gateway != nil {
				stored = Value.BytesWithoutDefaults
			}
			converted = append(converted, clientv3.OpPut(key, string(stored(op.Value, op.From)), clientv3.WithPrevKV(), lease))
		case Delete:
			converted = append(converted, clientv3.OpDelete(key, rangeOptions(op.Span, clientv3.WithPrevKV())...))
		case Get:
			converted = append(converted, clientv3.OpGet(key, rangeOptions(op.Span)...))
		}
	}
	return converted
}

func (r *run) write(s *server, w Write) Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	var compares []clientv3.Cmp
	for _, guard := range w.Guards {
		compares = append(compares, clientv3.Compare(clientv3.ModRevision(guard.Key.String()), "=", guard.Mod))
	}
	then := r.etcdOps(w.Then)
	request := clientv3.OpTxn(compares, then, r.etcdOps(w.Else))
	if len(compares) == 0 && len(then) == 1 {
		request = then[0]
	}
	w.Server, w.Call = s.url, r.now()
	s.writing.Add(1)
	got, err := s.Do(ctx, request)
	w.Return = r.now()
	s.writing.Add(-1)
	r.count("write: " + outcomeOf(err))
	s.failing.Store(err != nil)
	switch {
	case err == nil:
		r.acknowledge(&w, got)
	case load.IsRefusal(err):
		w.Outcome = Refused
	default:
		w.Outcome = Unknown
	}
	keep(r, &r.record.Writes, w)
	return w.Outcome
}

func (r *run) acknowledge(w *Write, got clientv3.OpResponse) {
	w.Outcome, w.Succeeded = Acknowledged, true
	switch {
	case got.Put() != nil:
		w.Revision, w.Results = got.Put().Header.Revision, [][]Item{r.items(got.Put().PrevKv)}
	case got.Del() != nil:
		w.Revision, w.Results = got.Del().Header.Revision, [][]Item{r.items(got.Del().PrevKvs...)}
	default:
		w.Revision, w.Succeeded = got.Txn().Header.Revision, got.Txn().Succeeded
		for _, response := range got.Txn().Responses {
			kvs := append(response.GetResponseRange().GetKvs(), response.GetResponseDeleteRange().GetPrevKvs()...)
			w.Results = append(w.Results, r.items(append(kvs, response.GetResponsePut().GetPrevKv())...))
		}
	}
	load.Raise(&r.acknowledged, w.Revision)
}

// holdLease grants a lease, attaches keys, renews it for a while, and then revokes or abandons it.
func (r *run) holdLease(loading context.Context, rng *rand.Rand) {
	lease := Lease{TTL: time.Duration(2+rng.IntN(3)) * time.Second}
	var id clientv3.LeaseID
	call := func(what string, send func(context.Context, *server) error) bool {
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		err := send(ctx, r.anyServer(rng))
		r.count("lease " + what + ": " + outcomeOf(err))
		return err == nil
	}
	lease.Renewed = r.now()
	if !call("grant", func(ctx context.Context, s *server) error {
		got, err := s.Grant(ctx, int64(lease.TTL.Seconds()))
		if err == nil {
			id, lease.ID = got.ID, int64(got.ID)
		}
		return err
	}) {
		return
	}
	for range 1 + rng.IntN(4) {
		op := r.put(keyIn(rng, Leased))
		op.Lease = lease.ID
		r.write(r.anyServer(rng), Write{Then: []Op{op}})
	}
	for renewals := rng.IntN(12); renewals > 0 && loading.Err() == nil; renewals-- {
		load.Sleep(loading, 500*time.Millisecond)
		sent := r.now()
		if call("renewal", func(ctx context.Context, s *server) error { _, err := s.KeepAliveOnce(ctx, id); return err }) {
			lease.Renewed = sent
		}
	}
	if rng.IntN(2) == 0 {
		lease.Revoked = r.now()
		call("revocation", func(ctx context.Context, s *server) error {
			got, err := s.Revoke(ctx, id)
			if err == nil {
				lease.RevokedAt = got.Header.Revision
			}
			return err
		})
	}
	keep(r, &r.record.Leases, lease)
}
