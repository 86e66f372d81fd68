package fleet

import (
	"net"
	"time"
)

// Path is how a reader came to be fresh after a restart.
type Path struct {
	// Connected is when its first request left, Opened when the server accepted the watch on which it became fresh.
	Connected, Opened, Fresh time.Time
	// Dialling is how long its requests waited for a connection, and Held how long for their answers to begin.
	// The rest of the time until Opened went on pauses, lists, and watches that ended too soon.
	Dialling, Held time.Duration
	// From is the client's end of that watch's connection.
	From net.Addr
}

// PathSince returns false if the reader is not [Reader.FreshAt] any moment by now.
func (r *Reader) PathSince(start, now time.Time) (Path, bool) {
	w, fresh, isFresh := r.freshWatch(start, now)
	if !isFresh {
		return Path{}, false
	}
	path := Path{Connected: w.opened, Opened: w.opened, Fresh: fresh, From: w.from}
	sinceStart := func(from, until time.Time) time.Duration { return max(0, min(until.Sub(from), until.Sub(start))) }
	r.note(func() {
		for _, a := range r.attempts {
			switch {
			case a.began.After(w.opened):
			case a.asked.IsZero():
				path.Dialling += sinceStart(a.began, a.ended)
			default:
				path.Dialling += sinceStart(a.began, a.asked)
				path.Held += sinceStart(a.asked, a.ended)
				if a.asked.After(start) && a.asked.Before(path.Connected) {
					path.Connected = a.asked
				}
			}
		}
	})
	return path, true
}
