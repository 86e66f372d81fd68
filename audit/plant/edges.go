package plant

import (
	"slices"

	"tidemark/audit/check"
	. "tidemark/audit/record"
)

// onEdge plants a fault in the answers that edges gave for shards, and in no others.
func onEdge(plant func(*Record) bool) func(*Record) bool {
	return func(r *Record) bool {
		isOther := func(e Exchange, f Filter) bool { return !slices.Contains(r.Edges, e.Server) || f.Shard == Shard{} }
		r.Reads = slices.DeleteFunc(r.Reads, func(read Read) bool { return !read.Held && isOther(read.Exchange, read.Filter) })
		r.Watches = slices.DeleteFunc(r.Watches, func(w Watch) bool { return !w.Witness && !w.Stock && isOther(w.Exchange, w.Filter) })
		return plant(r)
	}
}

func eventOfType(kind string) func(this, next Message) bool {
	return func(this, next Message) bool { return twoEvents(this, next) && this.Events[0].Type == kind }
}

// EdgeFaults are those that slices can bring.
var EdgeFaults = []Fault{
	{"an object is lost as it enters a slice", check.Stream, onEdge(inWatch(true, eventOfType("ADDED"), drop))},
	{"an object stays in a slice that it has left", check.Stream, onEdge(inWatch(true, eventOfType("DELETED"), drop))},
	{"progress runs ahead of a slice", check.Stream, onEdge(inWatch(true, eventThenProgress, swap))},
	{"a join is cut at a later revision than it says", check.Snapshot, onEdge(func(r *Record) bool {
		return first(r.Reads, func(read *Read) bool { return !read.Held && len(read.Items) > 0 }, func(read *Read) { read.Revision = read.Items[0].Mod - 1 })
	})},
	{"a join whose source died lacks its last piece", check.Snapshot, onEdge(func(r *Record) bool {
		return first(r.Reads, func(read *Read) bool { return !read.Held && len(read.Items) > 1 }, func(read *Read) { read.Items = read.Items[:1] })
	})},
	{"no source dies during a join", check.Conclusive, func(r *Record) bool { r.Strikes = []Strike{{Edge: r.Edges[0]}}; return true }},
}
