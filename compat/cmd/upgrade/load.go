package main

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

const nodes, pods, controllers, writesPerSecond = 200, 4000, 2, 600

// load is a stream of writes to pods, and the informers that follow them.
type load struct {
	t       harness.T
	store   *insistent
	writer  *fleet.Writer
	readers []*fleet.Reader
	// follow starts one more informer of all pods.
	follow     func() *fleet.Reader
	stopWrites func() ([]fleet.Timing, error)
	began      time.Time
}

// startLoad returns once every informer has listed, and is watching.
func startLoad(t harness.T, store, reader cluster.Description, balancer *balancer) *load {
	population := fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: pods, Nodes: nodes}
	t.Logf("seed %d", population.Seed)
	protobuf, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), runtime.ContentTypeProtobuf)
	l := &load{t: t, store: &insistent{KV: harness.EtcdClient(t, store, store.Endpoints()...)}}
	l.writer = fleet.NewWriter(population, population.Seed, l.store, protobuf.Serializer)
	require.NoError(t, l.writer.Load(t.Context()))

	followPods := func(client cache.Getter, selector fields.Selector, keys []string) *fleet.Reader {
		return fleet.Follow(t.Context(), cache.NewListWatchFromClient(client, "pods", "", selector), &corev1.Pod{}, &l.writer.Ledger, keys)
	}
	all, byNode := population.Keys()
	for node, keys := range byNode {
		client := newClient(reader, balancer, node)
		// A watch that never gets an event must resume too.
		idle := cache.NewListWatchFromClient(client, "configmaps", "empty", fields.OneTermEqualSelector("metadata.name", "settings"))
		l.readers = append(l.readers,
			followPods(client, fields.OneTermEqualSelector("spec.nodeName", fleet.NodeName(node)), keys),
			fleet.Follow(t.Context(), idle, &corev1.ConfigMap{}, &fleet.Ledger{}, nil))
	}
	l.follow = func() *fleet.Reader { return followPods(newClient(reader, balancer, nodes), fields.Everything(), all) }
	for range controllers {
		l.readers = append(l.readers, l.follow())
	}
	l.awaitExact()
	l.began, l.stopWrites = time.Now(), l.writer.Churn(t.Context(), writesPerSecond)
	time.Sleep(eachMix)
	return l
}

// newClient has a connection and an address of its own.
func newClient(trust cluster.Description, balancer *balancer, machine int) cache.Getter {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 12, byte(1+machine))}}
	config := &rest.Config{
		Host: balancer.address, Dial: dialer.DialContext, ContentConfig: rest.ContentConfig{ContentType: runtime.ContentTypeProtobuf},
		TLSClientConfig: rest.TLSClientConfig{CAFile: trust.CA, CertFile: trust.Cert, KeyFile: trust.Key},
	}
	return kubernetes.NewForConfigOrDie(fleet.Observed(config)).CoreV1().RESTClient()
}

// awaitExact waits until every informer has had each of its writes once.
func (l *load) awaitExact() {
	for _, reader := range l.readers {
		harness.Eventually(l.t, func() error {
			if _, isFresh := reader.FreshAt(l.began, time.Now()); !isFresh {
				return errors.New("an informer has no watch")
			}
			return reader.Check()
		})
	}
}

// finish ends the writes and gives the verdict.
func (l *load) finish() {
	time.Sleep(eachMix)
	timings, err := l.stopWrites()
	require.NoError(l.t, err)
	var slowestWrite, longestGap time.Duration
	for _, timing := range timings {
		slowestWrite = max(slowestWrite, timing.Took)
	}
	// A new informer shows that the upgraded servers still hold every write.
	upgraded := l.readers
	l.readers = append(l.readers, l.follow())
	l.awaitExact()
	relisted := 0
	for _, reader := range upgraded {
		harness.Eventually(l.t, func() error {
			gap, isOver := reader.LongestInterruption(l.began, time.Now())
			if longestGap = max(longestGap, gap); !isOver {
				return errors.New("an informer has not come back")
			}
			return nil
		})
		if reader.LoadedSince(l.began) {
			relisted++
		}
	}
	l.t.Logf("%d writes, with %d failed attempts; the slowest took %v; an informer was without a watch for at most %v",
		len(timings), l.store.failures.Load(), slowestWrite.Round(time.Millisecond), longestGap.Round(time.Millisecond))
	require.Zero(l.t, relisted, "of %d informers listed again", len(upgraded))
}

// insistent repeats a write that failed, in a form that takes effect only once. So the ledger stays complete.
type insistent struct {
	clientv3.KV
	failures atomic.Int64
}

func (s *insistent) Put(ctx context.Context, key, value string, _ ...clientv3.OpOption) (*clientv3.PutResponse, error) {
	isWritten := clientv3.Compare(clientv3.Value(key), "=", value)
	response, err := s.repeat(ctx, clientv3.OpTxn([]clientv3.Cmp{isWritten}, []clientv3.Op{clientv3.OpGet(key)}, []clientv3.Op{clientv3.OpPut(key, value)}))
	if err != nil {
		return nil, err
	}
	txn := response.Txn()
	if txn.Succeeded {
		txn.Header.Revision = txn.Responses[0].GetResponseRange().Kvs[0].ModRevision
	}
	return &clientv3.PutResponse{Header: txn.Header}, nil
}

func (s *insistent) Delete(ctx context.Context, key string, _ ...clientv3.OpOption) (*clientv3.DeleteResponse, error) {
	response, err := s.repeat(ctx, clientv3.OpDelete(key))
	return response.Del(), err
}

func (s *insistent) repeat(ctx context.Context, write clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, harness.Patience)
	defer cancel()
	for {
		response, err := s.Do(ctx, write)
		if err == nil || ctx.Err() != nil {
			return response, err
		}
		s.failures.Add(1)
		time.Sleep(50 * time.Millisecond)
	}
}
