package main

import (
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// maxStories is how many informers a log describes, of those that fared alike.
const maxStories = 20

// Verdicts is what the check found among one worker's informers.
type Verdicts struct {
	// Wrong describes each that was given something wrong, and Behind each that never came to have the last writes.
	Wrong, Behind []string
	// Delays holds, by server, the longest that each informer waited for a write once its member was fresh, in seconds.
	Delays map[string][]float64
}

// Check holds every informer against the ledger, and waits for those that are only behind.
func (w *Worker) Check(_ None, verdicts *Verdicts) error {
	type place struct{ member, position int }
	var all []place
	for member, readers := range w.readers {
		for position := range readers {
			all = append(all, place{member, position})
		}
	}
	w.haproxy.noteSessions(0)
	deadline := time.Now().Add(harness.Patience)
	for open := slices.Clone(all); len(open) > 0; time.Sleep(200 * time.Millisecond) {
		open = slices.DeleteFunc(open, func(at place) bool {
			err := w.readers[at.member][at.position].Check()
			switch {
			case err == nil:
			case !errors.Is(err, fleet.ErrBehind):
				verdicts.Wrong = append(verdicts.Wrong, fmt.Sprint(w.story(at.member, at.position), ": ", err))
			case time.Now().After(deadline):
				verdicts.Behind = append(verdicts.Behind, fmt.Sprint(w.story(at.member, at.position), ": ", err))
			default:
				return false
			}
			return true
		})
	}
	verdicts.Delays = map[string][]float64{}
	for _, at := range all {
		seconds := w.seconds[measured{w.share.Members[at.member].Class, at.member}]
		delay, from := w.readers[at.member][at.position].LongestDelay(w.asked.Add(time.Duration(seconds * float64(time.Second))))
		server := w.haproxy.serverOf(from)
		verdicts.Delays[server] = append(verdicts.Delays[server], delay.Seconds())
	}
	return nil
}

// Stragglers tells the stories of a few informers that are not fresh.
func (w *Worker) Stragglers(question Question, stories *[]string) error {
	for member, readers := range w.readers {
		for position, reader := range readers {
			if _, isFresh := question.untilFresh(reader); !isFresh && len(*stories) < 2 {
				*stories = append(*stories, fmt.Sprintf("%s (%s)", w.story(member, position), w.resources[member][position]))
			}
		}
	}
	return nil
}

// story names one of a member's informers, and tells what it did.
func (w *Worker) story(member, position int) string {
	story := w.readers[member][position].Story(w.asked, w.haproxy.serverOf)
	return fmt.Sprintf("%s, number %d, informer %d %s", w.share.Members[member].Class, w.share.Members[member].Node, position, story)
}

// check fails the run unless every informer comes to hold exactly what was written.
// It returns the sorted longest waits for a write, of the informers that waited for any.
func (c *crew) check() (waits []float64) {
	c.shareLedgers()
	began, informers, all := time.Now(), 0, Verdicts{Delays: map[string][]float64{}}
	for _, verdicts := range ask[Verdicts](c, "Check", None{}) {
		all.Wrong, all.Behind = append(all.Wrong, verdicts.Wrong...), append(all.Behind, verdicts.Behind...)
		for server, delays := range verdicts.Delays {
			all.Delays[server], informers = append(all.Delays[server], delays...), informers+len(delays)
		}
	}
	for _, server := range slices.Sorted(maps.Keys(all.Delays)) {
		delays := slices.DeleteFunc(all.Delays[server], func(delay float64) bool { return delay == 0 })
		waits = append(waits, delays...)
		if slices.Sort(delays); len(delays) > 0 {
			log.Printf("longest wait for a write, of %d fresh informers at %s, p50 p99 last, s: %.2f %.2f %.2f",
				len(delays), server, quantile(delays, 0.5), quantile(delays, 0.99), quantile(delays, 1))
		}
	}
	for _, stories := range [][]string{all.Wrong, all.Behind} {
		for _, story := range stories[:min(len(stories), maxStories)] {
			log.Print(story)
		}
	}
	log.Printf("checked %d informers in %.0f s: %d wrong, %d still behind", informers, time.Since(began).Seconds(), len(all.Wrong), len(all.Behind))
	require.Zero(c.t, len(all.Wrong)+len(all.Behind), "some informers do not hold what was written")
	return slices.Sorted(slices.Values(append(waits, 0)))
}
