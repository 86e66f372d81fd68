package check

import (
	"cmp"
	"slices"

	. "tidemark/audit/record"
)

// searchLimit bounds the steps of the search for what a lone store did just before a restart.
const searchLimit = 5000

// skip is a lone store's jump from one revision to a much later one, which changes no key.
type skip struct{ from, to int64 }

func (h *history) wasSkipped(revision int64) bool {
	return slices.ContainsFunc(h.skips, func(s skip) bool { return s.from < revision && revision < s.to })
}

// next gives the revision that follows.
func (h *history) next(revision int64) int64 {
	for _, s := range h.skips {
		if s.from <= revision && revision < s.to {
			return s.to
		}
	}
	return revision + 1
}

// tail is what is known of a lone store's last revisions before a restart, which compacted them before the witness saw them.
type tail struct {
	*checker
	Skip
	after        map[Key]Item
	acknowledged map[int64]Write
	unknown      []Write
	touched      map[int64][]Key // The keys that some revision is known to have changed.
	last         int64           // The highest revision that anybody was shown.
	steps        int
}

// bridge takes the history across a skip. It demands that some order of the writes that were sent leads to exactly
// what the store then held. The revisions that it adds are checked like any others.
func (c *checker) bridge(s Skip) {
	t := c.tailOf(s)
	if from := c.head; t.search() {
		for revision := from + 1; revision <= c.head; revision++ {
			c.seen[revision] = s.At
		}
		c.Unwitnessed += int(c.head - from)
	} else {
		c.fail(Durable, "in %d steps, found no writes that lead from revision %d to what the store held after its restart, at %v", t.steps, from, s.At)
	}
	if s.To <= max(c.head, t.last)+1 {
		c.fail(Stream, "at %v the witness was told that revision %d is too old, though the store had skipped none", s.At, s.To-1)
		return
	}
	c.skips = append(c.skips, skip{c.head, s.To})
	c.head = s.To - 1
	c.push([]Item{})
}

func (c *checker) tailOf(s Skip) *tail {
	t := &tail{checker: c, Skip: s, after: map[Key]Item{}, acknowledged: map[int64]Write{}, touched: map[int64][]Key{}}
	note := func(revision int64, keys ...Key) {
		if c.head < revision && revision < s.To {
			t.touched[revision], t.last = append(t.touched[revision], keys...), max(t.last, revision)
		}
	}
	for _, item := range s.Items {
		t.after[item.Key] = item
		note(item.Mod, item.Key)
	}
	for _, w := range c.record.Writes {
		if w.Outcome == Acknowledged && changed(&w) {
			t.acknowledged[w.Revision] = w
			note(w.Revision)
		} else if w.Outcome == Unknown && w.Call < s.At && (len(c.skips) == 0 || w.Return > c.seen[c.skips[len(c.skips)-1].from]) {
			t.unknown = append(t.unknown, w)
		}
	}
	for _, w := range c.record.Watches {
		for _, message := range w.Messages {
			for _, event := range message.Events {
				note(event.Mod, event.Key)
			}
		}
	}
	return t
}

// search adds revisions until the head has the store's state after the restart, or leaves the history as it was.
func (t *tail) search() bool {
	if t.head >= t.last && slices.Equal(t.snapshot(Filter{Span: Everything}, t.head), t.Items) {
		return true
	}
	for _, changes := range t.candidates() {
		if t.steps++; t.steps > searchLimit {
			return false
		}
		if t.push(changes); t.search() {
			return true
		}
		for _, item := range changes {
			t.versions[item.Key] = t.versions[item.Key][:len(t.versions[item.Key])-1]
		}
		delete(t.changes, t.head)
		t.head--
		t.Revisions--
	}
	return false
}

// candidates gives what the next revision can be. Those come first that leave the least to be undone.
func (t *tail) candidates() (all [][]Item) {
	revision := t.head + 1
	if w, exists := t.acknowledged[revision]; exists {
		_, changes := t.apply(w, t.head)
		return [][]Item{changes}
	}
	for _, w := range append(t.unknown, advance) {
		if _, changes := t.apply(w, t.head); t.frontier.before(w.Call) < revision && !slices.ContainsFunc(changes, t.repeatsValue) {
			all = append(all, changes)
		}
	}
	for _, item := range t.snapshot(Filter{Span: Leased}, t.head) {
		all = append(all, t.attached(item.Lease, t.head))
	}
	all = slices.DeleteFunc(all, func(changes []Item) bool { return len(changes) == 0 || !t.fits(changes, revision) })
	slices.SortStableFunc(all, func(a, b []Item) int { return cmp.Compare(t.detours(a), t.detours(b)) })
	return slices.CompactFunc(all, slices.Equal)
}

// repeatsValue tells whether a put has taken effect already.
func (t *tail) repeatsValue(item Item) bool {
	return item.Value > 0 && slices.ContainsFunc(t.versions[item.Key], func(earlier Item) bool { return earlier.Value == item.Value })
}

// fits tells whether changes agree with all that is known of their revision. Each must have lasted, or been followed by another.
func (t *tail) fits(changes []Item, revision int64) bool {
	for _, key := range t.touched[revision] {
		if !slices.ContainsFunc(changes, func(item Item) bool { return item.Key == key }) {
			return false
		}
	}
	return !slices.ContainsFunc(changes, func(item Item) bool {
		final, exists := t.after[item.Key]
		return exists && final != item && final.Mod <= revision
	})
}

// detours counts the changes that a later one must undo.
func (t *tail) detours(changes []Item) (count int) {
	for _, item := range changes {
		if final, exists := t.after[item.Key]; exists && final != item || !exists && item.Value != 0 {
			count++
		}
	}
	return count
}
