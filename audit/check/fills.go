package check

import (
	"slices"
	"time"

	. "tidemark/audit/record"
)

// countEarlyAnswers demands that a run which is meant to test starting caches did get answers from them.
func (c *checker) countEarlyAnswers() {
	early := func(e Exchange, answered time.Duration) bool {
		return slices.ContainsFunc(c.record.Fills, func(f Fill) bool { return f.Server == e.Server && f.From <= answered && answered <= f.To })
	}
	for _, r := range c.record.Reads {
		switch {
		case !early(r.Exchange, r.Return):
		case r.Len() == 1:
			c.Early.Gets++
		case r.Node != "":
			c.Early.NodeLists++
		}
	}
	for _, w := range c.record.Watches {
		if w.Return == 0 && len(w.Messages) > 0 && early(w.Exchange, w.Messages[0].At) {
			c.Early.Resumes++
		}
	}
	if c.record.SlowFills && min(c.Early.Gets, c.Early.NodeLists, c.Early.Resumes) == 0 {
		c.fail(Conclusive, "caches gave too few kinds of answer before their copy was done: %+v", c.Early)
	}
}
