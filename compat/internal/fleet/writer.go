package fleet

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/runtime"
)

// Objects describes a collection that a Writer fills and changes. Its objects are numbered in key order.
type Objects interface {
	// Prefix is what the store's keys start with.
	Prefix() string
	// Count is how many there are. Those numbered below permanent are never deleted.
	Count() (all, permanent int)
	Key(number int) string
	// Object is the object as its write number serial leaves it.
	Object(number, serial int) Stored
}

// Stored is an object that can be encoded.
type Stored interface {
	Object
	runtime.Object
}

// Writer writes objects straight to the store, so that writes go on while the servers in front are down.
type Writer struct {
	Objects
	Ledger Ledger
	// RetriesRefusals makes Churn send a write again after "too many requests". Benchmarks set it, because they
	// overload etcd and count the wait as latency (journal/kubernetes-at-full-size.md). In a test, a refusal is a failure.
	RetriesRefusals bool
	// Resolver, if set, lets writes outlast the loss of etcd's leader. Each is repeated until its outcome is known.
	Resolver clientv3.Watcher
	// Delegate, if set after Load, has somebody else change an object whose last write has this revision. Nothing is then
	// deleted, and any number of writes may wait, but only one for each object.
	Delegate func(number, serial int, revision int64) (Entry, error)

	seed    uint64
	store   clientv3.KV
	encoder runtime.Encoder
	slots   []slot
}

// slot is the state of one object. Its lock is held for the whole of a write.
type slot struct {
	sync.Mutex
	busy   atomic.Bool
	serial int
	// revision is that of the object's last write, or 0 while the object does not exist.
	revision int64
}

// NewWriter stores objects in the form that encoder gives them.
func NewWriter(objects Objects, seed uint64, store clientv3.KV, encoder runtime.Encoder) *Writer {
	count, _ := objects.Count()
	return &Writer{Objects: objects, seed: seed, store: store, encoder: encoder, slots: make([]slot, count)}
}

// Load creates every object.
func (w *Writer) Load(ctx context.Context) error {
	var writes errgroup.Group
	writes.SetLimit(128)
	for number := range w.slots {
		writes.Go(func() error { return w.write(ctx, number, false) })
	}
	return writes.Wait()
}

// Timing is how long one write took, from when it was due.
type Timing struct {
	Due  time.Time
	Took time.Duration
	// WasRefused says that a member was too far behind to take it, so that it was sent again.
	WasRefused bool
}

// Churn offers writes as a Poisson stream of the given rate until stop is called. Keys follow Zipf's law with
// exponent 0.9, and one write in twenty is a deletion, after which the key's next write creates it again.
// stop returns the timings, and the first failure.
func (w *Writer) Churn(ctx context.Context, perSecond float64) (stop func() ([]Timing, error)) {
	var (
		writes  errgroup.Group
		mutex   sync.Mutex
		timings []Timing
	)
	// kube-apiserver bounds its writes too. With no bound, etcd would never recover from a stall.
	if w.Delegate == nil {
		writes.SetLimit(1000)
	}
	offering, stopOffering := context.WithCancel(ctx)
	random := rand.New(rand.NewPCG(w.seed, uint64(w.Ledger.Newest())))
	count, permanent := w.Count()
	byPopularity := random.Perm(count)
	draw := func() int {
		// This inverts the distribution's cumulative weight, which grows with the rank to the power of 1 - 0.9.
		return byPopularity[int(math.Pow(1+random.Float64()*(math.Pow(float64(count), 0.1)-1), 10))-1]
	}
	writes.Go(func() error {
		for next := time.Now(); offering.Err() == nil; {
			next = next.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
			time.Sleep(time.Until(next))
			// An object that is being written is passed over. Queueing for it would be counted as the store's latency.
			due, number := next, draw()
			for tries := 0; w.slots[number].busy.Load() && tries < 100; tries++ {
				number = draw()
			}
			if w.slots[number].busy.Swap(true) && w.Delegate != nil {
				continue
			}
			remove := random.IntN(20) == 0 && number >= permanent
			writes.Go(func() error {
				refusals, err := 0, w.write(ctx, number, remove)
				// etcd has not proposed a write that it refuses like this, so the ledger stays complete.
				for ; w.RetriesRefusals && errors.Is(err, rpctypes.ErrTooManyRequests); refusals++ {
					time.Sleep(100 * time.Millisecond)
					err = w.write(ctx, number, remove)
				}
				w.slots[number].busy.Store(false)
				mutex.Lock()
				defer mutex.Unlock()
				timings = append(timings, Timing{due, time.Since(due), refusals > 0})
				return err
			})
		}
		return nil
	})
	return func() ([]Timing, error) {
		stopOffering()
		err := writes.Wait()
		return timings, err
	}
}

// All yields the objects that exist, in key order. No write may be in flight.
func (w *Writer) All(yield func(Stored) bool) {
	for number := range w.slots {
		if slot := &w.slots[number]; slot.revision != 0 {
			object := w.Object(number, slot.serial)
			object.SetResourceVersion(strconv.FormatInt(slot.revision, 10))
			if !yield(object) {
				return
			}
		}
	}
}

func (w *Writer) write(ctx context.Context, number int, remove bool) error {
	slot, key := &w.slots[number], w.Key(number)
	slot.Lock()
	defer slot.Unlock()
	if w.Delegate != nil {
		slot.serial++
		entry, err := w.Delegate(number, slot.serial, slot.revision)
		if err == nil {
			slot.revision = entry.Revision
			w.Ledger.record(entry)
		}
		return err
	}
	prefix := w.Prefix()
	if remove && slot.revision != 0 {
		revision, err := w.commit(ctx, clientv3.OpDelete(prefix+key), slot.revision)
		if err != nil {
			return err
		}
		slot.revision = 0
		w.Ledger.Delete(key, revision)
		return nil
	}
	slot.serial++
	object := w.Object(number, slot.serial)
	value, err := runtime.Encode(w.encoder, object)
	if err != nil {
		return err
	}
	revision, err := w.commit(ctx, clientv3.OpPut(prefix+key, string(value)), slot.revision)
	if err != nil {
		return err
	}
	slot.revision = revision
	object.SetResourceVersion(strconv.FormatInt(revision, 10))
	w.Ledger.Put(object)
	return nil
}
