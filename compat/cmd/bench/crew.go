package main

import (
	"cmp"
	"fmt"
	"log"
	"math"
	"net"
	"net/rpc"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

// giveUpAfter is when a reader that is not fresh counts as never fresh.
const giveUpAfter = 3 * time.Minute

// reportsPerStories is how many reports of a long wait go by, until one also names informers that are not fresh.
const reportsPerStories = 4

// collection is the truth about one resource.
type collection struct {
	ledger *fleet.Ledger
	keys   []string
	// told counts the ledger's entries that the workers have.
	told int
}

// crew is the coordinator's side of its workers.
type crew struct {
	t       harness.T
	workers []*rpc.Client
	held    map[string]*collection
}

// hire gives each share to a worker. It starts the workers itself, unless it has an address to wait for them at.
func (s *storm) hire(listen string, shares [][]Member, held map[string]*collection) {
	listener, err := net.Listen("tcp", cmp.Or(listen, "127.0.0.1:0"))
	require.NoError(s, err)
	defer listener.Close()
	s.crew = crew{t: s, held: held}
	s.balancing = Balancing{Servers: harness.Addresses(s.servers), OfKubeAPIServers: s.isKubeAPIServer, Sharing: s.workers, Pins: s.pins}
	keys := map[string][]string{}
	for resource, one := range held {
		keys[resource] = one.keys
	}
	program, err := os.Executable()
	require.NoError(s, err)
	for number := 1; listen == "" && number <= len(shares); number++ {
		// Real clients have machines of their own, so these must not starve the servers or the writer.
		worker := harness.Background(s, "worker", s.pins.wrap("clients", "nice", program, "worker", listener.Addr().String(), fmt.Sprint(number))...)
		if s.verbose {
			s.Cleanup(func() { log.Print(worker.Log()) })
		}
	}
	log.Printf("waiting for workers 1 to %d", len(shares))
	s.crew.workers = make([]*rpc.Client, len(shares))
	for range shares {
		connection, err := listener.Accept()
		require.NoError(s, err)
		worker, number := rpc.NewClient(connection), 0
		s.Cleanup(func() { worker.Close() })
		require.NoError(s, worker.Call("Worker.Number", None{}, &number))
		require.True(s, number <= len(shares) && s.crew.workers[number-1] == nil, "worker %d is one too many", number)
		share := Share{s.Population, s.servers[0].HTTP, read(s, s.trust.CA), shares[number-1], keys, s.verbose}
		require.NoError(s, worker.Call("Worker.Take", share, &None{}))
		s.crew.workers[number-1] = worker
	}
}

// ask calls a method of all workers at once, and returns their results.
func ask[Result any](c *crew, method string, argument any) []Result {
	results := make([]Result, len(c.workers))
	var calls errgroup.Group
	for i, worker := range c.workers {
		calls.Go(func() error { return worker.Call("Worker."+method, argument, &results[i]) })
	}
	require.NoError(c.t, calls.Wait())
	return results
}

func (c *crew) tell(method string, argument any) { ask[None](c, method, argument) }

// shareLedgers returns the moment up to which the workers now know every acknowledged write.
func (c *crew) shareLedgers() time.Time {
	now, news := time.Now(), map[string][]fleet.Entry{}
	for resource, one := range c.held {
		news[resource] = one.ledger.Entries(one.told)
		one.told += len(news[resource])
	}
	c.tell("Learn", news)
	return now
}

// await returns each class's sorted answers in seconds, which are infinite for members that gave up.
func (c *crew) await(question Question) (byClass map[string][]float64) {
	began, isLogged, reports := time.Now(), map[string]bool{}, 0
	for waiting, reported := true, began; waiting && time.Since(began) < giveUpAfter; {
		time.Sleep(time.Second)
		question.Now, byClass, waiting = c.shareLedgers(), map[string][]float64{}, false
		for _, answers := range ask[map[string][]float64](c, "Seconds", question) {
			for class, seconds := range answers {
				byClass[class] = append(byClass[class], seconds...)
				waiting = waiting || slices.Contains(seconds, math.Inf(1))
			}
		}
		if waiting && time.Since(reported) > 10*time.Second {
			reported = time.Now()
			log.Print("not fresh yet: ", countInfinite(byClass))
			if reports++; reports%reportsPerStories == 0 {
				stories := slices.Concat(ask[[]string](c, "Stragglers", question)...)
				for _, story := range stories[:min(len(stories), maxStories)] {
					log.Print(story)
				}
			}
			for class, seconds := range byClass {
				if slices.Sort(seconds); !isLogged[class] && !math.IsInf(quantile(seconds, 1), 1) {
					isLogged[class] = true
					log.Printf("all %s are, p50 p99 last, s: %.2f %.2f %.2f", class, quantile(seconds, 0.5), quantile(seconds, 0.99), quantile(seconds, 1))
				}
			}
		}
	}
	for _, seconds := range byClass {
		slices.Sort(seconds)
	}
	return byClass
}

func countInfinite(byClass map[string][]float64) map[string]int {
	counts := map[string]int{}
	for class, all := range byClass {
		for _, seconds := range all {
			if math.IsInf(seconds, 1) {
				counts[class]++
			}
		}
	}
	return counts
}

// relists counts the whole fleet's informers, and those that have listed since start.
func (c *crew) relists(start time.Time) Relists {
	sum := Relists{}
	for _, counts := range ask[Relists](c, "Relists", start) {
		for resource, count := range counts {
			sum[resource] = sum[resource].plus(count)
		}
	}
	return sum
}
