package plant

import (
	"net/http"

	"tidemark/audit/check"
	. "tidemark/audit/record"
)

func inEdit(action Action, code int, change func(*Edited, *Edit)) func(*Record) bool {
	return func(r *Record) bool {
		return first(r.Edited.Edits, func(e *Edit) bool { return e.Action == action && e.Code == code }, func(e *Edit) { change(r.Edited, e) })
	}
}

// EditFaults are those that writes over HTTP can bring.
var EditFaults = []Fault{
	{"a patch that was told to retry takes effect", check.Durable, inEdit(Append, http.StatusOK, func(_ *Edited, e *Edit) { e.Outcome = Refused })},
	{"an acknowledged update is lost", check.Durable, inEdit(Update, http.StatusOK, func(r *Edited, e *Edit) { delete(r.Changes, e.Answer.Revision) })},
	{"a patch of unknown outcome is repeated", check.Durable, inEdit(Append, http.StatusOK, func(r *Edited, e *Edit) {
		twice := r.Changes[e.Answer.Revision]
		twice.Args += "," + e.Text
		e.Outcome, r.Changes[e.Answer.Revision] = Unknown, twice
	})},
	{"a refused update writes the version again, unchanged", check.Durable, inEdit(Update, http.StatusOK, func(r *Edited, e *Edit) {
		same := r.Changes[e.If]
		same.Revision, same.Seen = e.Answer.Revision, r.Changes[e.Answer.Revision].Seen
		e.Code, r.Changes[e.Answer.Revision], r.EtcdRestarts = http.StatusConflict, same, false
	})},
	{"an update of a stale version succeeds", check.Linearizable, inEdit(Update, http.StatusOK, func(_ *Edited, e *Edit) { e.If = 1 })},
	{"a patch is taken for no change by a stale version", check.Linearizable, inEdit(Update, http.StatusOK, func(r *Edited, e *Edit) {
		stale := r.Changes[e.If].Pod
		r.Edits = append(r.Edits, Edit{Exchange: Exchange{Call: e.Return + 1, Return: e.Return + 2}, Action: Annotate, Name: e.Name, Text: stale.Note, Outcome: Acknowledged, Code: http.StatusOK, Answer: stale})
	})},
}
