package record

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"strconv"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"
)

// Record holds etcd's changes to the config maps, and all that the clients have been given of them.
type Record struct {
	// acknowledged gives the newest revision that a writer has been told of.
	acknowledged func() int64

	mutex     sync.Mutex
	changes   []change
	states    []state
	streams   []*stream
	followers []*follower
}

type version struct {
	namespace, color string
	// contents leaves out the resourceVersion, which a deletion replaces.
	contents uint64
	revision int64
}

// change has no version before a creation, and none after a deletion.
type change struct {
	revision      int64
	before, after *version
}

// state is a list, or the initial state of a watch.
type state struct {
	selection              Selection
	acknowledged, revision int64
	sum                    uint64
}

// stream is all that followed one initial state, over any number of resumes.
type stream struct {
	selection Selection
	after     int64
	events    []event
}

type event struct {
	kind     watch.EventType
	revision int64
	digest   uint64
}

type follower struct {
	// stream is nil while it has to list.
	stream  *stream
	relists int
}

func (s *stream) position() int64 {
	if len(s.events) == 0 {
		return s.after
	}
	return s.events[len(s.events)-1].revision
}

// Start follows a prefix of etcd from its first revision until ctx ends.
func Start(ctx context.Context, etcd clientv3.Watcher, prefix string, acknowledged func() int64) *Record {
	r, current := &Record{acknowledged: acknowledged}, map[string]*version{}
	go func() {
		for batch := range etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
			for _, stored := range batch.Events {
				next := change{revision: stored.Kv.ModRevision, before: current[string(stored.Kv.Key)]}
				if stored.Type == clientv3.EventTypePut {
					var object corev1.ConfigMap
					if _, _, err := codecs.UniversalDeserializer().Decode(stored.Kv.Value, nil, &object); err != nil {
						panic(err)
					}
					next.after = &version{object.Namespace, object.Labels["color"], contents(&object), next.revision}
				}
				current[string(stored.Kv.Key)] = next.after
				r.note(func() { r.changes = append(r.changes, next) })
			}
		}
	}()
	return r
}

func (r *Record) note(step func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	step()
}

// Reached fails until every follower has reached revision, and the truth has too.
func (r *Record) Reached(revision int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.changes) == 0 || r.changes[len(r.changes)-1].revision < revision {
		return fmt.Errorf("the watch on etcd has not reached %d", revision)
	}
	for i, one := range r.followers {
		if one.stream == nil || one.stream.position() < revision {
			return fmt.Errorf("follower %d has not reached %d", i, revision)
		}
	}
	return nil
}

// String says how much has been recorded.
func (r *Record) String() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var events, relists int
	for _, one := range r.streams {
		events += len(one.events)
	}
	for _, one := range r.followers {
		relists += one.relists
	}
	return fmt.Sprintf("%d states, %d events, %d relists by %d watchers", len(r.states), events, relists, len(r.followers))
}

// Check returns the first broken promise. Call it once the writes have stopped and [Record.Reached] has passed.
func (r *Record) Check() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, one := range r.streams {
		if err := one.check(r.changes); err != nil {
			return fmt.Errorf("the watch of %+v from %d: %w", one.selection, one.after, err)
		}
	}
	slices.SortFunc(r.states, func(a, b state) int { return cmp.Compare(a.revision, b.revision) })
	sums, applied := map[Selection]uint64{}, map[Selection]int{}
	for _, one := range r.states {
		s := one.selection
		for ; applied[s] < len(r.changes) && r.changes[applied[s]].revision <= one.revision; applied[s]++ {
			sums[s] += s.weight(r.changes[applied[s]].after) - s.weight(r.changes[applied[s]].before)
		}
		if one.revision < one.acknowledged {
			return fmt.Errorf("a state of %+v is at %d, but %d had been acknowledged before the request", s, one.revision, one.acknowledged)
		} else if one.sum != sums[s] {
			return fmt.Errorf("the state of %+v at %d is not etcd's", s, one.revision)
		}
	}
	return nil
}

func (s Selection) weight(v *version) uint64 {
	if !s.holds(v) {
		return 0
	}
	return stamped(v.contents, v.revision)
}

func (s *stream) check(changes []change) error {
	var due []event
	for _, c := range changes {
		switch was, is := s.selection.holds(c.before), s.selection.holds(c.after); {
		case c.revision <= s.after:
		case was && is:
			due = append(due, event{watch.Modified, c.revision, stamped(c.after.contents, c.revision)})
		case is:
			due = append(due, event{watch.Added, c.revision, stamped(c.after.contents, c.revision)})
		case was:
			due = append(due, event{watch.Deleted, c.revision, stamped(c.before.contents, c.revision)})
		}
	}
	position := s.after
	for _, got := range s.events {
		switch {
		case got.revision < position:
			return fmt.Errorf("%+v came after revision %d", got, position)
		case got.kind == watch.Bookmark && (len(due) == 0 || got.revision < due[0].revision):
		case len(due) > 0 && got == due[0]:
			due = due[1:]
		default:
			return fmt.Errorf("%+v came in place of %+v", got, due[:min(1, len(due))])
		}
		position = got.revision
	}
	return nil
}

var seed = maphash.MakeSeed()

func contents(object *corev1.ConfigMap) uint64 {
	bare := *object
	bare.ResourceVersion = ""
	encoded, err := bare.Marshal()
	if err != nil {
		panic(err)
	}
	return maphash.Bytes(seed, encoded)
}

func stamped(contents uint64, revision int64) uint64 {
	return maphash.Comparable(seed, [2]uint64{contents, uint64(revision)})
}

func digest(object *corev1.ConfigMap) uint64 {
	return stamped(contents(object), number(object.ResourceVersion))
}

// number is 0, which no write has, for a resourceVersion that is not a number.
func number(resourceVersion string) int64 {
	revision, _ := strconv.ParseInt(resourceVersion, 10, 64)
	return revision
}
