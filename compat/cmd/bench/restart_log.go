package main

import (
	"encoding/json"
	"flag"
	"math"
	"os"
	"time"
)

const countedInterval = 50 * time.Millisecond

// restartLog keeps what scripts/profile needs to lay a profile over each restart, in the form that `tidemark bench` writes.
type restartLog struct {
	file   string
	phases []any
}

func (l *restartLog) defineFile(flags *flag.FlagSet) {
	flags.StringVar(&l.file, "json", "", "a file for the times of the restarts, which scripts/profile reads")
}

// noter returns the function that notes a restart of one system, given each class's sorted times to fresh.
func (l *restartLog) noter(system string) func(string, time.Time, map[string][]float64) {
	return func(scenario string, start time.Time, seconds map[string][]float64) {
		var slowest float64
		fresh := []int{}
		for _, times := range seconds {
			slowest = max(slowest, min(quantile(times, 0.99), giveUpAfter.Seconds()))
			for _, took := range times {
				if !math.IsInf(took, 1) {
					interval := max(0, int(took/countedInterval.Seconds()))
					fresh = append(fresh, make([]int, max(0, interval+1-len(fresh)))...)
					fresh[interval]++
				}
			}
		}
		l.phases = append(l.phases, map[string]any{"name": system + " " + scenario, "restart": map[string]any{
			"start_unix":       float64(start.UnixMicro()) / 1e6,
			"fresh_seconds":    slowest,
			"seconds":          slowest,
			"interval_seconds": countedInterval.Seconds(),
			"counts":           map[string][]int{"fresh": fresh},
		}})
	}
}

func (l *restartLog) saveRestarts() error {
	if l.file == "" {
		return nil
	}
	text, err := json.Marshal(map[string]any{"phases": l.phases})
	if err != nil {
		return err
	}
	return os.WriteFile(l.file, text, 0o644)
}
