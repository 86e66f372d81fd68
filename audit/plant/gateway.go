package plant

import (
	"slices"

	"tidemark/audit/check"
	. "tidemark/audit/record"
)

func create(w *Write) bool { return w.HTTP && w.Outcome == Acknowledged }

// GatewayFaults are those that a cache in front of kube-apiserver can add.
var GatewayFaults = []Fault{
	{"a pod is served without its defaults", check.Shown, func(r *Record) bool {
		for serving, at := range r.Gateway.Served {
			r.Gateway.Served[Serving{Value: serving.Value, Digest: serving.Digest + 1}] = at
			return true
		}
		return false
	}},
	{"a revoked right still works", check.Rights, func(r *Record) bool {
		return first(r.Gateway.Bans, func(ban *Ban) bool { return ban.From > 0 }, func(ban *Ban) {
			r.Gateway.Attempts = append(r.Gateway.Attempts, Attempt{Exchange: Exchange{Call: ban.From + 1, Return: ban.From + 2}, User: ban.User, Allowed: true})
		})
	}},
	{"a create is sent twice, and answered as the second", check.Durable, func(r *Record) bool {
		return first(r.Writes, create, func(w *Write) { w.Outcome = Refused })
	}},
	{"a get that is passed on has a pod that nobody wrote", check.Linearizable, func(r *Record) bool {
		return first(r.Writes, create, func(w *Write) {
			r.Reads = append(r.Reads, Read{Exchange: w.Exchange, Filter: Filter{Span: w.Then[0].Span}, Freshness: Consistent, Undated: true, Items: []Item{{Key: w.Then[0].From, Value: 1 << 40}}})
		})
	}},
	{"a reflector misses a version that was never shown", check.Stream, func(r *Record) bool {
		suits := func(w *Watch) bool { return w.Stock && len(w.Messages) > 1 && twoEvents(w.Messages[0], w.Messages[1]) }
		return first(r.Watches, suits, func(w *Watch) { w.Messages = slices.Delete(w.Messages, 0, 1) })
	}},
	{"everything is passed on", check.Conclusive, func(r *Record) bool { r.Gateway.FromMemory.Watches = 0; return true }},
}
