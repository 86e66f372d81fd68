package main

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"tidemark/compat/internal/harness"
)

var pinnedSorts = []string{"stores", "apiservers", "caches", "balancers", "clients"}

// pins holds the cores of each sort of process that has some of its own.
type pins map[string]string

func (p pins) String() string { return "" }

func (p pins) Set(given string) error {
	sort, cores, hasCores := strings.Cut(given, "=")
	if !hasCores {
		return errors.New("write it as caches=0-7")
	}
	if err := oneOf(sort, pinnedSorts); err != nil {
		return err
	}
	if output, err := exec.Command("taskset", "--cpu-list", cores, "true").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	p[sort] = cores
	return nil
}

// wrap returns a command line that runs argv on the cores of its sort.
func (p pins) wrap(sort string, argv ...string) []string {
	if p[sort] == "" {
		return argv
	}
	return slices.Concat([]string{"taskset", "--cpu-list", p[sort]}, argv)
}

// pin starts the servers anew, one at a time, since a server sizes its threads by the cores that it starts on.
func (s *storm) pin(sort string, servers ...*harness.Server) {
	if s.pins[sort] == "" {
		return
	}
	for _, server := range servers {
		server.Stop(syscall.SIGTERM)
		server.Argv = s.pins.wrap(sort, server.Argv...)
		server.Launch().Await()
	}
}
