package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidemark/audit/check"
	"tidemark/audit/faults"
	"tidemark/audit/fleet"
	"tidemark/audit/plant"
	"tidemark/audit/record"
)

func faultsCommand(arguments []string) error {
	flags := flag.NewFlagSet("faults", flag.ExitOnError)
	binary := flags.String("tidemark", "target/release/tidemark", "the `binary` to check")
	set := flags.String("set", "short", "short, long or upgrade")
	from := flags.String("from", "", "the earlier `binary` that the upgrade set starts from")
	only := flags.String("only", "", "run only these `scenarios` of the set, with commas between them")
	seed := flags.Uint64("seed", 1, "seed of the faults and of the clients' choices")
	jobs := flags.Uint("jobs", 1, "scenarios to run at once")
	shrink := flags.Uint("shrink", 1, "divide a full-size fleet's pods, agents and writes by this, up to 100")
	out := flags.String("out", "target/audit", "`directory` for the records and logs")
	repository := flags.String("repository", ".", "the `directory` that holds deploy/ and, for kube-apiserver and etcd, compat/.tools")
	_ = flags.Parse(arguments) // It exits on an error.
	if (*set == "upgrade") != (*from != "") {
		return errors.New("-set upgrade and -from go together")
	} else if *shrink < 1 || *shrink > 100 {
		return errors.New("-shrink must be from 1 to 100")
	}

	var ran, failed atomic.Int32
	var running sync.WaitGroup
	slotCount := int64(max(1, *jobs))
	slots := semaphore.NewWeighted(slotCount)
	for _, s := range faults.Sets[*set] {
		if *only != "" && !slices.Contains(strings.Split(*only, ","), s.Name) {
			continue
		}
		s.From, s.Repository = *from, *repository
		if s.IsFullSize() {
			s.Fleet, s.WritesPerSecond = s.Fleet.Shrunk(int(*shrink)), s.WritesPerSecond/int(*shrink)
		}
		ran.Add(1)
		// A fleet at full size takes most of a machine, and of a process's open files, so it runs alone.
		share := int64(1)
		if s.IsFullSize() {
			share = slotCount
		}
		_ = slots.Acquire(context.Background(), share) // It cannot fail.
		running.Go(func() {
			defer slots.Release(share)
			directory := filepath.Join(*out, fmt.Sprintf("%s-%s-%d", *set, s.Name, *seed))
			verdict, err := runScenario(s, *binary, directory, *seed)
			if err != nil || !verdict.Passed() {
				failed.Add(1)
			}
			if err != nil {
				fmt.Printf("%s: %v\n", directory, err)
			} else {
				fmt.Printf("%s\n%v\n", directory, verdict)
			}
		})
	}
	running.Wait()
	if ran.Load() == 0 {
		return errors.New("no such set or scenario")
	} else if failed.Load() > 0 {
		return errBroken
	}
	return nil
}

func runScenario(s faults.Scenario, binary, directory string, seed uint64) (check.Verdict, error) {
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o755)); err != nil {
		return check.Verdict{}, err
	}
	if s.HasFleet() {
		return s.RunFleet(binary, directory, seed)
	}
	r, err := s.Run(binary, directory, seed)
	if err != nil {
		return check.Verdict{}, err
	}
	return check.Check(r), r.Save(filepath.Join(directory, "record"))
}

func plantCommand(arguments []string) error {
	sound, err := loadOne(arguments)
	if err != nil {
		return err
	}
	if err := judge(sound); err != nil {
		return err
	}
	faults := plant.Faults
	if sound.Edited != nil {
		faults = plant.EditFaults
	} else if sound.Gateway != nil {
		faults = plant.GatewayFaults
	} else if len(sound.Edges) > 0 {
		faults = plant.EdgeFaults
	} else if len(sound.Skips) > 1 {
		faults = plant.LoneFaults
	}
	return demandCatches(len(faults), func(i int) (planted, error) {
		r, err := record.Load(arguments[0])
		if err != nil || !faults[i].Plant(r) {
			return planted{}, cmp.Or(err, fmt.Errorf("no place for the fault that %s", faults[i].Name))
		}
		return planted{faults[i].Name, faults[i].Breaks, check.Check(r)}, nil
	})
}

// plantFleetCommand gives each fault a small fleet of its own, with no other fault.
func plantFleetCommand(arguments []string) error {
	flags := flag.NewFlagSet("plant-fleet", flag.ExitOnError)
	binary := flags.String("tidemark", "target/release/tidemark", "the `binary` that serves the fleets")
	out := flags.String("out", "target/audit", "`directory` for the logs")
	_ = flags.Parse(arguments) // It exits on an error.
	return demandCatches(len(plant.FleetFaults), func(i int) (planted, error) {
		fault := plant.FleetFaults[i]
		s := faults.Scenario{Members: 1, Fleet: fleet.Size{Objects: 2000, PaddingBytes: 200, Agents: 80}, Edits: true, WritesPerSecond: 200, Length: 4 * time.Second, Resumable: 20 * time.Second, Tamper: fault.Tamper}
		verdict, err := runScenario(s, *binary, filepath.Join(*out, fmt.Sprint("planted-fleet-", i)), 1)
		return planted{fault.Name, fault.Breaks, verdict}, err
	})
}

// planted is a fault, the promise that it breaks, and what the checker made of it.
type planted struct {
	name    string
	breaks  check.Promise
	verdict check.Verdict
}

func demandCatches(count int, try func(i int) (planted, error)) error {
	var planting errgroup.Group
	planting.SetLimit(min(8, runtime.NumCPU()))
	for i := range count {
		planting.Go(func() error {
			p, err := try(i)
			if err != nil {
				return err
			}
			if len(p.verdict.Violations[p.breaks]) == 0 {
				fmt.Printf("MISSED: %s (%s)\n", p.name, p.breaks)
				return errBroken
			}
			fmt.Printf("caught: %s (%s)\n", p.name, p.breaks)
			return nil
		})
	}
	return planting.Wait()
}
