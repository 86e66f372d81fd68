package plant

import (
	"slices"

	"tidemark/audit/check"
	. "tidemark/audit/record"
)

// inSkip changes what a lone store held after its last restart.
func inSkip(change func(r *Record, items []Item) []Item) func(*Record) bool {
	return func(r *Record) bool {
		last := &r.Skips[len(r.Skips)-1]
		last.Items = change(r, last.Items)
		return true
	}
}

func isBulk(item Item) bool { return Bulk.Has(item.Key) }

// LoneFaults are for the record of a lone store that has restarted.
var LoneFaults = []Fault{
	{"a restart loses a key", check.Durable, inSkip(func(_ *Record, items []Item) []Item {
		at := slices.IndexFunc(items, isBulk)
		return slices.Delete(items, at, at+1)
	})},
	{"a restart brings back an earlier disk", check.Durable, inSkip(func(r *Record, _ []Item) []Item { return r.Skips[0].Items })},
	{"the store compacts what its witness has yet to see", check.Stream, func(r *Record) bool {
		r.Skips = slices.Insert(r.Skips, 0, Skip{To: r.Base + 1})
		return true
	}},
	{"a watch is served from a skipped revision", check.Stream, func(r *Record) bool {
		return first(r.Watches, func(w *Watch) bool { return w.After == r.Skips[0].To && len(w.Messages) > 0 }, func(w *Watch) { w.After -= 2 })
	}},
}
