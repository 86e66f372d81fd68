package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/record"
)

// timeBarrier times small consistent lists, reviews included.
func (m *managedRun) timeBarrier() {
	answers := record.Start(m.Context(), m.etcd, m.writer.Prefix(), m.writer.Ledger.Newest)
	// Each cache has a barrier of its own.
	m.servers = m.servers[:1]
	small := record.Selection{Namespace: "team-0000", Color: "0"}
	require.NoError(m, answers.List(m.Context(), m.client(), small, 0))
	measure := func(row string, readers int, pause, length time.Duration) {
		var reading sync.WaitGroup
		times, began := make([][]float64, readers), time.Now()
		cpuBefore, _ := m.usage(m.APIServers)
		for i := range readers {
			reading.Go(func() {
				for client := m.client(); time.Since(began) < length; {
					time.Sleep(pause + rand.N(pause/2))
					asked := time.Now()
					require.NoError(m, answers.List(m.Context(), client, small, 0))
					times[i] = append(times[i], 1000*time.Since(asked).Seconds())
				}
			})
		}
		reading.Wait()
		cpu, _ := m.usage(m.APIServers)
		all := slices.Sorted(slices.Values(slices.Concat(times...)))
		m.record(row+", p50 p99 ms", "%.0f %.0f (%d reads, kube-apiservers %.2f cores)", quantile(all, 0.5), quantile(all, 0.99), len(all), (cpu-cpuBefore)/time.Since(began).Seconds())
	}
	measure("first read", 1, 4*time.Second, 10*m.period)
	measure("quiet", 50, time.Second, 6*m.period)
	stop := m.write(m.writesPerSecond)
	measure("busy", 50, time.Second/4, 2*m.period)
	stop()
	m.check(answers)
}

// restartCaches kills all caches under stock informers, each of one namespace.
func (m *managedRun) restartCaches() {
	answers := m.startClients()
	var informers []*fleet.Reader
	for i := range m.Nodes {
		var keys []string
		first := i % (int(m.objects) / 100) * 100
		for number := first; number < first+100; number++ {
			keys = append(keys, m.objects.Key(number))
		}
		namespace, _, _ := strings.Cut(keys[0], "/")
		client := kubernetes.NewForConfigOrDie(fleet.Observed(m.config(m.token))).CoreV1().RESTClient()
		source := cache.NewListWatchFromClient(client, "configmaps", namespace, fields.Everything())
		informers = append(informers, fleet.Follow(m.Context(), source, &corev1.ConfigMap{}, &m.writer.Ledger, keys))
	}
	awaitFresh := func(start time.Time) (seconds []float64) {
		for _, informer := range informers {
			harness.Within(m, giveUpAfter, func() error {
				at, isFresh := informer.FreshAt(start, time.Now())
				if !isFresh {
					return fmt.Errorf("an informer never became fresh")
				}
				seconds = append(seconds, at.Sub(start).Seconds())
				return nil
			})
		}
		return slices.Sorted(slices.Values(seconds))
	}
	awaitFresh(time.Time{})
	stop := m.write(m.writesPerSecond)
	time.Sleep(2 * m.period)
	killed := time.Now()
	m.stop(m.servers, syscall.SIGKILL)
	time.Sleep(time.Until(killed.Add(m.outage)))
	started := time.Now()
	harness.StartAll(m.servers)
	seconds := awaitFresh(started)
	m.record("writes a second", "%.0f", stop())
	relisted := 0
	for _, informer := range informers {
		harness.Eventually(m, informer.Check)
		if informer.LoadedSince(killed) {
			relisted++
		}
	}
	m.record("fresh, p50 last, s", "%.1f %.1f", quantile(seconds, 0.5), quantile(seconds, 1))
	m.record("informers that listed again", "%d of %d", relisted, len(informers))
	m.check(answers)
}

// breakAPIServers freezes each kube-apiserver, replaces each by the newest release, and kills all at once.
func (m *managedRun) breakAPIServers() {
	answers := m.startClients()
	lists, stopLists := context.WithCancel(m.Context())
	for i := range 12 {
		go func() {
			for client := m.client(); lists.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
				_ = answers.List(lists, client, selectionOf(i), int64(i%2*int(m.objects)/10))
			}
		}()
	}
	inject := func(fault string, step func()) {
		step()
		began, revision := time.Now(), m.writer.Ledger.Newest()
		harness.Eventually(m, func() error { return answers.Reached(revision) })
		m.record(fault, "%s; all up to date %.1f s later", answers, time.Since(began).Seconds())
	}
	// The config maps are busy or quiet by turns, so that both ways of passing the barrier meet each fault.
	each := func(step func(*harness.Server)) func() {
		return func() {
			for i, server := range m.APIServers {
				stop := m.write([]float64{m.writesPerSecond, 2}[i%2])
				step(server)
				stop()
			}
		}
	}
	inject("frozen", each(func(server *harness.Server) {
		server.Signal(syscall.SIGSTOP)
		time.Sleep(m.period)
		server.Signal(syscall.SIGCONT)
	}))
	inject("upgraded", each(func(server *harness.Server) {
		server.Crash()
		server.Argv[slices.Index(server.Argv, m.release.Program("kube-apiserver"))] = harness.Newest.Program("kube-apiserver")
		server.Launch().Await()
	}))
	inject("all killed", func() {
		defer m.write(m.writesPerSecond)()
		m.stop(m.APIServers, syscall.SIGKILL)
		harness.StartAll(m.APIServers)
	})
	stopLists()
	m.check(answers)
}

func selectionOf(client int) record.Selection {
	return []record.Selection{{}, {Color: "1"}, {Namespace: "team-0000"}, {Namespace: "team-0000", Color: "2"}, {Color: "3"}}[client%5]
}

// startClients starts watchers whose every event is recorded, and waits until they have their states.
func (m *managedRun) startClients() *record.Record {
	answers := record.Start(m.Context(), m.etcd, m.writer.Prefix(), m.writer.Ledger.Newest)
	for i := range 15 {
		go answers.Follow(m.Context(), m.client(), selectionOf(i))
	}
	harness.Eventually(m, func() error { return answers.Reached(m.writer.Ledger.Newest()) })
	return answers
}

// check fails the run unless every watcher catches up, and no promise was broken.
func (m *managedRun) check(answers *record.Record) {
	harness.Eventually(m, func() error { return answers.Reached(m.writer.Ledger.Newest()) })
	require.NoError(m, answers.Check())
	require.Greater(m, m.ways.fromMemory.Load(), m.ways.fromAPIServer.Load(), "the record says little about the caches")
	m.record("no promise broken in", "%s", answers)
	m.record("responses", "%s", &m.ways)
}

// ways counts the responses by who gave them.
type ways struct{ fromMemory, fromAPIServer, refused atomic.Int64 }

func (w *ways) String() string {
	return fmt.Sprintf("%d from memory, %d from kube-apiserver, %d refused", w.fromMemory.Load(), w.fromAPIServer.Load(), w.refused.Load())
}

func (w *ways) counting(next http.RoundTripper) http.RoundTripper { return wayCounter{next, w} }

type wayCounter struct {
	next http.RoundTripper
	*ways
}

func (c wayCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.next.RoundTrip(request)
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		c.refused.Add(1)
	case response.Header.Get("Tidemark-Revision") != "":
		c.fromMemory.Add(1)
	default:
		c.fromAPIServer.Add(1)
	}
	return response, err
}
