package suite

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// hasOverlookedDuplicate finds a key that is both put and deleted in a way that etcd's check misses:
// by a range with no upper bound, or by a nested transaction that follows the one that puts it.
// etcd then writes the key twice in one revision. Tidemark refuses, so these cannot be compared.
func hasOverlookedDuplicate(txn *pb.TxnRequest) bool {
	for _, branch := range [][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for i, putter := range branch {
			if hasOverlookedDuplicate(putter.GetRequestTxn()) {
				return true
			}
			for j, deleter := range branch {
				follows := i < j && putter.GetRequestTxn() != nil && deleter.GetRequestTxn() != nil
				if i != j && deletesUnnoticed(flatten(deleter), flatten(putter), follows) {
					return true
				}
			}
		}
	}
	return false
}

func deletesUnnoticed(deletes, puts []*pb.RequestOp, follows bool) bool {
	for _, remove := range deletes {
		start, end := string(remove.GetRequestDeleteRange().GetKey()), string(remove.GetRequestDeleteRange().GetRangeEnd())
		for _, put := range puts {
			key := string(put.GetRequestPut().GetKey())
			bounded := (end == "" && key == start) || key < end
			if key != "" && key >= start && (end == "\x00" || (follows && bounded)) {
				return true
			}
		}
	}
	return false
}

func flatten(operation *pb.RequestOp) []*pb.RequestOp {
	all, nested := []*pb.RequestOp{operation}, operation.GetRequestTxn()
	for _, inner := range slices.Concat(nested.GetSuccess(), nested.GetFailure()) {
		all = append(all, flatten(inner)...)
	}
	return all
}
