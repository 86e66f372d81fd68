package fleet

import (
	"net"
	"slices"
	"time"
)

// A server that dies or freezes tells nobody, and those that are left may stall behind open watches. So after such a fault
// a reader counts as stale while it has no working watch, or lacks an acknowledged write, for longer than Grace.
// Only trouble that begins within Horizon of the fault is held against it, however long that trouble lasts.
const (
	Grace   = time.Second
	Horizon = 20 * time.Second
)

// Fault is the silent loss of some servers.
type Fault struct {
	At time.Time
	// Spares reports whether the connection that a client made from an address leads to a server that is left.
	Spares func(from net.Addr) bool
}

func (f Fault) covers(moment time.Time) bool {
	return moment.After(f.At) && moment.Before(f.At.Add(Horizon))
}

func (f Fault) takes(w watch) bool {
	return w.opened.Before(f.At) && (w.ended.IsZero() || w.ended.After(f.At)) && !f.Spares(w.from)
}

// ToldAt is when the watch that the reader had at a lost server ended, or zero while it seems open.
// It returns false if the reader had none there.
func (r *Reader) ToldAt(fault Fault) (at time.Time, wasHit bool) {
	r.note(func() {
		if i := slices.IndexFunc(r.watches, fault.takes); i >= 0 {
			at, wasHit = r.watches[i].ended, true
		}
	})
	return at, wasHit
}

// RecoveredAt is when the reader stopped being stale for the last time, or the fault's own moment if it never was.
// It returns false if it is still stale. The ledger must be complete up to now, which must be past the horizon.
func (r *Reader) RecoveredAt(fault Fault, now time.Time) (recovered time.Time, isOver bool) {
	var watches []watch
	var deliveries []delivery
	r.note(func() { watches, deliveries = slices.Clone(r.watches), r.deliveries })
	recovered = fault.At
	staleUntil := func(until time.Time) {
		if until.After(recovered) {
			recovered = until
		}
	}
	for _, w := range watches {
		since, wasTaken := w.ended, fault.takes(w)
		if wasTaken {
			since = fault.At
		} else if !fault.covers(w.ended) {
			continue
		}
		fresh, isFresh := r.FreshAt(since, now)
		if !isFresh {
			return time.Time{}, false
		}
		if wasTaken || fresh.Sub(since) > Grace {
			staleUntil(fresh)
		}
	}
	byKey := map[string][]delivery{}
	for _, d := range deliveries {
		byKey[d.key] = append(byKey[d.key], d)
	}
	for _, key := range r.keys {
		written := r.ledger.since(key, 0)
		for i, v := range written {
			if acknowledged := time.Unix(0, v.acknowledged); fault.covers(acknowledged) {
				arrived, hasArrived := arrival(byKey[key], written[i:], acknowledged)
				if !hasArrived {
					return time.Time{}, false
				}
				if arrived.Sub(acknowledged) > Grace {
					staleUntil(arrived)
				}
			}
		}
	}
	return recovered, true
}

// arrival is the first moment from start on at which one key's deliveries had brought the first of its versions, or a later state.
func arrival(deliveries []delivery, versions []version, start time.Time) (time.Time, bool) {
	suffices := func(held int64) bool {
		return held >= versions[0].revision || slices.ContainsFunc(versions, func(v version) bool { return v.is(held) })
	}
	at, held := start, int64(0)
	for _, d := range deliveries {
		if d.at.After(at) {
			if suffices(held) {
				break
			}
			at = d.at
		}
		held = d.revision
	}
	return at, suffices(held)
}
