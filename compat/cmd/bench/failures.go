package main

import (
	"context"
	"sync"
	"time"
)

// failureLog holds the moments at which calls failed for their caller, which is after client-go's own retries.
type failureLog struct {
	mutex sync.Mutex
	times []time.Time
}

// note leaves out a call whose client was stopped, which ends ctx.
func (l *failureLog) note(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if ctx.Err() == nil {
		l.times = append(l.times, time.Now())
	}
}

func (l *failureLog) countSince(start time.Time) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, at := range l.times {
		if at.After(start) {
			count++
		}
	}
	return count
}

// Failures counts the kubelets' calls that failed.
type Failures struct{ Renewals, Writes int }

// Failures counts from start on.
func (w *Worker) Failures(start time.Time, counts *Failures) error {
	*counts = Failures{w.failedRenewals.countSince(start), w.failedWrites.countSince(start)}
	return nil
}

func (c *crew) failures(start time.Time) (sum Failures) {
	for _, one := range ask[Failures](c, "Failures", start) {
		sum = Failures{sum.Renewals + one.Renewals, sum.Writes + one.Writes}
	}
	return sum
}
