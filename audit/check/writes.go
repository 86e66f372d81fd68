package check

import (
	"cmp"
	"slices"

	. "tidemark/audit/record"
)

// apply is the model of a transaction: it runs w on the snapshot at a revision, and gives the answer and the changes.
func (h *history) apply(w Write, revision int64) (Write, []Item) {
	w.Succeeded = !slices.ContainsFunc(w.Guards, func(g Guard) bool { return h.at(g.Key, revision).Mod != g.Mod })
	w.Results, w.Revision = nil, revision
	var changes []Item
	for _, op := range w.Branch() {
		var found []Item
		for key := op.From; key < op.To; key++ {
			item := h.at(key, revision)
			if i := slices.IndexFunc(changes, func(change Item) bool { return change.Key == key }); i >= 0 {
				item = changes[i]
			}
			if item.Value != 0 {
				found = append(found, item)
			}
			if op.Verb == Put {
				changes = append(changes, Item{Key: key, Value: op.Value, Mod: revision + 1, Create: cmp.Or(item.Create, revision+1), Version: item.Version + 1, Lease: op.Lease})
			} else if op.Verb == Delete && item.Value != 0 {
				changes = append(changes, Item{Key: key, Mod: revision + 1})
			}
		}
		w.Results = append(w.Results, found)
	}
	if len(changes) > 0 {
		w.Revision++
	}
	return w, changes
}

// changed tells whether an answer says that the write made a revision.
func changed(w *Write) bool {
	for i, op := range w.Branch() {
		if op.Verb == Put || op.Verb == Delete && i < len(w.Results) && len(w.Results[i]) > 0 {
			return true
		}
	}
	return false
}

// checkWrites matches writes and revisions one to one. It gives the acknowledged writes, and those of unknown
// outcome that took effect, with the answers that they would have had.
func (c *checker) checkWrites() (effective []Write) {
	explained := map[int64]bool{}
	var unknown []Write
	for _, w := range c.record.Writes {
		if w.Outcome == Unknown {
			unknown = append(unknown, w)
		} else if w.Outcome == Acknowledged {
			effective = append(effective, w)
			c.checkAcknowledged(w, explained)
		}
	}
	c.Acknowledged, c.Unknown = len(effective), len(unknown)
	slices.SortFunc(unknown, func(a, b Write) int { return cmp.Compare(a.Call, b.Call) })
	leases := map[int64]Lease{}
	for _, lease := range c.record.Leases {
		leases[lease.ID] = lease
		if lease.RevokedAt > 0 && len(c.attached(lease.ID, lease.RevokedAt)) > 0 {
			c.fail(Leases, "%+v still has keys after its revocation", lease)
		}
	}
	for revision := c.next(c.base); revision <= c.head; revision = c.next(revision) {
		if foreign := len(c.changes[revision]) == 0; foreign || explained[revision] || c.isAdvance(revision) || c.checkLeaseEnd(revision, leases) {
			continue
		}
		i := slices.IndexFunc(unknown, func(w Write) bool {
			_, changes := c.apply(w, revision-1)
			return slices.Equal(changes, c.changes[revision]) && c.frontier.before(w.Call) < revision
		})
		if i < 0 {
			c.fail(Durable, "no write explains revision %d, seen at %v: %+v", revision, c.seen[revision], c.changes[revision])
			continue
		}
		w, _ := c.apply(unknown[i], revision-1)
		w.Return = c.seen[revision]
		effective, unknown = append(effective, w), slices.Delete(unknown, i, i+1)
	}
	return effective
}

func (c *checker) checkAcknowledged(w Write, explained map[int64]bool) {
	before := w.Revision
	if changed(&w) {
		before--
		if explained[w.Revision] {
			c.fail(Durable, "revision %d was given to two writes, one being %+v", w.Revision, w)
		}
		explained[w.Revision] = true
	}
	c.checkFresh("the state under a write", w.Exchange, before)
	if !c.holds(w.Revision) {
		c.fail(Durable, "the history ends at %d, without %+v", c.head, w)
		return
	}
	want, changes := c.apply(w, before)
	if want.Revision != w.Revision || want.Revision > before && !slices.Equal(changes, c.changes[w.Revision]) {
		c.fail(Durable, "revision %d holds %+v, not the acknowledged %+v", w.Revision, c.changes[w.Revision], w)
	} else if want.Succeeded != w.Succeeded || !slices.EqualFunc(want.Results, w.Results, slices.Equal) {
		c.fail(Snapshot, "a write was answered %+v, not %+v", w, want)
	}
}

var advance = Write{Then: []Op{{Verb: Put, Span: Advance.Span(), Value: Blank}}}

// isAdvance tells whether the revision is a cache's put of Advance, and nothing else.
func (h *history) isAdvance(revision int64) bool {
	_, changes := h.apply(advance, revision-1)
	return slices.Equal(changes, h.changes[revision])
}

// attached gives the deletions that would end a lease just after a revision.
func (h *history) attached(lease, revision int64) (deletions []Item) {
	for _, item := range h.snapshot(Filter{Span: Leased}, revision) {
		if item.Lease == lease {
			deletions = append(deletions, Item{Key: item.Key, Mod: revision + 1})
		}
	}
	return deletions
}

// checkLeaseEnd tells whether the revision deletes a leased key, which only the end of its lease may do.
func (c *checker) checkLeaseEnd(revision int64, leases map[int64]Lease) bool {
	first := c.changes[revision][0]
	lease, known := leases[c.at(first.Key, revision-1).Lease]
	if first.Value != 0 || !known {
		return false
	}
	if want := c.attached(lease.ID, revision-1); !slices.Equal(want, c.changes[revision]) {
		c.fail(Leases, "the end of %+v deleted %+v, not %+v", lease, c.changes[revision], want)
	}
	if seen := c.seen[revision]; seen < lease.Renewed+lease.TTL && (lease.Revoked == 0 || seen < lease.Revoked) {
		c.fail(Leases, "%+v had expired by %v, at revision %d", lease, seen, revision)
	}
	return true
}
