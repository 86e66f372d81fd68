package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/fleet"
)

// MemberTrace tells how one member came to be fresh. Its times are seconds since the start.
type MemberTrace struct {
	Class  string `json:"class"`
	Worker int    `json:"worker"`
	// Fresh is 0 if it never was, and then nothing below is set.
	Fresh float64 `json:"fresh"`
	// Connected is when the last of its informers had sent a request, and Opened when the last watch of each resource opened.
	Connected float64            `json:"connected"`
	Opened    map[string]float64 `json:"opened"`
	// The rest describes the informer that was fresh last.
	Resource   string  `json:"resource"`
	Server     string  `json:"server"`
	HasListed  bool    `json:"has_listed"`
	Dialling   float64 `json:"dialling"`
	Held       float64 `json:"held"`
	CatchingUp float64 `json:"catching_up"`
}

// Trace describes each member that has informers.
func (w *Worker) Trace(question Question, traces *[]MemberTrace) error {
	w.haproxy.noteSessions(0)
	for member, readers := range w.readers {
		if len(readers) > 0 {
			*traces = append(*traces, w.trace(member, question))
		}
	}
	return nil
}

func (w *Worker) trace(member int, question Question) MemberTrace {
	since := func(at time.Time) float64 { return roundedSeconds(at.Sub(question.Start)) }
	trace := MemberTrace{Class: w.share.Members[member].Class, Worker: w.number, Opened: map[string]float64{}}
	for i, reader := range w.readers[member] {
		path, isFresh := reader.PathSince(question.Start, question.Now)
		if !isFresh {
			return MemberTrace{Class: trace.Class, Worker: trace.Worker}
		}
		resource := w.resources[member][i]
		trace.Connected, trace.Opened[resource] = max(trace.Connected, since(path.Connected)), max(trace.Opened[resource], since(path.Opened))
		if since(path.Fresh) > trace.Fresh {
			trace.Fresh, trace.Resource, trace.Server = since(path.Fresh), resource, w.haproxy.serverOf(path.From)
			trace.HasListed = reader.LoadedSince(question.Start)
			trace.Dialling, trace.Held, trace.CatchingUp = roundedSeconds(path.Dialling), roundedSeconds(path.Held), roundedSeconds(path.Fresh.Sub(path.Opened))
		}
	}
	return trace
}

func roundedSeconds(took time.Duration) float64 { return float64(took.Milliseconds()) / 1000 }

// tracer writes a file for each restart, from which scripts/fleet-table tells where its time went.
type tracer struct {
	// dir is empty if nothing is to be written.
	dir      string
	restarts int
	current  restartTrace
}

type restartTrace struct {
	StartUnix float64       `json:"start_unix"`
	Members   []MemberTrace `json:"members"`
	// Requests holds the seconds that single requests took, by their sort. Those that failed are left out.
	Requests map[string][]float64 `json:"requests"`
}

func (t *tracer) noteRequests(sort string, seconds []float64) {
	if t.current.Requests == nil {
		t.current.Requests = map[string][]float64{}
	}
	t.current.Requests[sort] = slices.DeleteFunc(slices.Clone(seconds), func(took float64) bool { return math.IsInf(took, 1) })
}

// saveTrace needs the fleet still running.
func (s *storm) saveTrace(start time.Time, writes []fleet.Timing) {
	t := &s.tracer
	if t.dir == "" {
		return
	}
	var ofWrites []float64
	for _, milliseconds := range millisecondsSince(start, writes) {
		ofWrites = append(ofWrites, math.Round(milliseconds*10)/1e4)
	}
	t.noteRequests("writes", ofWrites)
	t.current.StartUnix = float64(start.UnixMicro()) / 1e6
	t.current.Members = slices.Concat(ask[[]MemberTrace](&s.crew, "Trace", Question{Start: start, Now: s.crew.shareLedgers()})...)
	t.restarts++
	file, err := os.Create(filepath.Join(t.dir, fmt.Sprintf("restart-%d.json.gz", t.restarts)))
	require.NoError(s, err)
	packed := gzip.NewWriter(file)
	require.NoError(s, errors.Join(json.NewEncoder(packed).Encode(t.current), packed.Close(), file.Close()))
}
