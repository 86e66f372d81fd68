package clients

import (
	"context"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"tidemark/audit/load"
	"tidemark/audit/record"
)

// showings is the versions that the witnesses have seen, and that kube-apiserver has yet to be asked for.
type showings struct {
	queue  []record.Item // Under the run's mutex, as is queued.
	queued int64
	// owed counts them, and all through revision through have been asked for.
	owed, through atomic.Int64
}

func newGatewayRecord() *record.Gateway {
	return &record.Gateway{Foreign: map[int64]bool{}, Shown: map[record.Value]record.Digest{}, Served: map[record.Serving]time.Duration{}}
}

func digestOf(pod corev1.Pod) record.Digest {
	pod.ResourceVersion = ""
	encoded, _ := pod.Marshal() // It cannot fail.
	hash := fnv.New64a()
	hash.Write(encoded)
	return record.Digest(hash.Sum64())
}

// noteStored takes a witness's event, and tells whether it is of one of the audit's pods.
func (r *run) noteStored(event *mvccpb.Event) bool {
	key, known := record.KeyNamed(string(event.Kv.Key))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !known || !record.Pods.Has(key) {
		r.record.Gateway.Foreign[event.Kv.ModRevision] = true
		return false
	}
	if s := &r.showings; event.Type == mvccpb.PUT && event.Kv.ModRevision > s.queued {
		s.queue, s.queued = append(s.queue, record.Item{Key: key, Value: record.ValueIn(event.Kv.Value), Mod: event.Kv.ModRevision}), event.Kv.ModRevision
		s.owed.Add(1)
	}
	return true
}

func (r *run) noteServed(item record.Item, pod corev1.Pod) {
	serving := record.Serving{Value: item.Value, Digest: digestOf(pod)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, known := r.record.Gateway.Served[serving]; !known {
		r.record.Gateway.Served[serving] = r.now()
	}
}

// askHowShown reads the queued versions from kube-apiserver itself, each at exactly its revision.
func (r *run) askHowShown(ctx context.Context, _ *rand.Rand) {
	r.mutex.Lock()
	versions := r.showings.queue[:min(32, len(r.showings.queue))]
	r.showings.queue = r.showings.queue[len(versions):]
	r.mutex.Unlock()
	var askers sync.WaitGroup
	for i, version := range versions {
		askers.Go(func() {
			for turn := i; ctx.Err() == nil && !r.askOnce(ctx, turn, version); turn++ {
				load.Sleep(ctx, 50*time.Millisecond)
			}
		})
	}
	if askers.Wait(); len(versions) > 0 {
		r.showings.owed.Add(-int64(len(versions)))
		r.showings.through.Store(versions[len(versions)-1].Mod)
	}
}

func (r *run) askOnce(ctx context.Context, turn int, version record.Item) bool {
	namespace, name := version.Key.Place()
	list, err := r.Gateway.admins[turn%len(r.Gateway.admins)].CoreV1().Pods(namespace).List(ctx, metav1.ListOptions{
		FieldSelector: "metadata.name=" + name, ResourceVersion: strconv.FormatInt(version.Mod, 10), ResourceVersionMatch: metav1.ResourceVersionMatchExact,
	})
	if err != nil {
		return false
	}
	if len(list.Items) != 1 || record.ValueOf(&list.Items[0]) != version.Value {
		r.breach("kube-apiserver itself does not show %+v", version)
		return true
	}
	digest := digestOf(list.Items[0])
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Gateway.Shown[version.Value] = digest
	return true
}
