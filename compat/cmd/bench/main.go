// Command bench measures stock Kubernetes clients against Tidemark and against kube-apiserver.
// Run it through compat/bench. compat/README.md describes the method.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/go-logr/logr"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/klog/v2"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

func main() {
	// client-go spaces a process's error reports 1 ms apart, which would couple informers that are meant to be strangers.
	// Its first handler logs, and its second waits.
	utilruntime.ErrorHandlers = utilruntime.ErrorHandlers[:1]
	if len(os.Args) == 4 && os.Args[1] == "worker" {
		work(os.Args[2], positive(os.Args[3]))
		return
	}
	if len(os.Args) == 3 && os.Args[1] == "slow" {
		slowDown(positive(os.Args[2]))
		return
	}
	if len(os.Args) > 1 && os.Args[1] == "layout" {
		layOut(os.Args[2:])
		return
	}
	commands := map[string]func(args []string, figures *table){"informers": informers, "nodes": nodes, "managed": managed}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: compat/bench informers|nodes|managed|layout [flags]   (-h after each lists its flags), worker HOST:PORT NUMBER, or slow PID")
	}
	var figures table
	commands[os.Args[1]](os.Args[2:], &figures)
	figures.print()
	if err := figures.saveRestarts(); err != nil {
		log.Fatal(err)
	}
}

func positive(argument string) int {
	number, err := strconv.Atoi(argument)
	if err != nil || number < 1 {
		log.Fatalf("%q is not a positive number", argument)
	}
	return number
}

// workload holds the flags that both commands have.
type workload struct {
	fleet.Population
	writesPerSecond      float64
	sliceWritesPerSecond float64
	release              harness.Release
	outage               time.Duration
	verbose              bool
	workers              int
	healthCheck          string
	pins                 pins
}

func (w *workload) define(flags *flag.FlagSet, nodes, pods int, healthCheck string) {
	flags.Uint64Var(&w.Seed, "seed", rand.Uint64N(1e6), "draws the pods and the writes; new for each run unless given")
	flags.IntVar(&w.Nodes, "nodes", nodes, "nodes, each with an agent on a connection of its own")
	flags.IntVar(&w.Pods, "pods", pods, "pods of about 5 KB as JSON; at least one for each node")
	flags.Float64Var(&w.writesPerSecond, "writes", 300, "writes of pods a second")
	flags.DurationVar(&w.outage, "outage", 2*time.Second, "how long the servers stay away after they are killed, while the writes go on")
	flags.BoolVar(&w.verbose, "v", false, "print client-go's log, which says why an informer backs off or lists again")
	flags.IntVar(&w.workers, "workers", 8, "processes that the nodes are spread over")
	flags.StringVar(&w.healthCheck, "health-check", healthCheck, "the path by which a balancer admits each kube-apiserver; if empty, it admits one that listens, and uses /readyz in a rolling restart")
	w.pins = pins{}
	flags.Var(w.pins, "pin", "keeps the "+strings.Join(pinnedSorts, ", ")+" on some cores, as in caches=0-7; can be repeated")
	choice(flags, (*string)(&w.release), "kubernetes", "kube-apiserver's release", string(harness.Newest), string(harness.Oldest))
}

// parse reads the flags, and refuses a workload that cannot run.
func (w *workload) parse(flags *flag.FlagSet, args []string) {
	_ = flags.Parse(args)
	setVerbose(w.verbose)
	if flags.NArg() > 0 {
		log.Fatalf("unexpected argument %q", flags.Arg(0))
	}
	if w.Nodes < 1 || w.workers < 1 || w.Pods < w.Nodes || w.writesPerSecond <= 0 {
		log.Fatal("-nodes, -workers and -writes must be positive, and -pods at least -nodes")
	}
}

func setVerbose(verbose bool) {
	if !verbose {
		klog.SetLogger(logr.Discard())
	}
}

func (w *workload) String() string {
	return fmt.Sprintf("seed %d, %d nodes, %d pods, %g writes a second, Kubernetes %s", w.Seed, w.Nodes, w.Pods, w.writesPerSecond, w.release)
}

// choice defines a flag that takes one of allowed, by default the first.
func choice(flags *flag.FlagSet, value *string, name, usage string, allowed ...string) {
	*value = allowed[0]
	flags.Func(name, fmt.Sprintf("%s: %s (default %s)", usage, strings.Join(allowed, " or "), allowed[0]), func(given string) error {
		*value = given
		return oneOf(given, allowed)
	})
}

// subset defines a flag that takes some of allowed, separated by commas.
func subset(flags *flag.FlagSet, name, byDefault string, allowed ...string) *[]string {
	chosen := strings.Split(byDefault, ",")
	flags.Func(name, fmt.Sprintf("some of %s (default %s)", strings.Join(allowed, ","), byDefault), func(given string) error {
		chosen = strings.Split(given, ",")
		for _, one := range chosen {
			if err := oneOf(one, allowed); err != nil {
				return err
			}
		}
		return nil
	})
	return &chosen
}

func oneOf(given string, allowed []string) error {
	if !slices.Contains(allowed, given) {
		return fmt.Errorf("%q is none of %s", given, strings.Join(allowed, ", "))
	}
	return nil
}

// table collects the figures, with a column for each system.
type table struct {
	title         string
	rows, columns []string
	cells         map[[2]string]string
	restartLog
}

// column adds a column, and returns the function that fills in its cells.
func (t *table) column(name string) recorder {
	t.columns = append(t.columns, name)
	if t.cells == nil {
		t.cells = map[[2]string]string{}
	}
	return func(row, format string, args ...any) {
		if !slices.Contains(t.rows, row) {
			t.rows = append(t.rows, row)
		}
		t.cells[[2]string{row, name}] = fmt.Sprintf(format, args...)
		log.Printf("%s: %s: %s", name, row, t.cells[[2]string{row, name}])
	}
}

type recorder func(row, format string, args ...any)

func (t *table) print() {
	fmt.Printf("\n%s; every informer's contents checked\n", t.title)
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "\t"+strings.Join(t.columns, "\t"))
	for _, row := range t.rows {
		line := row
		for _, column := range t.columns {
			line += "\t" + t.cells[[2]string{row, column}]
		}
		fmt.Fprintln(out, line)
	}
	out.Flush()
}
