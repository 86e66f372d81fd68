package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

const progressEvery = 100 * time.Millisecond

// note adds a response to the watch, and gives the revision through which it is now complete.
func (r *run) note(w *Watch, revision int64, events []*mvccpb.Event) int64 {
	message := Message{At: r.now(), Progress: revision}
	for _, event := range events {
		if r.Gateway == nil || r.noteStored(event) {
			message.Events = append(message.Events, Event{Type: event.Type.String(), Item: r.item(event.Kv), Previous: r.item(event.PrevKv)})
		}
		message.Progress, revision = 0, event.Kv.ModRevision
	}
	w.Messages = append(w.Messages, message)
	return revision
}

func (r *run) noteIfTooOld(w *Watch, compacted int64) {
	if compacted != 0 {
		w.TooOld = r.now()
	}
}

// witness follows all keys on one member, from wherever the fastest witness is.
func (r *run) witness(ctx context.Context, s *server) {
	w := Watch{Filter: Filter{Span: Everything}, Witness: true, After: r.witnessed.Load()}
	r.watchThroughClient(ctx, s, &w, func(revision int64) {
		for _, event := range w.Messages[len(w.Messages)-1].Events {
			if event.Value == 0 {
				r.lastMod[event.Key].Store(0)
			} else {
				r.lastMod[event.Key].Store(event.Mod)
			}
		}
		load.Raise(&r.witnessed, revision)
	})
}

// noteSkip reads all that a lone store holds after a restart, and lets the witness go on from there. Nothing else compacts what it has yet to see.
func (r *run) noteSkip(ctx context.Context, s *server, to int64) {
	if read, ok := r.rangeOf(ctx, s, Read{Filter: Filter{Span: Everything}, Freshness: Exact, Asked: to}); ok {
		keep(r, &r.record.Skips, Skip{To: to, Items: read.Items, At: read.Return})
		load.Raise(&r.witnessed, to)
	}
}

// etcdWatcher is a client that takes its watch from server to server.
func (r *run) etcdWatcher(number int, patient bool) func(context.Context, *rand.Rand) {
	span := []Span{Pods, Quiet, Hot, Leased, Outside, Hot.From.Span(), Pods, Everything}[number%8]
	at := r.newPosition(fmt.Sprintf("etcd watcher %d", number))
	return func(ctx context.Context, rng *rand.Rand) {
		w := Watch{Filter: Filter{Span: span}, After: at.Load()}
		s, limit := load.Pick(rng, r.servers...), time.Duration(200+rng.IntN(8000))*time.Millisecond
		if patient {
			s, limit = r.servers[len(r.servers)-1-number%min(3, len(r.servers))], patientWatch
		} else if !r.settling.Load() {
			w.After = load.Pick(rng, w.After, w.After, w.After, 0, r.pastRevision(rng), r.acknowledged.Load()+rng.Int64N(50))
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		if w.After == 0 || rng.IntN(2) == 0 {
			r.watchBare(ctx, s, &w, func(revision int64) {
				at.Store(revision)
				if number == 6 || number == 7 {
					r.dawdle(ctx, rng)
				}
			})
		} else {
			r.watchThroughClient(ctx, s, &w, at.Store)
		}
		if w.TooOld > 0 {
			r.count("etcd watch: too old")
			at.Store(0)
		}
	}
}

// watchThroughClient uses clientv3, which shares one stream among watches and reconnects by itself.
func (r *run) watchThroughClient(ctx context.Context, s *server, w *Watch, reached func(int64)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.Server, w.Call = s.url, r.now()
	defer func() { keep(r, &r.record.Watches, *w) }()
	options := rangeOptions(w.Span, clientv3.WithRev(w.After+1), clientv3.WithPrevKV(), clientv3.WithProgressNotify(), clientv3.WithFragment())
	if w.Witness && r.Gateway != nil {
		// A cache's record of kube-apiserver's defaults sorts after all of the audit's keys.
		options = append(options, clientv3.WithRange("\x00"))
	}
	responses := s.Watch(ctx, w.From.String(), options...)
	if !w.Witness {
		go every(ctx, progressEvery, func() error { return s.RequestProgress(ctx) })
	}
	for response := range responses {
		if response.Err() != nil {
			r.noteIfTooOld(w, response.CompactRevision)
			if w.Witness && w.TooOld > 0 && len(r.Stores) == 1 {
				r.noteSkip(ctx, s, response.CompactRevision)
			}
			return
		}
		// The client hands a stream's progress to all its watches, even one that the server has only just heard of.
		if len(response.Events) > 0 || response.Header.Revision >= w.After {
			reached(r.note(w, response.Header.Revision, response.Events))
		}
	}
}

// watchBare uses a stream of its own, on which a slow reader holds the server back. After 0 means from now.
func (r *run) watchBare(ctx context.Context, s *server, w *Watch, reached func(int64)) {
	create := &pb.WatchCreateRequest{Key: []byte(w.From.String()), RangeEnd: []byte(rangeEnd(w.Span)), PrevKv: true, ProgressNotify: true}
	if w.After > 0 {
		create.StartRevision = w.After + 1
	}
	w.Server, w.Call = s.url, r.now()
	stream, err := pb.NewWatchClient(s.ActiveConnection()).Watch(ctx, grpc.MaxCallRecvMsgSize(1<<30))
	if err != nil || stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) != nil {
		return
	}
	if created, err := stream.Recv(); err != nil || created.Canceled {
		return
	} else if w.After == 0 {
		w.After, w.Fresh = created.Header.Revision, s.cache && Pods.Has(w.From)
	}
	defer func() { keep(r, &r.record.Watches, *w) }()
	go every(ctx, progressEvery, func() error {
		return stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	})
	for {
		response, err := stream.Recv()
		if err != nil || response.Canceled {
			r.noteIfTooOld(w, response.GetCompactRevision())
			return
		}
		reached(r.note(w, response.Header.Revision, response.Events))
	}
}

func every(ctx context.Context, period time.Duration, action func() error) {
	for ctx.Err() == nil && action() == nil {
		load.Sleep(ctx, period)
	}
}
