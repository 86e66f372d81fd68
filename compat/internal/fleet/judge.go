package fleet

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

// A server may accept a watch and then end it with an error, so one counts only once it has lasted this long.
const provenAfter = time.Second

// FreshAt is when the reader first had a watch that was opened after start, and every change that had been
// acknowledged before it asked for that watch. It returns false if that had not happened by now,
// up to which moment the ledger must be complete.
func (r *Reader) FreshAt(start, now time.Time) (time.Time, bool) {
	_, at, isFresh := r.freshWatch(start, now)
	return at, isFresh
}

// freshWatch is FreshAt, and also returns the watch.
func (r *Reader) freshWatch(start, now time.Time) (watch, time.Time, bool) {
	var watches []watch
	var deliveries []delivery
	r.note(func() { watches, deliveries = slices.Clone(r.watches), r.deliveries })
	for _, w := range watches {
		if w.ended.IsZero() || w.ended.After(now) {
			w.ended = now
		}
		if w.opened.Before(start) || w.ended.Sub(w.opened) < provenAfter {
			continue
		}
		if at, reached := r.reached(w, deliveries); reached && at.Before(w.ended) {
			return w, at, true
		}
	}
	return watch{}, time.Time{}, false
}

// BackAt is the first moment from start on at which the reader had a request under way. Until then it was
// backing off from the outage, which no server can shorten. Any later pause is the server's doing.
func (r *Reader) BackAt(start time.Time) time.Time {
	back := start
	r.note(func() {
		first := slices.IndexFunc(r.attempts, func(a attempt) bool { return a.ended.After(start) })
		if first >= 0 && r.attempts[first].began.After(start) {
			back = r.attempts[first].began
		}
	})
	return back
}

// reached replays the deliveries to find the first moment, from the watch's opening on,
// at which no key was in a state older than the newest revision when the watch was asked for.
func (r *Reader) reached(w watch, deliveries []delivery) (time.Time, bool) {
	behind, floor := map[string]bool{}, r.ledger.newestAt(w.asked)
	hold := func(key string, revision int64) {
		states := r.ledger.since(key, floor)
		if revision > floor || slices.ContainsFunc(states, func(v version) bool { return v.is(revision) }) {
			delete(behind, key)
		} else {
			behind[key] = true
		}
	}
	for _, key := range r.keys {
		hold(key, 0)
	}
	now := w.opened
	for _, d := range deliveries {
		if d.at.After(now) {
			if len(behind) == 0 {
				break
			}
			now = d.at
		}
		hold(d.key, d.revision)
	}
	return now, len(behind) == 0
}

// is compares with a delivery's revision, where 0 stands for absence.
func (v version) is(revision int64) bool {
	return v.deleted && revision == 0 || !v.deleted && v.revision == revision
}

func (v version) describes(object Object) bool {
	held := digest(object)
	return held == v.digest || v.formerDigest != 0 && held == v.formerDigest
}

// LongestInterruption is the longest that the reader took to be fresh again after losing a watch since start.
// It returns false if it is not fresh by now.
func (r *Reader) LongestInterruption(start, now time.Time) (longest time.Duration, isOver bool) {
	var watches []watch
	r.note(func() { watches = slices.Clone(r.watches) })
	for _, w := range watches {
		if w.ended.After(start) {
			at, fresh := r.FreshAt(w.ended, now)
			if !fresh {
				return 0, false
			}
			longest = max(longest, at.Sub(w.ended))
		}
	}
	return longest, true
}

// LoadedSince reports whether the reader has listed, rather than only resumed, since start.
func (r *Reader) LoadedSince(start time.Time) (loaded bool) {
	r.note(func() { loaded = slices.ContainsFunc(r.loads, start.Before) })
	return loaded
}

// ErrBehind marks a reader that has been given nothing wrong, and only lacks the latest writes.
var ErrBehind = errors.New("it is behind")

// Check holds the reader against the ledger, once the writes have stopped. Its objects must be exactly the last
// ones written, and its handler must have seen only versions that were written, in order. If it listed only
// once, the handler must also have seen every version since, once each.
func (r *Reader) Check() (behind error) {
	var deliveries []delivery
	var relisted bool
	r.note(func() { deliveries, relisted = r.deliveries, len(r.loads) > 1 })
	seen, newest := map[string][]int64{}, int64(0)
	for _, d := range deliveries {
		seen[d.key], newest = append(seen[d.key], d.revision), max(newest, d.revision)
	}
	var oldestLacking int64
	for _, key := range r.keys {
		written := r.ledger.since(key, 0)
		unseen, isInOrder := follows(seen[key], written, relisted)
		if !isInOrder {
			return fmt.Errorf("%s: the handler saw revisions %v (0 is a deletion), but the writes were %+v", key, seen[key], written)
		}
		delete(seen, key)
		held, exists, _ := r.informer.GetStore().GetByKey(key)
		isHeld := func(v version) bool { return exists != v.deleted && (!exists || v.describes(held.(Object))) }
		if last := written[len(written)-1]; unseen > 0 || !isHeld(last) {
			if !slices.ContainsFunc(written, isHeld) {
				return fmt.Errorf("%s: the last write was %+v, but the informer holds %.3000s", key, last, fmt.Sprint(held))
			}
			if behind == nil || last.revision < oldestLacking {
				oldestLacking = last.revision
				behind = fmt.Errorf("%w: it lacks revision %d of %s, and its newest is %d", ErrBehind, last.revision, key, newest)
			}
		}
	}
	for key := range seen {
		return fmt.Errorf("%s was delivered to a reader that did not select it", key)
	}
	return behind
}

// follows reports whether seen is a run of written, and how many versions come after it. A relist may skip versions and repeat one.
func follows(seen []int64, written []version, relisted bool) (unseen int, isInOrder bool) {
	if !relisted {
		for end := len(written); end >= len(seen); end-- {
			if slices.EqualFunc(written[end-len(seen):end], seen, version.is) {
				return len(written) - end, true
			}
		}
		return 0, false
	}
	for _, revision := range seen {
		next := slices.IndexFunc(written, func(v version) bool { return v.is(revision) })
		if next < 0 {
			return 0, false
		}
		written = written[next:]
	}
	return 0, true
}

// LongestDelay is the longest that a version which was written since start took to reach the handler.
// from is the client's end of the last watch that it had opened by the time of that write.
func (r *Reader) LongestDelay(start time.Time) (longest time.Duration, from net.Addr) {
	var watches []watch
	var deliveries []delivery
	r.note(func() { watches, deliveries = slices.Clone(r.watches), r.deliveries })
	last, writtenAt := map[string]int64{}, time.Now()
	for _, d := range deliveries {
		// A relist delivers unchanged objects again.
		if d.at.After(start) && d.revision > last[d.key] {
			acknowledged := time.Unix(0, r.ledger.since(d.key, d.revision)[0].acknowledged)
			if delay := d.at.Sub(acknowledged); acknowledged.After(start) && delay > longest {
				longest, writtenAt = delay, acknowledged
			}
		}
		last[d.key] = d.revision
	}
	for _, w := range watches {
		if w.opened.Before(writtenAt) {
			from = w.from
		}
	}
	return longest, from
}

// Story tells when the reader watched and listed, in seconds since start. server names the other end of a connection.
func (r *Reader) Story(start time.Time, server func(from net.Addr) string) (story string) {
	r.note(func() {
		for _, w := range r.watches {
			story += fmt.Sprintf("watched at %s from %.1f", server(w.from), w.opened.Sub(start).Seconds())
			if !w.ended.IsZero() {
				story += fmt.Sprintf(" to %.1f", w.ended.Sub(start).Seconds())
			}
			story += ", "
		}
		story += "listed at"
		for _, load := range r.loads {
			story += fmt.Sprintf(" %.1f", load.Sub(start).Seconds())
		}
	})
	return story
}
