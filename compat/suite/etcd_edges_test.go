package suite

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"tidemark/compat/internal/harness"
)

// onStoreAndCache runs the test against each of our servers of the etcd API.
func onStoreAndCache(t *testing.T, test func(t *testing.T, endpoint string)) {
	t.Parallel()
	t.Run("store", func(t *testing.T) { t.Parallel(); test(t, harness.Up(t, "--first-revision=1").Stores[0].Endpoint) })
	t.Run("cache", func(t *testing.T) { t.Parallel(); test(t, harness.Up(t, "--first-revision=1").Cache.Etcd) })
}

// These are the requests that the differential test does not draw, because we differ from etcd on purpose.
func TestDeliberateDifferencesFromEtcd(t *testing.T) {
	onStoreAndCache(t, func(t *testing.T, endpoint string) {
		ctx := harness.Context(t)
		ours, etcd := harness.PlainEtcdClient(t, endpoint), harness.PlainEtcdClient(t, harness.StartEtcd(t, 1)[0].Endpoint)
		nested := func(operation clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, []clientv3.Op{operation}, nil) }
		put := clientv3.OpPut("/registry/a", "")
		for _, changesAKeyTwice := range [][]clientv3.Op{
			{put, clientv3.OpDelete("/registry/", clientv3.WithFromKey())},
			{nested(put), nested(clientv3.OpDelete("/registry/a"))},
		} {
			_, err := etcd.Txn(ctx).Then(changesAKeyTwice...).Commit()
			assert.NoError(t, err)
			_, err = ours.Txn(ctx).Then(changesAKeyTwice...).Commit()
			assert.ErrorIs(t, err, rpctypes.ErrDuplicateKey)
		}

		for client, want := range map[*clientv3.Client]string{ours: "/registry/c", etcd: "/registry/b"} {
			for _, key := range []string{"/registry/c", "/registry/b", "/registry/a"} {
				_, err := client.Put(ctx, key, "")
				require.NoError(t, err)
			}
			oldest, err := client.Get(ctx, "/registry/", clientv3.WithPrefix(), clientv3.WithLimit(1), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortNone))
			require.NoError(t, err)
			assert.Equal(t, want, string(oldest.Kvs[0].Key))
		}
	})
}

func TestEtcdsClientHandlesLargeValues(t *testing.T) {
	onStoreAndCache(t, func(t *testing.T, endpoint string) {
		const count = 12
		ctx, client := harness.Context(t), harness.PlainEtcdClient(t, endpoint)
		value := bytes.Repeat([]byte("v"), 1<<20)
		for i := range count {
			_, err := client.Put(ctx, fmt.Sprint("/registry/big/", i), string(value))
			require.NoError(t, err)
		}
		unlimited, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, MaxCallSendMsgSize: 10 << 20})
		require.NoError(t, err)
		defer unlimited.Close()
		_, err = unlimited.Put(ctx, "/registry/huge", string(bytes.Repeat(value, 4)[:3<<20+1]))
		assert.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)

		all, err := client.Get(ctx, "/registry/", clientv3.WithPrefix())
		require.NoError(t, err)
		require.Len(t, all.Kvs, count)

		// kube-apiserver tries this first from 1.37 on.
		stream, err := connect(t, endpoint).RangeStream(ctx, &pb.RangeRequest{Key: []byte("/registry/"), RangeEnd: []byte("/registry0")})
		require.NoError(t, err)
		streamed := &pb.RangeResponse{}
		for chunk, err := stream.Recv(); !errors.Is(err, io.EOF); chunk, err = stream.Recv() {
			require.NoError(t, err)
			proto.Merge(streamed, chunk.RangeResponse)
		}
		assert.True(t, proto.Equal(normalised((*pb.RangeResponse)(all)), normalised(streamed)), "RangeStream differs from Range")

		// One revision of 12 MiB reaches a client that takes 4 MiB at most only in fragments.
		small, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, MaxCallRecvMsgSize: 4 << 20})
		require.NoError(t, err)
		defer small.Close()
		deleted, err := client.Delete(ctx, "/registry/", clientv3.WithPrefix())
		require.NoError(t, err)
		response := <-small.Watch(ctx, "/registry/", clientv3.WithPrefix(), clientv3.WithRev(deleted.Header.Revision), clientv3.WithPrevKV(), clientv3.WithFragment())
		require.NoError(t, response.Err())
		require.Len(t, response.Events, count)
		assert.True(t, bytes.Equal(value, response.Events[count-1].PrevKv.Value))
	})
}

func TestEtcdsClientWatchesThroughCacheRestartsAndTooOld(t *testing.T) {
	t.Parallel()
	tidemark := harness.Up(t, "--first-revision=1")
	ctx, store := harness.Context(t), podWriter{t, tidemark.Writer(t)}
	watch := harness.PlainEtcdClient(t, tidemark.Cache.Etcd).Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithPrevKV())
	expect := func(want ...int64) {
		var got []int64
		for len(got) < len(want) {
			response, open := <-watch
			require.True(t, open && response.Err() == nil, "the watch ended: %v", response.Err())
			for _, event := range response.Events {
				got = append(got, event.Kv.ModRevision)
				assert.Equal(t, event.IsCreate(), event.PrevKv == nil, "kube-apiserver needs every previous value")
			}
		}
		require.Equal(t, want, got)
	}
	expect(store.put("default/a", "", "one"))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		tidemark.Cache.Stop(signal)
		missed := []int64{store.remove("default/a"), store.put("default/a", "", "two")}
		tidemark.Cache.Launch()
		expect(missed...)
	}

	tidemark.Cache.Stop(syscall.SIGKILL)
	store.remove("default/a")
	_, err := store.Compact(ctx, store.put("default/b", "", "one"))
	require.NoError(t, err)
	tidemark.Cache.Launch()
	response := <-watch
	assert.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
}
