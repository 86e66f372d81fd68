// Package check judges a record. It rebuilds the store's history from the witnesses, proves that the
// writes explain that history and nothing else, and then holds every answer against it.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	. "tidemark/audit/record"
)

// Promise names a kind of violation.
type Promise string

// What a record is checked for. PROMISES.md says which statements each stands for.
const (
	Fresh        Promise = "fresh"
	Snapshot     Promise = "snapshot"
	Stream       Promise = "stream"
	Bookmarks    Promise = "bookmarks"
	Resumes      Promise = "resumes"
	Durable      Promise = "durable"
	Leases       Promise = "leases"
	Linearizable Promise = "linearizable"
	Shown        Promise = "shown"
	Rights       Promise = "rights"
	Conduct      Promise = "conduct"
	// Conclusive fails when the record is too thin or broken to judge, which is never a pass.
	Conclusive Promise = "conclusive"
)

// Verdict is the result of a check.
type Verdict struct {
	Violations                                                map[Promise][]string
	Revisions, Acknowledged, Unknown, Reads, Events, Progress int
	// Effective counts the writes over HTTP whose outcome was unknown, and that took effect.
	Effective int
	// Unwitnessed counts the revisions that a lone store's restart compacted before the witness saw them.
	Unwitnessed int
	// Stock counts what client-go was checked on, and Early what caches answered before their copy was done.
	Stock struct{ Events, Contents int }
	Early struct{ Gets, NodeLists, Resumes int }
	// Joins counts new slices that an edge served, and those among them whose source died meanwhile.
	Joins struct{ All, Struck int }
	// Gateway counts answers from memory, versions compared with kube-apiserver's, and reads during a ban.
	Gateway struct{ FromMemory, Versions, Banned int }
	// Fleet counts the load at size: its watchers, the objects in its reads, and its median writes a second.
	Fleet struct{ Watchers, Objects, Resumes, TooOld, MedianWrites int }
}

type checker struct {
	record *Record
	Verdict
	history
	frontier frontier
	passed   map[visit]bool
}

// Check judges a record, which it does not change.
func Check(r *Record) Verdict {
	c := &checker{record: r, Verdict: Verdict{Violations: map[Promise][]string{}, Reads: len(r.Reads)}}
	for _, breach := range r.Breaches {
		c.fail(Conduct, "%s", breach)
	}
	if r.Edited != nil {
		c.checkEdits(r.Edited)
		return c.Verdict
	}
	c.frontier = frontierOf(r)
	c.rebuildHistory()
	effective := c.checkWrites()
	c.passed = c.passedInTime(effective)
	for i := range r.Reads {
		c.checkRead(&r.Reads[i])
	}
	for i := range r.Watches {
		// In front of kube-apiserver a witness leaves out the keys of others, and may be watching etcd itself.
		if r.Gateway == nil || !r.Watches[i].Witness {
			c.checkWatch(&r.Watches[i])
		}
	}
	c.checkLinearizable(effective)
	if min(c.Acknowledged, c.Reads, c.Events, c.Progress) == 0 {
		c.fail(Conclusive, "the record lacks writes, reads, events or progress")
	}
	c.countEarlyAnswers()
	c.countJoins()
	if r.Gateway != nil {
		c.checkGateway(r.Gateway)
	}
	if min(c.Stock.Events, c.Stock.Contents) == 0 {
		c.fail(Conclusive, "the record lacks stock clients")
	}
	return c.Verdict
}

func (c *checker) fail(promise Promise, format string, arguments ...any) {
	c.Violations[promise] = append(c.Violations[promise], fmt.Sprintf(format, arguments...))
}

// Passed tells whether no promise was broken.
func (v Verdict) Passed() bool { return len(v.Violations) == 0 }

func (v Verdict) String() string {
	var text strings.Builder
	for _, promise := range slices.Sorted(maps.Keys(v.Violations)) {
		found := v.Violations[promise]
		fmt.Fprintf(&text, "broken %d times: %s\n", len(found), promise)
		for _, violation := range found[:min(4, len(found))] {
			fmt.Fprintf(&text, "  %.600s\n", violation)
		}
	}
	fmt.Fprintf(&text, "%s: %d revisions, ", map[bool]string{true: "PASS", false: "FAIL"}[v.Passed()], v.Revisions)
	if v.Reads == 0 {
		return text.String() + fmt.Sprintf("%d requests answered and %d unknown, of which %d took effect", v.Acknowledged, v.Unknown, v.Effective)
	}
	fmt.Fprintf(&text, "%d writes acknowledged and %d unknown, %d reads, %d events, %d progress marks", v.Acknowledged, v.Unknown, v.Reads, v.Events, v.Progress)
	if f := v.Fleet; f.Watchers > 0 {
		return text.String() + fmt.Sprintf("; fleet: %d watchers, %d objects read, %d resumes, %d too old, a median of %d writes a second", f.Watchers, f.Objects, f.Resumes, f.TooOld, f.MedianWrites)
	}
	fmt.Fprintf(&text, "; client-go: %d events, %d contents", v.Stock.Events, v.Stock.Contents)
	if early := v.Early; early.Gets+early.NodeLists+early.Resumes > 0 {
		fmt.Fprintf(&text, "; before a copy was done: %d gets, %d nodes' lists, %d resumes", early.Gets, early.NodeLists, early.Resumes)
	}
	if v.Unwitnessed > 0 {
		fmt.Fprintf(&text, "; %d revisions found again after a restart", v.Unwitnessed)
	}
	if v.Joins.All > 0 {
		fmt.Fprintf(&text, "; edges: %d joins, %d across a source's death", v.Joins.All, v.Joins.Struck)
	}
	if g := v.Gateway; g.Versions > 0 {
		fmt.Fprintf(&text, "; gateway: %d answers from memory, %d versions compared, %d reads during a ban", g.FromMemory, g.Versions, g.Banned)
	}
	return text.String()
}
