package fleet

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

type onePod struct{}

func (onePod) Prefix() string              { return "/pods/" }
func (onePod) Count() (all, permanent int) { return 1, 1 }
func (onePod) Key(int) string              { return "pod" }
func (onePod) Object(int, int) Stored      { return &corev1.Pod{} }

// busyStore refuses its first write, and closes refused.
type busyStore struct {
	clientv3.KV
	first   sync.Once
	refused chan struct{}
}

func (s *busyStore) Put(context.Context, string, string, ...clientv3.OpOption) (_ *clientv3.PutResponse, err error) {
	s.first.Do(func() {
		err = rpctypes.ErrTooManyRequests
		close(s.refused)
	})
	return &clientv3.PutResponse{Header: &etcdserverpb.ResponseHeader{Revision: 1}}, err
}

func TestRefusedWriteFailsUnlessRetriesAreAskedFor(t *testing.T) {
	churn := func(configure func(*Writer)) error {
		store := &busyStore{refused: make(chan struct{})}
		writer := NewWriter(onePod{}, 1, store, unstructured.UnstructuredJSONScheme)
		configure(writer)
		stop := writer.Churn(t.Context(), 20)
		<-store.refused
		_, err := stop()
		return err
	}
	assert.ErrorIs(t, churn(func(*Writer) {}), rpctypes.ErrTooManyRequests)
	assert.NoError(t, churn(func(w *Writer) { w.RetriesRefusals = true }))
}
