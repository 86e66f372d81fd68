package fleet

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// change is one pod's step from one version to the next.
type change struct{ before, after version }

// event is how a change appears to a watcher. A DELETED has the pod's last selected contents, and the change's revision.
type event struct {
	kind string
	version
}

// history is every change of a pod after revision base, through head. It only grows, so its lists can be read without the lock.
type history struct {
	Size
	base int64
	head atomic.Int64

	mutex     sync.RWMutex
	changes   map[group][]*change
	revisions []sighting // The first is base + 1.
	// arrivals rise. Each is the first that anybody heard of so high a revision, which a writer does before a witness that lags.
	arrivals []arrival
	// waits holds a channel for each revision that readers wait for. If thousands of them polled, the witnesses would never catch up.
	waits map[int64]chan struct{}
}

type arrival struct {
	at       time.Time
	revision int64
}

func (h *history) noteArrival(revision int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if count := len(h.arrivals); count == 0 || h.arrivals[count-1].revision < revision {
		h.arrivals = append(h.arrivals, arrival{time.Now(), revision})
	}
}

// sighting is a revision as the first witness told it.
type sighting struct {
	at       time.Time
	versions []version
}

// add takes a witness's account of a revision, which is at most head + 1. It tells whether that agrees with earlier accounts.
func (h *history) add(revision int64, versions []version) bool {
	h.noteArrival(revision)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if revision <= h.head.Load() {
		return slices.Equal(h.revisions[revision-h.base-1].versions, versions)
	}
	h.revisions = append(h.revisions, sighting{time.Now(), versions})
	for _, v := range versions {
		c := &change{after: v}
		if earlier := h.changes[group{byKey, v.key}]; len(earlier) > 0 {
			c.before = earlier[len(earlier)-1].after
		}
		for _, g := range h.groupsOf(v) {
			h.changes[g] = append(h.changes[g], c)
		}
		if left := (group{byNode, h.nodeOf(c.before)}); c.before.token != 0 && left.number != h.nodeOf(v) {
			h.changes[left] = append(h.changes[left], c)
		}
	}
	h.head.Store(revision)
	if reached, exists := h.waits[revision]; exists {
		close(reached)
		delete(h.waits, revision)
	}
	return true
}

// reaching gives a channel that is closed once the history has a revision.
func (h *history) reaching(revision int64) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	reached, exists := h.waits[revision]
	if !exists {
		if reached = make(chan struct{}); revision <= h.head.Load() {
			close(reached)
		} else {
			h.waits[revision] = reached
		}
	}
	return reached
}

func (h *history) changesOf(g group) []*change {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.changes[g]
}

func (h *history) changesThrough(g group, revision int64) []*change {
	changes := h.changesOf(g)
	return changes[:sort.Search(len(changes), func(i int) bool { return changes[i].after.revision > revision })]
}

// snapshot gives the selected pods at a revision, in the order of their keys.
func (h *history) snapshot(by selector, revision int64) []version {
	changes := h.changesThrough(by.group, revision)
	if by.scope == byKey {
		changes = changes[max(0, len(changes)-1):]
	}
	latest := map[int]version{}
	for _, c := range changes {
		if delete(latest, c.after.key); h.selects(by, c.after) {
			latest[c.after.key] = c.after
		}
	}
	return slices.SortedFunc(maps.Values(latest), compareKeys)
}

func compareKeys(a, b version) int { return cmp.Compare(a.key, b.key) }

func (h *history) eventOf(by selector, c *change) (e event, isShown bool) {
	switch was, is := h.selects(by, c.before), h.selects(by, c.after); {
	case was && is:
		return event{"MODIFIED", c.after}, true
	case is:
		return event{"ADDED", c.after}, true
	case was:
		return event{"DELETED", version{c.before.key, c.before.token, c.after.revision}}, true
	}
	return event{}, false
}

// splits tells whether a revision has several events for a selector, so that no HTTP watch may resume from it.
func (h *history) splits(by selector, revision int64) bool {
	events := 0
	for _, c := range h.changesThrough(by.group, revision)[len(h.changesThrough(by.group, revision-1)):] {
		if _, isShown := h.eventOf(by, c); isShown {
			events++
		}
	}
	return events > 1
}

// age is how long ago a revision ceased to be the latest.
func (h *history) age(revision int64) time.Duration {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if next := sort.Search(len(h.arrivals), func(i int) bool { return h.arrivals[i].revision > revision }); next < len(h.arrivals) {
		return time.Since(h.arrivals[next].at)
	}
	return 0
}

// revisionAt gives the latest revision that the witnesses had at some moment.
func (h *history) revisionAt(moment time.Time) int64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.base + int64(sort.Search(len(h.revisions), func(i int) bool { return h.revisions[i].at.After(moment) }))
}

// position is how far a watcher has come in the history.
type position struct {
	revision int64 // Of its last event or bookmark. It is 0 while the watcher has no state.
	passed   int   // How many of its group's changes are behind it.
}

func (h *history) positionAfter(by selector, revision int64) position {
	return position{revision, len(h.changesThrough(by.group, revision))}
}

// owed gives the next event that a watcher must get, and moves its position up to that event.
func (h *history) owed(by selector, at *position) (e event, exists bool) {
	for changes := h.changesOf(by.group); at.passed < len(changes); at.passed++ {
		if e, isShown := h.eventOf(by, changes[at.passed]); isShown {
			return e, true
		}
	}
	return event{}, false
}
