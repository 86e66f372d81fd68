package main

import (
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

	"golang.org/x/sync/errgroup"

	"tidemark/audit/check"
	"tidemark/audit/faults"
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
	out := flags.String("out", "target/audit", "`directory` for the records and logs")
	repository := flags.String("repository", ".", "the `directory` that holds deploy/ and, for kube-apiserver and etcd, compat/.tools")
	_ = flags.Parse(arguments) // It exits on an error.
	if (*set == "upgrade") != (*from != "") {
		return errors.New("-set upgrade and -from go together")
	}

	var ran, failed atomic.Int32
	var running sync.WaitGroup
	slots := make(chan struct{}, max(1, *jobs))
	for _, s := range faults.Sets[*set] {
		if *only != "" && !slices.Contains(strings.Split(*only, ","), s.Name) {
			continue
		}
		s.From, s.Repository = *from, *repository
		ran.Add(1)
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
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
	}
	outcomes := make([]string, len(faults))
	var planting errgroup.Group
	planting.SetLimit(min(8, runtime.NumCPU()))
	for i, fault := range faults {
		planting.Go(func() error {
			r, err := record.Load(arguments[0])
			switch {
			case err != nil:
				return err
			case !fault.Plant(r):
				outcomes[i] = "NO PLACE FOR IT"
			case len(check.Check(r).Violations[fault.Breaks]) == 0:
				outcomes[i] = "MISSED"
			default:
				outcomes[i] = "caught"
				return nil
			}
			return errBroken
		})
	}
	err = planting.Wait()
	for i, fault := range faults {
		fmt.Printf("%s: %s (%s)\n", outcomes[i], fault.Name, fault.Breaks)
	}
	return err
}
