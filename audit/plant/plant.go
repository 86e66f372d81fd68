// Package plant shows that the checker can fail, by putting one fault at a time into a sound record.
package plant

import (
	"slices"
	"time"

	"tidemark/audit/check"
	. "tidemark/audit/record"
)

// Fault is a change to a record, and the promise that the checker must then find broken.
type Fault struct {
	Name   string
	Breaks check.Promise
	// Plant tells whether the record had a place for the fault.
	Plant func(*Record) bool
}

// first changes the first entry that suits.
func first[T any](list []T, suits func(*T) bool, change func(*T)) bool {
	for i := range list {
		if suits(&list[i]) {
			change(&list[i])
			return true
		}
	}
	return false
}

func inList(change func(*Read)) func(*Record) bool {
	return func(r *Record) bool {
		return first(r.Reads, func(read *Read) bool { return read.HTTP && read.Limit == 0 && len(read.Items) > 2 }, change)
	}
}

// inWatch changes a watch at a message that suits, and that has another after it.
func inWatch(http bool, suits func(this, next Message) bool, change func(w *Watch, at int)) func(*Record) bool {
	return func(r *Record) bool {
		for i := range r.Watches {
			w := &r.Watches[i]
			for at := 0; w.HTTP == http && !w.Witness && !w.Stock && at+1 < len(w.Messages); at++ {
				if suits(w.Messages[at], w.Messages[at+1]) {
					change(w, at)
					return true
				}
			}
		}
		return false
	}
}

// afterSeveralEvents changes an HTTP watch at the last of a revision's several events, where a later event follows.
func afterSeveralEvents(change func(w *Watch, at int)) func(*Record) bool {
	return func(r *Record) bool {
		for i := range r.Watches {
			w := &r.Watches[i]
			for at := 1; w.HTTP && at+1 < len(w.Messages); at++ {
				before, this, next := w.Messages[at-1], w.Messages[at], w.Messages[at+1]
				if twoEvents(before, this) && twoEvents(this, next) && before.Events[0].Mod == this.Events[0].Mod && this.Events[0].Mod < next.Events[0].Mod {
					change(w, at)
					return true
				}
			}
		}
		return false
	}
}

func twoEvents(this, next Message) bool { return len(this.Events) > 0 && len(next.Events) > 0 }
func swap(w *Watch, at int)             { w.Messages[at], w.Messages[at+1] = w.Messages[at+1], w.Messages[at] }
func drop(w *Watch, at int)             { w.Messages = slices.Delete(w.Messages, at, at+1) }

func eventThenProgress(this, next Message) bool { return len(this.Events) > 0 && len(next.Events) == 0 }

func hotPut(w *Write) bool {
	return w.Outcome == Acknowledged && len(w.Guards) == 0 && len(w.Then) == 1 && w.Then[0].Verb == Put && Hot.Has(w.Then[0].From) && len(w.Results[0]) == 1
}

func inPut(change func(*Record, *Write)) func(*Record) bool {
	return func(r *Record) bool { return first(r.Writes, hotPut, func(w *Write) { change(r, w) }) }
}

// readJustAfter adds a read that is true to the revision before a write, but was sent once that was acknowledged.
func readJustAfter(r *Record, w *Write) {
	r.Reads = append(r.Reads, Read{
		Exchange: Exchange{Call: w.Return + 1, Return: w.Return + 2}, Filter: Filter{Span: w.Then[0].Span},
		Freshness: Consistent, Revision: w.Revision - 1, Items: w.Results[0], Count: 1,
	})
}

// Faults has at least one fault for each kind of violation that the checker works out.
var Faults = []Fault{
	{"a consistent read misses the write just before it", check.Fresh, inPut(readJustAfter)},
	{"the same, for porcupine", check.Linearizable, inPut(readJustAfter)},
	{"a watch from now starts in the past", check.Fresh, inPut(func(r *Record, w *Write) {
		r.Watches = append(r.Watches, Watch{Exchange: Exchange{Call: w.Return + 1}, After: w.Revision - 1, Fresh: true})
	})},
	{"a list is older than asked", check.Fresh, inList(func(r *Read) { r.Freshness, r.Asked = AtLeast, r.Revision+1 })},
	{"a page comes from a later snapshot", check.Fresh, inList(func(r *Read) { r.Freshness, r.Asked = Exact, r.Revision-1 })},
	{"a list lacks an object", check.Snapshot, inList(func(r *Read) { r.Items = r.Items[1:] })},
	{"a list is out of order", check.Snapshot, inList(func(r *Read) { slices.Reverse(r.Items) })},
	{"a list holds a garbled object", check.Snapshot, inList(func(r *Read) { r.Items[1].Value = Garbled })},
	{"an object has the wrong revision", check.Snapshot, inList(func(r *Read) { r.Items[1].Mod-- })},
	{"a list miscounts", check.Snapshot, inList(func(r *Read) { r.Count = 1 })},
	{"an HTTP watch skips an event", check.Stream, inWatch(true, twoEvents, drop)},
	{"an etcd watch skips an event", check.Stream, inWatch(false, twoEvents, drop)},
	{"a watch repeats an event", check.Stream, inWatch(true, twoEvents, func(w *Watch, at int) { w.Messages = slices.Insert(w.Messages, at, w.Messages[at]) })},
	{"a watch reorders events", check.Stream, inWatch(true, twoEvents, swap)},
	{"a bookmark overtakes an event", check.Stream, inWatch(true, eventThenProgress, swap)},
	{"progress overtakes an event", check.Stream, inWatch(false, eventThenProgress, swap)},
	{"progress goes backwards", check.Stream, inWatch(false, eventThenProgress, func(w *Watch, at int) { w.Messages[at+1].Progress = w.After })},
	{"an event has the wrong previous value", check.Stream, inWatch(false, twoEvents, func(w *Watch, at int) { w.Messages[at].Events[0].Previous.Value++ })},
	{"a watch ends cleanly inside a revision", check.Stream, inWatch(true,
		func(this, next Message) bool {
			return twoEvents(this, next) && this.Events[0].Mod == next.Events[0].Mod
		},
		func(w *Watch, at int) { w.Messages, w.Clean = w.Messages[:at+1], true })},
	{"a watch ends cleanly with no bookmark", check.Bookmarks, inPut(func(r *Record, w *Write) {
		r.Watches = append(r.Watches, Watch{
			Exchange: Exchange{HTTP: true}, Filter: Filter{Span: Pods}, After: w.Revision - 1, Clean: true,
			Messages: []Message{{At: w.Return, Events: []Event{{Type: "MODIFIED", Item: Item{Key: w.Then[0].From, Value: w.Then[0].Value, Mod: w.Revision}}}}},
		})
	})},
	{"the same after several events, on a cache that was further", check.Bookmarks, func(r *Record) bool {
		// The cache is only as far as the first resume point, so a checker that demands more misses this.
		isOnePut := map[int64]bool{}
		for _, w := range r.Writes {
			if w.Outcome == Acknowledged && w.Succeeded && len(w.Then) == 1 && w.Then[0].Verb == Put {
				isOnePut[w.Revision] = true
			}
		}
		return first(r.Writes, func(w *Write) bool {
			return w.Outcome == Acknowledged && w.Succeeded && len(w.Then) > 2 && w.Then[1].Verb == Put && Hot.Has(w.Then[0].From) && isOnePut[w.Revision+1]
		}, func(w *Write) {
			further := Watch{Exchange: Exchange{HTTP: true}, After: w.Revision, Messages: []Message{{Progress: w.Revision}, {At: w.Call, Progress: w.Revision + 1}}}
			r.Watches = append(r.Watches, further, Watch{
				Exchange: Exchange{HTTP: true}, Filter: Filter{Span: Pods}, After: w.Revision - 1, Clean: true,
				Messages: []Message{{At: w.Return, Events: []Event{{Item: Item{Mod: w.Revision}}}}},
			})
		})
	}},
	{"a recent position is called too old", check.Resumes, inPut(func(r *Record, w *Write) {
		r.Resumable, r.Watches = time.Minute, append(r.Watches, Watch{After: w.Revision - 1, TooOld: w.Return})
	})},
	{"the same over HTTP, after a revision with one event", check.Resumes, inPut(func(r *Record, w *Write) {
		refused := Watch{Exchange: Exchange{HTTP: true}, Filter: Filter{Span: Pods}, After: w.Revision, TooOld: w.Return}
		r.Resumable, r.Watches = time.Minute, append(r.Watches, refused)
	})},
	{"a bookmark names a revision of several events", check.Resumes, afterSeveralEvents(func(w *Watch, at int) {
		w.Stock, w.Messages = false, append(w.Messages[:at+1], Message{Progress: w.Messages[at].Events[0].Mod})
	})},
	{"a watch is served from a revision of several events", check.Resumes, afterSeveralEvents(func(w *Watch, at int) {
		w.After, w.Return, w.Stock, w.Messages = w.Messages[at].Events[0].Mod, 0, false, w.Messages[at+1:]
	})},
	{"a stock client resumes past half a revision", check.Stream, func(r *Record) bool {
		r.Watches = slices.DeleteFunc(r.Watches, func(w Watch) bool { return !w.Witness && !w.Stock })
		return afterSeveralEvents(func(w *Watch, at int) { w.Messages[at] = Message{Progress: w.Messages[at].Revision()} })(r)
	}},
	{"an informer keeps an object that is gone", check.Snapshot, func(r *Record) bool {
		return first(r.Reads, func(read *Read) bool { return read.Held && len(read.Items) > 0 && read.Items[0].Key > read.From },
			func(read *Read) {
				read.Items = slices.Insert(read.Items, 0, Item{Key: read.From, Value: 1, Mod: r.Base + 1})
			})
	}},
	{"no cache answers before its copy is done", check.Conclusive, func(r *Record) bool { r.SlowFills, r.Fills = true, nil; return true }},
	{"an acknowledged write is lost", check.Durable, inPut(func(r *Record, w *Write) {
		lost := *w
		lost.Then = []Op{{Verb: Put, Span: w.Then[0].Span, Value: 1 << 40}}
		w.Outcome, r.Writes = Unknown, append(r.Writes, lost)
	})},
	{"a refused write takes effect", check.Durable, inPut(func(_ *Record, w *Write) { w.Outcome = Refused })},
	{"a swap succeeds against a false guard", check.Linearizable, inPut(func(_ *Record, w *Write) { w.Guards = []Guard{{Key: w.Then[0].From, Mod: 1}} })},
	{"leases expire early", check.Leases, func(r *Record) bool {
		for i := range r.Leases {
			r.Leases[i].TTL, r.Leases[i].Revoked = time.Hour, 0
		}
		return len(r.Leases) > 0
	}},
	{"nobody witnesses a revision", check.Conclusive, inPut(func(r *Record, w *Write) {
		for _, watch := range r.Watches {
			for i, message := range watch.Messages {
				watch.Messages[i].Events = slices.DeleteFunc(message.Events, func(e Event) bool { return e.Mod == w.Revision })
			}
		}
	})},
}
