// Command audit records what clients of a Tidemark cluster see, and checks it against the promises.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"tidemark/audit/check"
	"tidemark/audit/clients"
	"tidemark/audit/record"
)

const usage = `usage:
  audit record -stores URL,.. -cache-http URL,.. [-edges URL,..] [-for 10m]        load an empty cluster that others break
  audit faults -tidemark BINARY [-set short|long] [-only SCENARIO] [-seed N]       start clusters here, and break them
  audit check FILE                                                                 judge a saved record again
  audit plant FILE                                                                 plant faults in one, and demand that each is caught
  audit plant-fleet -tidemark BINARY                                               do the same with small fleets, which keep no record`

var errBroken = errors.New("the check failed")

func main() {
	commands := map[string]func([]string) error{"record": recordCommand, "faults": faultsCommand, "check": checkCommand, "plant": plantCommand, "plant-fleet": plantFleetCommand}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func recordCommand(arguments []string) error {
	var options clients.Options
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	urls := func(name, meaning string, into *[]string) {
		flags.Func(name, meaning, func(text string) error { *into = strings.Split(text, ","); return nil })
	}
	urls("stores", "the members' `URLs`", &options.Stores)
	urls("cache-http", "the caches' HTTP `URLs`", &options.CacheHTTP)
	urls("cache-etcd", "the caches' etcd `URLs`", &options.CacheEtcd)
	urls("edges", "the edges' `URLs`", &options.Edges)
	flags.BoolVar(&options.Crowd, "crowd", true, "add machines with several informers on one connection, and readers of ever new slices")
	flags.BoolVar(&options.Edits, "edits", false, "write over HTTP, in place of the usual load")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the clients' choices")
	flags.IntVar(&options.WritesPerSecond, "rate", 500, "writes offered a second")
	flags.DurationVar(&options.CompactEvery, "compact-every", 20*time.Second, "mean time between compactions; 0 for none")
	flags.IntVar(&options.BallastMiB, "ballast", 0, "`MiB` to load first, so that restarted caches must answer while they copy")
	duration := flags.Duration("for", time.Minute, "how long to keep up the load; the faults must be over by then")
	save := flags.String("save", "", "`file` to save the record in")
	_ = flags.Parse(arguments) // It exits on an error.
	if len(options.Stores) == 0 || len(options.CacheHTTP) == 0 || options.WritesPerSecond < 1 {
		return errors.New("record needs -stores, -cache-http and a positive -rate")
	}
	options.CacheHTTP = append(options.CacheHTTP, options.Edges...)
	r, err := clients.Run(options, func(func(string)) { time.Sleep(*duration) })
	if err != nil {
		return err
	}
	if *save != "" {
		err = r.Save(*save)
	}
	return errors.Join(err, judge(r))
}

func loadOne(arguments []string) (*record.Record, error) {
	if len(arguments) != 1 {
		return nil, errors.New("name one saved record")
	}
	return record.Load(arguments[0])
}

func checkCommand(arguments []string) error {
	r, err := loadOne(arguments)
	if err != nil {
		return err
	}
	for _, what := range slices.Sorted(maps.Keys(r.Tally)) {
		fmt.Printf("%9d  %s\n", r.Tally[what], what)
	}
	return judge(r)
}

func judge(r *record.Record) error {
	verdict := check.Check(r)
	fmt.Println(verdict)
	if !verdict.Passed() {
		return errBroken
	}
	return nil
}
