package main

import (
	"math"
	"time"

	"tidemark/compat/internal/fleet"
)

// Question asks how long each member has taken since Start.
type Question struct {
	// The ledgers are complete up to Now.
	Start, Now time.Time
	// OfInterruptions asks for the longest interruption instead of the time to fresh.
	OfInterruptions bool
	// Survivors, if set, names the servers that are left after a fault at Start.
	Survivors []string
}

// measured is a member, or a part of one, whose time to fresh is reported.
type measured struct {
	class  string
	member int
}

// Seconds answers a question for each member, by class. It is infinite for one that is not fresh yet.
func (w *Worker) Seconds(question Question, byClass *map[string][]float64) error {
	if !question.Start.Equal(w.asked) {
		w.asked, w.seconds = question.Start, map[measured]float64{}
	}
	w.haproxy.noteSessions(sessionsInterval)
	*byClass = map[string][]float64{}
	for i, member := range w.share.Members {
		times := timesAfterRestart
		if question.Survivors != nil {
			times = w.timesAfterFault
		}
		if len(w.readers[i]) == 0 {
			continue
		}
		for _, one := range times(member.Class, w.readers[i], question) {
			if len(one.readers) == 0 {
				continue
			}
			seconds, isKnown := w.seconds[measured{one.name, i}]
			if !isKnown {
				if seconds = one.slowest(); !math.IsInf(seconds, 1) {
					w.seconds[measured{one.name, i}] = seconds
				}
			}
			(*byClass)[one.name] = append((*byClass)[one.name], seconds)
		}
	}
	return nil
}

// timed is one of a member's figures: the longest that any of these readers took, by some measure.
type timed struct {
	name    string
	readers []*fleet.Reader
	measure func(*fleet.Reader) (took time.Duration, isOver bool)
}

func (t timed) slowest() (seconds float64) {
	for _, reader := range t.readers {
		took, isOver := t.measure(reader)
		if !isOver {
			return math.Inf(1)
		}
		seconds = max(seconds, took.Seconds())
	}
	return seconds
}

func timesAfterRestart(class string, readers []*fleet.Reader, question Question) []timed {
	measure := question.untilFresh
	if question.OfInterruptions {
		measure = question.longestInterruption
	}
	all := []timed{{class, readers, measure}}
	if class == nodeClass {
		all = append(all, timed{podsOfNodes, readers[:1], measure})
	}
	if !question.OfInterruptions {
		all = append(all, timed{class + " (less backoff)", readers, question.beyondBackoff})
	}
	return all
}

func (q Question) untilFresh(reader *fleet.Reader) (time.Duration, bool) {
	at, isFresh := reader.FreshAt(q.Start, q.Now)
	return at.Sub(q.Start), isFresh
}

// beyondBackoff counts from the end of the pause that the informer was in at Start.
func (q Question) beyondBackoff(reader *fleet.Reader) (time.Duration, bool) {
	at, isFresh := reader.FreshAt(q.Start, q.Now)
	return at.Sub(reader.BackAt(q.Start)), isFresh
}

func (q Question) longestInterruption(reader *fleet.Reader) (time.Duration, bool) {
	return reader.LongestInterruption(q.Start, q.Now)
}
