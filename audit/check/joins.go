package check

import (
	"slices"
	"time"

	. "tidemark/audit/record"
)

// countJoins demands that a run with edges made them join slices, and that a source's death fell inside some join.
// A shard's bounds are drawn anew for each read, so no edge can have held it before.
func (c *checker) countJoins() {
	count := func(e Exchange, f Filter, answered time.Duration) {
		if f.Shard == (Shard{}) || !slices.Contains(c.record.Edges, e.Server) {
			return
		}
		c.Joins.All++
		if slices.ContainsFunc(c.record.Strikes, func(s Strike) bool { return s.Edge == e.Server && e.Call < s.At && s.At < answered }) {
			c.Joins.Struck++
		}
	}
	for _, r := range c.record.Reads {
		if r.Freshness != Exact { // A later page names the shard of the first.
			count(r.Exchange, r.Filter, r.Return)
		}
	}
	if len(c.record.Edges) > 0 && c.Joins.All == 0 || len(c.record.Strikes) > 0 && c.Joins.Struck == 0 {
		c.fail(Conclusive, "edges joined too few slices: %+v, with %d deaths of a source", c.Joins, len(c.record.Strikes))
	}
}
