package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	. "tidemark/audit/record"
)

// history is every change after revision base, through head.
type history struct {
	base, head int64
	changes    map[int64][]Item // A deletion has only Key and Mod.
	seen       map[int64]time.Duration
	versions   [][]Item // By key.
	skips      []skip
}

// rebuildHistory takes each revision from the first witness that has it. The others are then checked like any watch.
func (c *checker) rebuildHistory() {
	c.history = history{base: c.record.Base, head: c.record.Base, changes: map[int64][]Item{}, seen: map[int64]time.Duration{}, versions: make([][]Item, Everything.Len())}
	for _, w := range c.record.Watches {
		if !w.Witness {
			continue
		}
		for _, message := range w.Messages {
			revisions := map[int64][]Item{}
			for _, event := range message.Events {
				revisions[event.Mod] = append(revisions[event.Mod], event.Item)
			}
			for revision, items := range revisions {
				if at, known := c.seen[revision]; !known || message.At < at {
					c.changes[revision], c.seen[revision] = items, message.At
				}
			}
		}
	}
	if gateway := c.record.Gateway; gateway != nil {
		for revision := range gateway.Foreign {
			if c.changes[revision] == nil {
				c.changes[revision] = []Item{}
			}
		}
	}
	c.takeWitnessed()
	for _, s := range c.record.Skips {
		c.bridge(s)
		c.takeWitnessed()
	}
	if c.Revisions != len(c.changes) {
		c.fail(Conclusive, "no witness saw revision %d, though they saw later ones", c.head+1)
	}
}

// takeWitnessed moves the head through all that the witnesses saw with no gap.
func (c *checker) takeWitnessed() {
	for c.changes[c.head+1] != nil {
		c.push(c.changes[c.head+1])
	}
}

// push makes the revision after the head.
func (c *checker) push(changes []Item) {
	c.head++
	c.Revisions++
	c.changes[c.head] = changes
	for _, item := range changes {
		c.versions[item.Key] = append(c.versions[item.Key], item)
	}
}

// at gives the key as it was at a revision, or the zero Item.
func (h *history) at(key Key, revision int64) Item {
	versions := h.versions[key]
	after := sort.Search(len(versions), func(i int) bool { return versions[i].Mod > revision })
	if after == 0 || versions[after-1].Value == 0 {
		return Item{}
	}
	return versions[after-1]
}

func (h *history) snapshot(filter Filter, revision int64) (items []Item) {
	for key := filter.From; key < filter.To; key++ {
		if item := h.at(key, revision); filter.Matches(item) {
			items = append(items, item)
		}
	}
	return items
}

func (h *history) holds(revision int64) bool {
	return h.base <= revision && revision <= h.head && !h.wasSkipped(revision)
}

// frontier says, for each moment, the highest revision that any client had been shown. That is stricter than
// counting acknowledged writes alone: a revision that anyone has seen is committed.
type frontier []sighting

type sighting struct {
	at       time.Duration
	revision int64
}

func frontierOf(r *Record) frontier {
	var all []sighting
	for _, w := range r.Writes {
		all = append(all, sighting{w.Return, w.Revision})
	}
	for _, read := range r.Reads {
		all = append(all, sighting{read.Return, read.Revision})
	}
	for _, w := range r.Watches {
		for _, message := range w.Messages {
			if len(message.Events) > 0 {
				all = append(all, sighting{message.At, message.Events[len(message.Events)-1].Mod})
			}
		}
	}
	return rising(r.Base, all)
}

func rising(base int64, all []sighting) frontier {
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	f := frontier{{-1, base}}
	for _, s := range all {
		if s.revision > f[len(f)-1].revision {
			f = append(f, s)
		}
	}
	return f
}

func (f frontier) before(moment time.Duration) int64 {
	return f[sort.Search(len(f), func(i int) bool { return f[i].at >= moment })-1].revision
}

func (c *checker) checkFresh(what string, e Exchange, revision int64) {
	if known := c.frontier.before(e.Call); revision < known {
		c.fail(Fresh, "%s %+v is at revision %d, but %d was known before it was sent", what, e, revision, known)
	}
}
