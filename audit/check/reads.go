package check

import (
	"fmt"
	"slices"

	. "tidemark/audit/record"
)

func overHTTP(item Item) Item { return Item{Key: item.Key, Value: item.Value, Mod: item.Mod} }

func (c *checker) checkRead(r *Read) {
	if r.Undated {
		return // Only checkLinearizable can judge it.
	}
	describe := func() string {
		return fmt.Sprintf("%s read %+v of %+v (asked %d, limit %d) at revision %d", r.Freshness, r.Exchange, r.Filter, r.Asked, r.Limit, r.Revision)
	}
	switch {
	case r.Freshness == Consistent:
		c.checkFresh("a consistent read", r.Exchange, r.Revision)
	case r.Freshness == AtLeast && r.Revision < r.Asked, r.Freshness == Exact && r.Revision != r.Asked:
		c.fail(Fresh, "%s is not what was asked", describe())
	}
	if !c.holds(r.Revision) {
		c.fail(Snapshot, "%s: the store never had that revision", describe())
		return
	}
	want := c.snapshot(r.Filter, r.Revision)
	if r.Held {
		want = c.heldAt(r)
		c.Stock.Contents++
	}
	c.checkListRevision(r)
	if r.Count >= 0 && r.Count != len(want) {
		c.fail(Snapshot, "%s counts %d, not %d", describe(), r.Count, len(want))
	}
	if r.HTTP {
		for i, item := range want {
			want[i] = overHTTP(item)
		}
	}
	more := r.Limit > 0 && len(want) > r.Limit
	if more {
		want = want[:r.Limit]
	}
	// Kubernetes allows a token after the last match, which then leads to an empty page.
	if spareToken := r.HTTP && r.More && r.Limit > 0; r.More != more && !spareToken {
		c.fail(Snapshot, "%s says more is %t", describe(), r.More)
	}
	if !slices.Equal(want, r.Items) {
		same := 0
		for same < min(len(want), len(r.Items)) && want[same] == r.Items[same] {
			same++
		}
		c.fail(Snapshot, "%s has %+v where %+v belongs", describe(), r.Items[same:min(same+1, len(r.Items))], want[same:min(same+1, len(want))])
	}
}

// heldAt gives what an informer must hold: the state before its revision, and at least that revision's first event.
func (h *history) heldAt(r *Read) (items []Item) {
	events := h.eventsAt(&Watch{Exchange: r.Exchange, Filter: r.Filter}, r.Revision)
	for applied := min(1, len(events)); ; applied++ {
		items = nil
		for key := r.From; key < r.To; key++ {
			revision := r.Revision
			if slices.ContainsFunc(events[applied:], func(e Event) bool { return e.Key == key }) {
				revision--
			}
			if item := h.at(key, revision); r.Matches(item) {
				items = append(items, overHTTP(item))
			}
		}
		if applied == len(events) || slices.Equal(items, r.Items) {
			return items
		}
	}
}

// eventsAt gives what a watch must deliver for one revision.
func (h *history) eventsAt(w *Watch, revision int64) (events []Event) {
	for _, item := range h.changes[revision] {
		if !w.Has(item.Key) {
			continue
		}
		previous := h.at(item.Key, revision-1)
		was, is := w.Matches(previous), w.Matches(item)
		switch {
		case !w.HTTP && is:
			events = append(events, Event{Type: "PUT", Item: item, Previous: previous})
		case !w.HTTP:
			events = append(events, Event{Type: "DELETE", Item: item, Previous: previous})
		case was && is:
			events = append(events, Event{Type: "MODIFIED", Item: overHTTP(item)})
		case is:
			events = append(events, Event{Type: "ADDED", Item: overHTTP(item)})
		case was:
			events = append(events, Event{Type: "DELETED", Item: Item{Key: item.Key, Value: previous.Value, Mod: revision}})
		}
	}
	return events
}

func (c *checker) checkWatch(w *Watch) {
	if w.Fresh {
		c.checkFresh("a watch from now", w.Exchange, w.After)
	}
	if err := c.replay(w); err != nil {
		c.fail(Stream, "watch %+v of %+v after %d: %v", w.Exchange, w.Filter, w.After, err)
	}
	// An etcd watch names the first revision that it wants, which may be the one that the store skipped to.
	isFromSkipped := c.wasSkipped(w.After) && (w.HTTP || c.wasSkipped(w.After+1))
	if count := len(w.Messages); isFromSkipped && count > 0 && w.Messages[count-1].Revision() > w.After {
		c.fail(Stream, "watch %+v of %+v was served from revision %d, which the store had skipped", w.Exchange, w.Filter, w.After)
	}
	c.checkResumePoints(w)
}

func (c *checker) replay(w *Watch) error {
	reached := w.After
	var owed []Event // The rest of revision reached.
	advance := func(to int64) {
		for len(owed) == 0 && reached < min(to, c.head) {
			reached = c.next(reached)
			owed = c.eventsAt(w, reached)
		}
	}
	for _, message := range w.Messages {
		for _, event := range message.Events {
			if c.Events++; w.Stock {
				c.Stock.Events++
			}
			if advance(c.head); len(owed) == 0 || owed[0] != event {
				return fmt.Errorf("at %v got %+v, but next is %+v", message.At, event, owed[:min(1, len(owed))])
			}
			owed = owed[1:]
		}
		// A cache that sends a client on only repeats the client's revision. What is owed stays owed.
		if repeats := w.Stock && message.Progress == reached; len(message.Events) == 0 && !repeats {
			c.Progress++
			if advance(message.Progress); len(owed) > 0 {
				return fmt.Errorf("at %v progress %d overtook %+v", message.At, message.Progress, owed[0])
			}
			if message.Progress != reached {
				return fmt.Errorf("at %v got progress %d, with the watch at %d and the history ending at %d", message.At, message.Progress, reached, c.head)
			}
		}
		if !w.HTTP && len(owed) > 0 {
			return fmt.Errorf("at %v a response stopped inside revision %d", message.At, reached)
		}
	}
	if w.Clean && len(owed) > 0 {
		return fmt.Errorf("it ended cleanly inside revision %d", reached)
	}
	return nil
}
