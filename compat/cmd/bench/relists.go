package main

import (
	"log"
	"time"
)

// Relists holds the count for each resource.
type Relists map[string]RelistCount

// RelistCount counts informers, and those of them that have listed again.
type RelistCount struct{ All, Relisted int }

func (c RelistCount) plus(other RelistCount) RelistCount {
	return RelistCount{c.All + other.All, c.Relisted + other.Relisted}
}

func (c RelistCount) percent() float64 { return 100 * float64(c.Relisted) / float64(c.All) }

func (r Relists) percent() float64 {
	var sum RelistCount
	for _, count := range r {
		sum = sum.plus(count)
	}
	return sum.percent()
}

// Relists counts from start on. Add-ons are left out, since they began after it.
func (w *Worker) Relists(start time.Time, counts *Relists) error {
	*counts = Relists{}
	stories := 0
	for i, member := range w.share.Members {
		if member.Class == addOnClass {
			continue
		}
		for position, reader := range w.readers[i] {
			count, resource := RelistCount{All: 1}, w.resources[i][position]
			if reader.LoadedSince(start) {
				count.Relisted = 1
				if stories++; w.share.Verbose && stories <= maxStories {
					log.Print("listed again: ", w.story(i, position))
				}
			}
			(*counts)[resource] = (*counts)[resource].plus(count)
		}
	}
	return nil
}
