package suite

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"tidemark/compat/internal/harness"
)

// session talks raw gRPC to one server, so that no client library checks or retries anything.
type session struct {
	t *testing.T
	pb.KVClient
	pb.LeaseClient
	watchClient pb.WatchClient

	stream    pb.Watch_WatchClient
	responses chan *pb.WatchResponse
	// watches holds, by id, what each watch was told, with one event to a
	// response because how events are batched is up to the server.
	watches  map[int64][]*pb.WatchResponse
	created  map[int64]*pb.WatchCreateRequest
	open     map[int64]bool
	progress int64
}

func connect(t *testing.T, url string) *session {
	connection, err := grpc.NewClient(url[len("http://"):], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return &session{t: t, KVClient: pb.NewKVClient(connection), LeaseClient: pb.NewLeaseClient(connection), watchClient: pb.NewWatchClient(connection)}
}

// call sends any single request, and clears what rightly differs between servers from the response.
func (s *session) call(request proto.Message) (response proto.Message, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), harness.Patience)
	defer cancel()
	switch request := request.(type) {
	case *pb.RangeRequest:
		response, err = s.Range(ctx, request)
	case *pb.PutRequest:
		response, err = s.Put(ctx, request)
	case *pb.DeleteRangeRequest:
		response, err = s.DeleteRange(ctx, request)
	case *pb.TxnRequest:
		response, err = s.Txn(ctx, request)
	case *pb.CompactionRequest:
		response, err = s.Compact(ctx, request)
	case *pb.LeaseGrantRequest:
		response, err = s.LeaseGrant(ctx, request)
	case *pb.LeaseRevokeRequest:
		response, err = s.LeaseRevoke(ctx, request)
	case *pb.LeaseTimeToLiveRequest:
		response, err = s.LeaseTimeToLive(ctx, request)
	case *pb.LeaseLeasesRequest:
		response, err = s.LeaseLeases(ctx, request)
	case *pb.LeaseKeepAliveRequest:
		stream, openErr := s.LeaseKeepAlive(ctx)
		require.NoError(s.t, openErr)
		require.NoError(s.t, stream.Send(request))
		response, err = stream.Recv()
	case *pb.WatchCreateRequest:
		response = s.createWatch(request)
	}
	if err != nil {
		return nil, err
	}
	return normalised(response), nil
}

// normalised drops the server's identity, the seconds a lease has left, and the order of unordered lists.
func normalised(response proto.Message) proto.Message {
	_ = protorange.Range(response.ProtoReflect(), func(values protopath.Values) error {
		message, ok := values.Index(-1).Value.Interface().(interface{ Interface() proto.Message })
		if !ok {
			return nil
		}
		switch message := message.Interface().(type) {
		case *pb.ResponseHeader:
			message.ClusterId, message.MemberId, message.RaftTerm = 0, 0, 0
			dropTimeline(message)
		case *pb.LeaseTimeToLiveResponse:
			message.TTL = min(message.TTL, 1)
			slices.SortFunc(message.Keys, bytes.Compare)
		case *pb.LeaseLeasesResponse:
			slices.SortFunc(message.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
		}
		return nil
	})
	return response
}

// dropTimeline takes Tidemark's own field out of a header. Like the term, it only says who has answered.
func dropTimeline(header *pb.ResponseHeader) {
	const timeline = 1000
	unknown := header.ProtoReflect().GetUnknown()
	if number, _, length := protowire.ConsumeField(unknown); number == timeline {
		header.ProtoReflect().SetUnknown(unknown[length:])
	}
}

func (s *session) revision() int64 {
	response, err := s.call(&pb.RangeRequest{Key: []byte("/registry/none")})
	require.NoError(s.t, err)
	return response.(*pb.RangeResponse).Header.Revision
}

// openStream starts a watch stream that lasts until ctx ends.
func (s *session) openStream(ctx context.Context) {
	stream, err := s.watchClient.Watch(ctx)
	require.NoError(s.t, err)
	responses := make(chan *pb.WatchResponse, 1<<14)
	s.stream, s.responses, s.progress = stream, responses, 0
	s.watches, s.open = map[int64][]*pb.WatchResponse{}, map[int64]bool{}
	s.created = map[int64]*pb.WatchCreateRequest{}
	go func() {
		defer close(responses)
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			responses <- response
		}
	}()
}

// receive files the stream's next response, and returns nil if none came in time.
func (s *session) receive(within time.Duration) *pb.WatchResponse {
	select {
	case <-time.After(within):
		return nil
	case response, ok := <-s.responses:
		require.True(s.t, ok, "the watch stream ended")
		id := response.WatchId
		switch {
		case response.Created:
			s.open[id] = !response.Canceled
		case response.Canceled && !s.open[id]:
			// etcd's reply to the cancellation below.
		case response.Canceled:
			if response.CompactRevision != 0 {
				// etcd withholds progress from a stream until its client cancels such a watch too.
				s.requestCancel(id)
			}
			s.open[id] = false
			s.watches[id] = append(s.watches[id], normalised(response).(*pb.WatchResponse))
		case len(response.Events) == 0:
			s.progress = response.Header.Revision
		}
		for i, event := range response.Events {
			require.True(s.t, s.open[id], "watch %d is not open, but got %v", id, event)
			s.watches[id] = append(s.watches[id], &pb.WatchResponse{Events: response.Events[i : i+1]})
		}
		return response
	}
}

func (s *session) receiveUntil(wanted func(*pb.WatchResponse) bool) *pb.WatchResponse {
	for {
		response := s.receive(harness.Patience)
		require.NotNil(s.t, response, "no reply on the watch stream")
		if wanted(response) {
			return response
		}
	}
}

func (s *session) createWatch(request *pb.WatchCreateRequest) *pb.WatchResponse {
	require.NoError(s.t, s.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	response := s.receiveUntil((*pb.WatchResponse).GetCreated)
	if !response.Canceled {
		s.created[response.WatchId] = request
	}
	return response
}

func (s *session) requestCancel(id int64) {
	cancel := &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}
	require.NoError(s.t, s.stream.Send(&pb.WatchRequest{RequestUnion: cancel}))
}

func (s *session) cancelWatch(id int64) {
	s.requestCancel(id)
	s.receiveUntil(func(*pb.WatchResponse) bool { return !s.open[id] })
}

// settle asks for progress until the server promises to have sent everything
// through revision. Progress that overtook an event shows as a missing event.
func (s *session) settle(revision int64) {
	progress := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	harness.Eventually(s.t, func() error {
		require.NoError(s.t, s.stream.Send(progress))
		for s.progress < revision {
			if s.receive(20*time.Millisecond) == nil {
				return fmt.Errorf("progress is at %d, not %d", s.progress, revision)
			}
		}
		return nil
	})
}
