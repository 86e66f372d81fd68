package storage

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	exported "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"

	"tidemark/compat/internal/harness"
)

// layer is kube-apiserver's storage layer on one endpoint, with the hooks that the exported tests ask for.
type layer struct {
	storage.Interface
	client      *kubernetes.Client
	codec       runtime.Codec
	transformer *swappable
	lists       *exported.KubernetesRecorder
}

func newLayer(t *testing.T, endpoint string) *layer {
	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	require.NoError(t, example.AddToScheme(scheme))
	require.NoError(t, examplev1.AddToScheme(scheme))

	client, err := kubernetes.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	l := &layer{
		client:      client,
		codec:       apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion),
		transformer: &swappable{},
		lists:       exported.NewKubernetesRecorder(client.Kubernetes),
	}
	client.KV, client.Kubernetes = exported.NewKVRecorder(client.KV, l.lists), l.lists
	l.transformer.swap(newPrefixTransformer())

	compactor := etcd3.NewCompactor(client.Client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	// The tests wait for keys to expire, so a lease must not outlast its keys' time to live by much.
	leases := etcd3.NewDefaultLeaseManagerConfig()
	leases.ReuseDurationSeconds = 1
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(client, compactor, l.codec,
		func() runtime.Object { return &example.Pod{} }, func() runtime.Object { return &example.PodList{} },
		"", "/pods/", schema.GroupResource{Resource: "pods"},
		l.transformer, leases, etcd3.NewDefaultDecoder(l.codec, versioner), versioner)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	l.Interface = store
	return l
}

func (l *layer) UpdatePrefixTransformer(modify exported.PrefixTransformerModifier) (undo func()) {
	previous := l.transformer.swap(modify(newPrefixTransformer()))
	return func() { l.transformer.swap(*previous) }
}

func (l *layer) requireStored(ctx context.Context, t *testing.T, key string) {
	response, err := l.client.KV.Get(ctx, key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1, key)
}

func (l *layer) advance(ctx context.Context, t *testing.T) int64 {
	response, err := l.client.KV.Put(ctx, "unrelated", "")
	require.NoError(t, err)
	return response.Header.Revision
}

// compact compacts as kube-apiserver does, and waits until the layer has heard of it.
func (l *layer) compact(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	require.NoError(t, err)
	// Servers agree on who compacts through a key's version. A wrong guess of it returns the right one.
	version := int64(0)
	harness.Eventually(t, func() (err error) {
		var compacted int64
		if version, _, compacted, err = etcd3.Compact(ctx, l.client.Client, version, revision); err == nil && compacted != revision {
			return fmt.Errorf("compacted at %d, not %d", compacted, revision)
		}
		return err
	})
	harness.Eventually(t, func() error {
		if heard := l.CompactRevision(); heard != revision {
			return fmt.Errorf("the layer has heard of a compaction at %d, not %d", heard, revision)
		}
		return nil
	})
}

// compactPast compacts one revision later than asked. A test expects an error from a watch that starts at
// the compacted revision, only because etcd has dropped that event's previous value. Tidemark keeps the
// value and delivers the event, so the error is due one revision later.
func (l *layer) compactPast(ctx context.Context, t *testing.T, _ string) {
	l.compact(ctx, t, strconv.FormatInt(l.advance(ctx, t), 10))
}

func newPrefixTransformer() *exported.PrefixTransformer {
	return exported.NewPrefixTransformer([]byte("test!"), false)
}

// swappable lets a test replace the transformer of a layer that is in use.
type swappable struct {
	current atomic.Pointer[value.Transformer]
}

func (s *swappable) swap(next value.Transformer) (previous *value.Transformer) {
	return s.current.Swap(&next)
}

func (s *swappable) TransformFromStorage(ctx context.Context, data []byte, about value.Context) ([]byte, bool, error) {
	return (*s.current.Load()).TransformFromStorage(ctx, data, about)
}

func (s *swappable) TransformToStorage(ctx context.Context, data []byte, about value.Context) ([]byte, error) {
	return (*s.current.Load()).TransformToStorage(ctx, data, about)
}
