package check

import (
	"slices"
	"time"

	. "tidemark/audit/record"
)

// advanceLimit is how long a cache waits for a later revision before it makes do with one of several events.
const advanceLimit = time.Second

// fillMargin covers the time between two of the questions from which a Fill is known.
const fillMargin = 250 * time.Millisecond

// visit is one cache at one revision.
type visit struct {
	server   string
	revision int64
}

// mayBePassedOn tells whether an edge may have had the answer from any of the full caches, so that
// it says nothing of how far the edge was, nor the other way round. Only the bulk is that large.
func (c *checker) mayBePassedOn(e Exchange, f Filter) bool {
	return slices.Contains(c.record.Edges, e.Server) && f.Len() > 1 && f.From < Bulk.To && Bulk.From < f.To
}

// wentPast tells whether whoever served a filter is known to have gone past a revision in time, and so had a resume point.
// If the next revisions have several events for the filter too, it must have gone past those as well.
func (c *checker) wentPast(e Exchange, f Filter, revision int64) bool {
	for ; c.passed[visit{e.Server, revision}] && !c.mayBePassedOn(e, f); revision++ {
		if !c.splits(&Watch{Exchange: e, Filter: f}, revision+1) {
			return true
		}
	}
	return false
}

// passedInTime finds the revisions that a cache is known to have gone past within advanceLimit, counted from the
// sending of their write. It had no need to end a watch or answer a list at one of those. Only a watch is proof,
// since a cache that has lost its window and filled again has later revisions, but no way to them.
func (c *checker) passedInTime(writes []Write) map[visit]bool {
	sent := map[int64]time.Duration{}
	for _, w := range writes {
		if changed(&w) {
			sent[w.Revision] = w.Call
		}
	}
	passed := map[visit]bool{}
	for _, w := range c.record.Watches {
		for i := 1; w.HTTP && !w.Stock && !c.mayBePassedOn(w.Exchange, w.Filter) && i < len(w.Messages); i++ {
			from, to := max(w.Messages[i-1].Revision(), c.base), min(w.Messages[i].Revision(), c.head)
			for revision := from; revision < to; revision = c.next(revision) {
				if call, known := sent[revision]; known && w.Messages[i].At < call+advanceLimit && !c.mayHaveJoinedAfter(&w, call) {
					passed[visit{w.Server, revision}] = true
				}
			}
		}
	}
	return passed
}

// mayHaveJoinedAfter tells whether a starting cache may have had a watch's slice cut after some moment. A slice's past
// comes straight from the store, and can be ahead of the feed that the cache's other readers wait for.
func (c *checker) mayHaveJoinedAfter(w *Watch, moment time.Duration) bool {
	first := w.Messages[0].At
	return first > moment && slices.ContainsFunc(c.record.Fills, func(f Fill) bool {
		return f.Server == w.Server && f.From-fillMargin < first && w.Call < max(f.From, f.To)+fillMargin
	})
}

// splits tells whether an HTTP watch could have only part of a revision, and so must not start from it.
func (c *checker) splits(w *Watch, revision int64) bool {
	return w.HTTP && len(c.eventsAt(w, revision)) > 1
}

// checkListRevision demands that a watch can start from a list, if the cache had a later revision in time.
func (c *checker) checkListRevision(r *Read) {
	if r.Freshness != Exact && c.wentPast(r.Exchange, r.Filter, r.Revision) && c.splits(&Watch{Exchange: r.Exchange, Filter: r.Filter}, r.Revision) {
		c.fail(Resumes, "%s list %+v of %+v is at revision %d, which has several events for it", r.Freshness, r.Exchange, r.Filter, r.Revision)
	}
}

// checkResumePoints demands a bookmark before a clean end, that no watch is given or served from a revision
// of several events, and that any other recent position is never too old.
func (c *checker) checkResumePoints(w *Watch) {
	reached := w.After
	for _, message := range w.Messages {
		// A cache that sends a client on repeats the client's own revision. A stock watch spans many connections.
		repeats := message.Progress == reached && (w.Stock || reached == w.After)
		if reached = message.Revision(); len(message.Events) == 0 && !repeats && c.splits(w, reached) {
			c.fail(Resumes, "watch %+v of %+v got a bookmark at revision %d, which has several events for it", w.Exchange, w.Filter, reached)
		}
	}
	if count := len(w.Messages); w.Clean && count > 0 && len(w.Messages[count-1].Events) > 0 {
		// A slow reader can still stand at a revision when its cache loses the window that held the next.
		couldGoOn := c.record.Resumable > 0 || w.Messages[count-1].At < c.seen[reached]+advanceLimit
		if !c.splits(w, reached) || couldGoOn && c.wentPast(w.Exchange, w.Filter, reached) {
			c.fail(Bookmarks, "watch %+v ended cleanly with no bookmark after revision %d", w.Exchange, reached)
		}
	}
	if resumed := w.Return == 0 && !w.Stock; resumed && c.splits(w, w.After) {
		if reached != w.After {
			c.fail(Resumes, "watch %+v of %+v was served from revision %d, which has several events for it", w.Exchange, w.Filter, w.After)
		}
		if reached == w.After {
			return
		}
	}
	if seen, known := c.seen[reached+1]; w.TooOld > 0 && c.record.Resumable > 0 && (!known || w.TooOld-seen < c.record.Resumable) {
		c.fail(Resumes, "watch %+v of %+v was too old at %v, for revision %d of %v", w.Exchange, w.Filter, w.TooOld, reached+1, seen)
	}
}
