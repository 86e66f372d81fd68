package suite

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"tidemark/compat/internal/harness"
)

var (
	seed   = flag.Uint64("seed", 1, "the differential tests' seed")
	rounds = flag.Int("rounds", 30, "rounds of requests in the etcd differential test")
)

const (
	requestsPerRound = 80
	// futureSteps is how far ahead of the store a drawn revision may lie.
	futureSteps = 3
)

func TestRandomRequestsGetEtcdsAnswers(t *testing.T) {
	t.Parallel()
	// etcd keeps history until it is compacted, so a cache must keep its window however long the test takes.
	const window = "--window-age=24h"
	up := func(t *testing.T) harness.Tidemark { return harness.Up(t, "--first-revision=1", "--cache-arg="+window) }
	cacheOn := func(t *testing.T, upstream string) string {
		cache := harness.NewCache(t, upstream)
		cache.Argv = append(cache.Argv, window)
		return cache.Launch().Await().Etcd
	}
	subjects := map[string]func(*testing.T) string{
		"store":          func(t *testing.T) string { return up(t).Stores[1].Endpoint },
		"cache":          func(t *testing.T) string { return up(t).Cache.Etcd },
		"cache on cache": func(t *testing.T) string { return cacheOn(t, up(t).Cache.Etcd) },
		"cache on etcd":  func(t *testing.T) string { return cacheOn(t, harness.StartEtcd(t, 1)[0].Endpoint) },
		// Shows that the test demands nothing that etcd itself leaves to chance.
		"etcd": func(t *testing.T) string { return harness.StartEtcd(t, 1)[0].Endpoint },
	}
	for name, start := range subjects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			subject, reference, archive := start(t), harness.StartEtcd(t, 1)[0].Endpoint, harness.StartEtcd(t, 1)[0].Endpoint
			d := differential{
				t:         t,
				draw:      &requests{Rand: rand.New(rand.NewPCG(*seed, 0)), revision: 1},
				subject:   connect(t, subject),
				reference: connect(t, reference),
				archive:   connect(t, archive),
			}
			if name == "cache on etcd" {
				d.copyNote = noteCopier(t, subject, reference, archive)
				d.copyNote()
				d.draw.revision = d.reference.revision()
			}
			for range *rounds {
				d.round()
			}
			t.Logf("seed %d: %d requests, %d of them refused, %d events, %d revisions", *seed, d.sent, d.refused, d.events, d.draw.revision)
		})
	}
}

// noteCopier returns a function that gives the other etcds the note of the cache at subject, if they lack it.
// The cache writes it at its start, and again once a request has deleted it.
func noteCopier(t *testing.T, subject, reference, archive string) func() {
	const key = "tidemark_etcd_history"
	cache, others := harness.PlainEtcdClient(t, subject), []*clientv3.Client{harness.PlainEtcdClient(t, reference), harness.PlainEtcdClient(t, archive)}
	read := func(client *clientv3.Client) *clientv3.GetResponse {
		found, err := client.Get(harness.Context(t), key)
		require.NoError(t, err)
		return found
	}
	return func() {
		if read(others[0]).Count > 0 {
			return
		}
		harness.Eventually(t, func() error {
			if read(cache).Count == 0 {
				return errors.New("the cache has written no note")
			}
			return nil
		})
		for _, other := range others {
			_, err := other.Put(harness.Context(t), key, string(read(cache).Kvs[0].Value))
			require.NoError(t, err)
		}
	}
}

// differential sends each request to the subject and to real etcd.
type differential struct {
	t                  *testing.T
	draw               *requests
	subject, reference *session
	// archive is an etcd that is never compacted. Where the subject still
	// serves history that the reference has dropped, it must match this.
	archive               *session
	sent, refused, events int
	differences           int
	// copyNote is set if the subject writes a key by itself.
	copyNote func()
}

func (d *differential) sessions() []*session { return []*session{d.subject, d.reference, d.archive} }

// round opens a watch stream, sends requests, compares what the watches saw, and perhaps compacts.
func (d *differential) round() {
	ctx, closeStreams := context.WithCancel(d.t.Context())
	defer closeStreams()
	for _, s := range d.sessions() {
		s.openStream(ctx)
	}
	// A stream without a watch gets no progress.
	d.send(&pb.WatchCreateRequest{Key: []byte("/registry/"), RangeEnd: []byte("/registry0"), PrevKv: true})
	// Automatic ids must skip this one.
	d.send(&pb.WatchCreateRequest{Key: []byte("/registry/a"), WatchId: 2})
	for range requestsPerRound {
		d.send(d.nextRequest())
	}
	// Nor does one with a watch that starts in the future.
	for range futureSteps {
		key := []byte(pick(d.draw, keys...))
		d.send(&pb.PutRequest{Key: key, Value: acceptable(key, nil)})
	}
	d.compareWatches()
	if d.draw.oneIn(2) {
		d.send(&pb.CompactionRequest{Revision: max(1, d.draw.someRevision()), Physical: d.draw.oneIn(2)})
	}
}

func (d *differential) nextRequest() proto.Message {
	r := d.draw
	switch choice := r.IntN(100); {
	case choice < 28:
		return r.read()
	case choice < 53:
		return r.put()
	case choice < 58:
		return r.remove()
	case choice < 80:
		return r.txn(0)
	case choice < 90:
		watch := r.watch()
		// When the id of a watch that is too old becomes free again is a race, so such an id is never reused.
		if watch.WatchId != 0 && watch.StartRevision != 0 {
			watch.WatchId = int64(1000 + d.sent)
		}
		return watch
	}
	return pick[proto.Message](r,
		&pb.LeaseGrantRequest{ID: r.lease(), TTL: pick[int64](r, 3600, 3600, 7200, 1<<40)},
		&pb.LeaseGrantRequest{ID: r.lease(), TTL: 3600},
		&pb.LeaseRevokeRequest{ID: r.lease()},
		&pb.LeaseTimeToLiveRequest{ID: r.lease(), Keys: r.oneIn(2)},
		&pb.LeaseKeepAliveRequest{ID: r.lease()},
		&pb.LeaseLeasesRequest{},
	)
}

func (d *differential) send(request proto.Message) {
	d.sent++
	got, gotErr := d.subject.call(request)
	want, wantErr := d.reference.call(request)
	tooOld := errors.Is(wantErr, rpctypes.ErrGRPCCompacted)
	_, isRead := request.(*pb.RangeRequest)
	if _, isCompaction := request.(*pb.CompactionRequest); !isCompaction && (isRead || !tooOld) {
		archived, archivedErr := d.archive.call(request)
		if tooOld && gotErr == nil {
			want, wantErr = archived, archivedErr
		}
	}
	if wantErr != nil {
		d.refused++
	}
	d.expectEqual(fmt.Sprintf("%T{%v}", request, request), outcome{want, fmt.Sprint(wantErr)}, outcome{got, fmt.Sprint(gotErr)})
	if d.copyNote != nil {
		d.copyNote()
	}
	// This also brings the subject up to date, so that its next serializable read has one right answer.
	d.draw.revision = d.reference.revision()
	require.Equal(d.t, d.draw.revision, d.subject.revision(), "seed %d: the revisions parted at %v", *seed, request)
}

type outcome struct {
	Response proto.Message
	Error    string
}

func (d *differential) compareWatches() {
	for _, s := range d.sessions() {
		s.settle(d.draw.revision)
		s.cancelWatch(0)
	}
	for id, request := range d.reference.created {
		got, want := d.subject.watches[id], d.reference.watches[id]
		d.events += len(want)
		if !cmp.Equal(got, d.archive.watches[id], protocmp.Transform()) {
			d.expectEqual(fmt.Sprintf("watch %d {%v}", id, request), want, got)
		}
	}
}

func (d *differential) expectEqual(what string, want, got any) {
	if !cmp.Equal(want, got, protocmp.Transform()) {
		d.t.Errorf("seed %d, request %d at revision %d: %.1500s\netcd:    %.1500s\nsubject: %.1500s",
			*seed, d.sent, d.draw.revision, what, fmt.Sprint(want), fmt.Sprint(got))
		if d.differences++; d.differences == 12 {
			d.t.FailNow()
		}
	}
}
