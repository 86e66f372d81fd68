package suite

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// requests draws etcd requests, a share of them bad, over so few keys that they collide all the time.
type requests struct {
	*rand.Rand
	// revision is the reference's current one; past and future revisions are drawn around it.
	revision int64
}

// Keys lie before, inside, on both edges of and after a cache's default prefix.
var keys = []string{
	"/a", "/registry", "/registry/", "/registry/a", "/registry/a\x00", "/registry/a/1", "/registry/a/2", "/registry/b",
	"/registry/pods/x/1", "/registry/pods/x/2", "/registry/pods/y/1", "/registry/\xff", "/registry0", "compact_rev_key",
}

func (r *requests) oneIn(n int) bool { return r.IntN(n) == 0 }

func pick[T any](r *requests, choices ...T) T { return choices[r.IntN(len(choices))] }

func (r *requests) key() []byte {
	if r.oneIn(60) {
		return nil
	}
	return []byte(pick(r, keys...))
}

func (r *requests) span() (key, end []byte) {
	switch r.IntN(10) {
	case 0, 1, 2:
		return r.key(), nil
	case 3, 4:
		return []byte("/registry/"), []byte("/registry0")
	case 5:
		return []byte("/registry/pods/"), []byte("/registry/pods0")
	case 6:
		return pick(r, []byte{0}, r.key()), []byte{0}
	default:
		return r.key(), r.key()
	}
}

func (r *requests) value() []byte {
	return []byte(pick(r, "", "a", "b", "k8s\x00\xff", `{"metadata":{"name":"1"}}`, fmt.Sprint(r.IntN(1000))))
}

// acceptable turns the value of a pod into one that the store takes. A pod of y always has a node. One of x never has, and
// mostly has no spec either, which the store writes only on a condition of its own.
func acceptable(key, value []byte) []byte {
	switch {
	case !bytes.HasPrefix(key, []byte("/registry/pods/")):
		return value
	case bytes.Contains(key, []byte("/y/")):
		return fmt.Appendf(nil, `{"spec":{"nodeName":"n%x"}}`, value)
	case len(value) == 1:
		return fmt.Appendf(nil, `{"spec":{"hostname":"%x"}}`, value)
	default:
		return fmt.Appendf(nil, `{"status":{"message":"%x"}}`, value)
	}
}

func (r *requests) lease() int64 { return 1 + r.Int64N(4) }

// someRevision is mostly recent, and sometimes old, in the future or negative.
func (r *requests) someRevision() int64 {
	return pick(r, r.revision-r.Int64N(8), r.revision-r.Int64N(40), r.revision, 1+r.Int64N(r.revision), r.revision+1+r.Int64N(futureSteps))
}

// sometimes is a value one time in n, and else the field's default.
func sometimes[T any](r *requests, n int, value T) (chosen T) {
	if r.oneIn(n) {
		return value
	}
	return chosen
}

func (r *requests) read() *pb.RangeRequest {
	key, end := r.span()
	request := &pb.RangeRequest{
		Key: key, RangeEnd: end,
		Limit:             sometimes(r, 3, r.Int64N(5)-1),
		Revision:          sometimes(r, 3, r.someRevision()),
		Serializable:      r.oneIn(6),
		KeysOnly:          r.oneIn(6),
		CountOnly:         r.oneIn(8),
		MinModRevision:    sometimes(r, 12, r.someRevision()),
		MaxModRevision:    sometimes(r, 12, r.someRevision()),
		MinCreateRevision: sometimes(r, 12, r.someRevision()),
		MaxCreateRevision: sometimes(r, 12, r.someRevision()),
	}
	if r.oneIn(4) {
		// The last value of each is not in the enumeration.
		request.SortOrder = pick[pb.RangeRequest_SortOrder](r, 0, 1, 1, 2, 2, 2, 3)
		request.SortTarget = pb.RangeRequest_SortTarget(r.IntN(6))
		if request.SortOrder == pb.RangeRequest_NONE && request.SortTarget != pb.RangeRequest_KEY {
			// etcd would sort only the first limit+1 keys; Tidemark sorts them all.
			request.Limit = 0
		}
	}
	return request
}

func (r *requests) put() *pb.PutRequest {
	request := &pb.PutRequest{
		Key: r.key(), Value: r.value(), Lease: sometimes(r, 4, r.lease()),
		PrevKv: r.oneIn(3), IgnoreValue: r.oneIn(12), IgnoreLease: r.oneIn(12),
	}
	request.Value = acceptable(request.Key, request.Value)
	if request.IgnoreValue && !r.oneIn(4) {
		request.Value = nil
	}
	return request
}

func (r *requests) remove() *pb.DeleteRangeRequest {
	key, end := r.span()
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: sometimes(r, 3, end), PrevKv: r.oneIn(2)}
}

func (r *requests) compare() *pb.Compare {
	key, end := r.span()
	compare := &pb.Compare{Key: key, RangeEnd: sometimes(r, 3, end), Result: pb.Compare_CompareResult(r.IntN(4))}
	revision := sometimes(r, 2, r.someRevision())
	switch compare.Target = pb.Compare_CompareTarget(r.IntN(5)); compare.Target {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: r.Int64N(3)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: revision}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: revision}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: r.value()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: sometimes(r, 2, r.lease())}
	}
	if r.oneIn(20) {
		compare.Target = pb.Compare_CompareTarget(r.IntN(5))
	}
	return compare
}

func (r *requests) operations(depth int) (operations []*pb.RequestOp) {
	for range r.IntN(4) {
		operation := &pb.RequestOp{}
		switch choice := r.IntN(100); {
		case choice < 45:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: r.put()}
		case choice < 60:
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r.remove()}
		case choice < 72 && depth < 2:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: r.txn(depth + 1)}
		case choice < 99:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: r.read()}
		}
		operations = append(operations, operation)
	}
	return operations
}

func (r *requests) txn(depth int) *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: r.operations(depth), Failure: r.operations(depth)}
	if hasOverlookedDuplicate(txn) {
		return r.txn(depth)
	}
	for range r.IntN(3) {
		txn.Compare = append(txn.Compare, r.compare())
	}
	if r.oneIn(40) {
		// Around the limit of 128 operations.
		for range 124 + r.IntN(6) {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("/none")}}})
		}
	}
	return txn
}

func (r *requests) watch() *pb.WatchCreateRequest {
	key, end := r.span()
	return &pb.WatchCreateRequest{
		Key: key, RangeEnd: end,
		StartRevision: sometimes(r, 2, r.someRevision()),
		PrevKv:        r.oneIn(2),
		WatchId:       sometimes(r, 3, 100+r.Int64N(3)),
		Fragment:      r.oneIn(4),
		Filters:       sometimes(r, 4, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(r.IntN(2))}),
	}
}
