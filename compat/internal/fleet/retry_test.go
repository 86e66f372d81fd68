package fleet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

// forgetfulStore has one key. It commits every transaction whose comparison holds, and loses the answer.
type forgetfulStore struct {
	clientv3.KV
	clientv3.Watcher
	// modified is the key's revision, or 0, and changes lists those of its history.
	modified int64
	changes  []int64
}

type forgetfulTxn struct {
	clientv3.Txn
	store    *forgetfulStore
	expected int64
	change   clientv3.Op
}

func (s *forgetfulStore) Txn(context.Context) clientv3.Txn { return &forgetfulTxn{store: s} }

func (t *forgetfulTxn) If(comparisons ...clientv3.Cmp) clientv3.Txn {
	t.expected = comparisons[0].GetCompare().GetModRevision()
	return t
}

func (t *forgetfulTxn) Then(changes ...clientv3.Op) clientv3.Txn {
	t.change = changes[0]
	return t
}

func (t *forgetfulTxn) Commit() (*clientv3.TxnResponse, error) {
	s := t.store
	if t.expected != s.modified {
		return &clientv3.TxnResponse{Header: &etcdserverpb.ResponseHeader{Revision: 999}}, nil
	}
	s.modified = int64(10 * (len(s.changes) + 1))
	if s.changes = append(s.changes, s.modified); t.change.IsDelete() {
		s.modified = 0
	}
	return nil, context.DeadlineExceeded
}

func (s *forgetfulStore) Watch(_ context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	var response clientv3.WatchResponse
	for _, revision := range s.changes {
		if revision >= clientv3.OpGet(key, options...).Rev() {
			response.Events = append(response.Events, &clientv3.Event{Kv: &mvccpb.KeyValue{ModRevision: revision}})
		}
	}
	responses := make(chan clientv3.WatchResponse, 1)
	responses <- response
	return responses
}

func TestAWriteWhoseAnswerIsLostTakesEffectOnceAndIsInTheLedger(t *testing.T) {
	store := &forgetfulStore{}
	writer := NewWriter(onePod{}, 1, store, unstructured.UnstructuredJSONScheme)
	writer.Resolver = store
	for _, remove := range []bool{false, false, true, false} {
		require.NoError(t, writer.write(t.Context(), 0, remove))
	}
	var revisions []int64
	for _, entry := range writer.Ledger.Entries(0) {
		revisions = append(revisions, entry.Revision)
	}
	assert.Equal(t, []int64{10, 20, 30, 40}, store.changes)
	assert.Equal(t, store.changes, revisions)
}
