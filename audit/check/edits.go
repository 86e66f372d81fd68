package check

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/anishathalye/porcupine"

	. "tidemark/audit/record"
)

// edited is the model of a write over HTTP. The server chooses uids and revisions, so those are taken from chosen.
func edited(pod Pod, e Edit, chosen Pod) (after Pod, code int) {
	switch after = pod; {
	case e.Action == Create && pod == Pod{}:
		return Pod{UID: chosen.UID, Revision: chosen.Revision, Generation: 1, Args: "," + e.Text}, http.StatusCreated
	case pod == Pod{}:
		return pod, http.StatusNotFound
	case e.Action == Create, (e.Action == Update || e.Action == Remove || e.Action == Renew) && e.If != pod.Revision:
		return pod, http.StatusConflict
	case e.Action == Renew:
		after.Revision = max(chosen.Revision, pod.Revision+1)
		return after, http.StatusOK
	case e.Action == Remove:
		return Pod{}, http.StatusOK
	case e.Action == Update:
		after.Args, after.Note = ","+e.Text, ""
	case e.Action == Append:
		after.Args += "," + e.Text
	case e.Action == Annotate:
		after.Note = e.Text
	}
	if after != pod {
		after.Generation, after.Revision = pod.Generation+1, max(chosen.Revision, pod.Revision+1)
	}
	return after, http.StatusOK
}

var podModel = porcupine.Model{
	Init: func() any { return Pod{} },
	Step: func(state, input, _ any) (bool, any) {
		e := input.(Edit)
		after, code := edited(state.(Pod), e, e.Answer)
		return code == e.Code && (code >= http.StatusBadRequest || after == e.Answer), after
	},
}

// checkEdits demands that each change in the store is the work of one edit that was not refused, and that the
// edits of each pod have a legal order.
func (c *checker) checkEdits(record *Edited) {
	type version struct {
		name     string
		revision int64
		removed  bool // The revision is then that of the last version.
	}
	unknown, operations := map[string][]Edit{}, map[string][]porcupine.Operation{}
	claims, codes := map[version][]Edit{}, map[int]int{}
	add := func(e Edit) {
		operations[e.Name] = append(operations[e.Name], porcupine.Operation{Input: e, Call: int64(e.Call), Return: int64(e.Return)})
	}
	for _, e := range slices.SortedFunc(slices.Values(record.Edits), func(a, b Edit) int { return cmp.Compare(a.Call, b.Call) }) {
		switch {
		case e.Outcome == Acknowledged:
			add(e)
			c.Acknowledged++
			if codes[e.Code]++; e.Code < http.StatusBadRequest {
				shown := version{e.Name, cmp.Or(e.Answer.Revision, e.If), e.Action == Remove}
				claims[shown] = append(claims[shown], e)
			}
		case e.Outcome == Unknown && e.Action != Look:
			unknown[e.Name] = append(unknown[e.Name], e)
			c.Unknown++
		}
		mayConflict := e.Outcome == Unknown || e.Outcome == Acknowledged && e.Code == http.StatusConflict
		if record.EtcdRestarts && (e.Action == Update || e.Action == Remove) && mayConflict {
			unknown[e.Name] = append(unknown[e.Name], Edit{Exchange: e.Exchange, Action: Renew, Name: e.Name, If: e.If})
		}
	}

	pods := map[string]Pod{}
	for _, revision := range slices.Sorted(maps.Keys(record.Changes)) {
		change := record.Changes[revision]
		before := pods[change.Name]
		explains := func(e Edit) bool {
			after, _ := edited(before, e, change.Pod)
			return after == change.Pod && e.Call <= change.Seen
		}
		made := version{change.Name, cmp.Or(change.Revision, before.Revision), change.Pod == Pod{}}
		if !slices.ContainsFunc(claims[made], explains) {
			if i := slices.IndexFunc(unknown[change.Name], explains); i < 0 {
				c.fail(Durable, "no edit explains revision %d, from %+v to %+v", revision, before, change)
			} else {
				e := unknown[change.Name][i]
				e.Answer, e.Code = edited(before, e, change.Pod)
				e.Return = change.Seen
				add(e)
				unknown[change.Name] = slices.Delete(unknown[change.Name], i, i+1)
				c.Effective++
			}
		}
		delete(claims, made)
		pods[change.Name] = change.Pod
		c.Revisions++
	}
	for _, lost := range claims {
		c.fail(Durable, "the store's history lacks the answer of %+v", lost[0])
	}
	for name, all := range operations {
		c.requireOrder(podModel, all, name)
	}
	if min(codes[http.StatusOK], codes[http.StatusCreated], codes[http.StatusNotFound], codes[http.StatusConflict]) == 0 {
		c.fail(Conclusive, "the record lacks successes, creations, absences or conflicts")
	}
}
