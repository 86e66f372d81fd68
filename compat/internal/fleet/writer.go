package fleet

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// Writer writes a population's pods straight to the store, so that writes go on while the servers in front are down.
type Writer struct {
	Population
	Ledger  Ledger
	store   clientv3.KV
	encoder runtime.Encoder
	slots   []slot
}

// slot is the state of one pod. Its lock is held for the whole of a write.
type slot struct {
	sync.Mutex
	busy   atomic.Bool
	serial int
	// revision is that of the pod's last write, or 0 while the pod does not exist.
	revision int64
}

// NewWriter stores pods in the form that encoder gives them.
func NewWriter(population Population, store clientv3.KV, encoder runtime.Encoder) *Writer {
	return &Writer{Population: population, store: store, encoder: encoder, slots: make([]slot, population.Pods)}
}

// Load creates every pod.
func (w *Writer) Load(ctx context.Context) error {
	var writes errgroup.Group
	writes.SetLimit(128)
	for pod := range w.Pods {
		writes.Go(func() error { return w.write(ctx, pod, false) })
	}
	return writes.Wait()
}

// Churn offers writes as a Poisson stream of the given rate until stop is called. Keys follow Zipf's law with
// exponent 0.9, and one write in twenty is a deletion, after which the key's next write creates it again.
// stop returns the sorted latencies, each from when its write was due, and the first failure.
func (w *Writer) Churn(ctx context.Context, perSecond float64) (stop func() ([]time.Duration, error)) {
	var (
		writes    errgroup.Group
		mutex     sync.Mutex
		latencies []time.Duration
	)
	offering, stopOffering := context.WithCancel(ctx)
	random := rand.New(rand.NewPCG(w.Seed, uint64(w.Ledger.Newest())))
	byPopularity := random.Perm(w.Pods)
	drawPod := func() int {
		// This inverts the distribution's cumulative weight, which grows with the rank to the power of 1 - 0.9.
		return byPopularity[int(math.Pow(1+random.Float64()*(math.Pow(float64(w.Pods), 0.1)-1), 10))-1]
	}
	writes.Go(func() error {
		for next := time.Now(); offering.Err() == nil; {
			next = next.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
			time.Sleep(time.Until(next))
			// A pod that is being written is passed over. Queueing for it would be counted as the store's latency.
			due, pod := next, drawPod()
			for tries := 0; w.slots[pod].busy.Load() && tries < 100; tries++ {
				pod = drawPod()
			}
			w.slots[pod].busy.Store(true)
			// A node's first pod stays, because the node's rights to read its config maps and secrets rest on it.
			remove := random.IntN(20) == 0 && pod >= w.Nodes
			writes.Go(func() error {
				err := w.write(ctx, pod, remove)
				w.slots[pod].busy.Store(false)
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(due))
				return err
			})
		}
		return nil
	})
	return func() ([]time.Duration, error) {
		stopOffering()
		err := writes.Wait()
		slices.Sort(latencies)
		return latencies, err
	}
}

// Stored yields the pods that exist, in key order. No write may be in flight.
func (w *Writer) Stored(yield func(*corev1.Pod) bool) {
	for pod := range w.slots {
		if slot := &w.slots[pod]; slot.revision != 0 {
			object := w.Pod(pod, slot.serial)
			object.ResourceVersion = strconv.FormatInt(slot.revision, 10)
			if !yield(object) {
				return
			}
		}
	}
}

func (w *Writer) write(ctx context.Context, pod int, remove bool) error {
	slot, key := &w.slots[pod], w.Key(pod)
	slot.Lock()
	defer slot.Unlock()
	const prefix = "/registry/pods/"
	if remove && slot.revision != 0 {
		response, err := w.store.Delete(ctx, prefix+key)
		if err != nil {
			return err
		}
		slot.revision = 0
		w.Ledger.Delete(key, response.Header.Revision)
		return nil
	}
	slot.serial++
	object := w.Pod(pod, slot.serial)
	value, err := runtime.Encode(w.encoder, object)
	if err != nil {
		return err
	}
	response, err := w.store.Put(ctx, prefix+key, string(value))
	if err != nil {
		return err
	}
	slot.revision = response.Header.Revision
	object.ResourceVersion = strconv.FormatInt(response.Header.Revision, 10)
	w.Ledger.Put(object)
	return nil
}
