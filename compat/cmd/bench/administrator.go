package main

import (
	"context"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/fleet"
)

// readAsAdministrator gets a node and lists a namespace's pods, twice a second each. Like kubectl, it dials
// for every read. The function that it returns stops that, and records the times. A read that fails counts as infinite.
func (s *storm) readAsAdministrator(scenario string) (stop func()) {
	if s.administrator == nil {
		return func() {}
	}
	reads := map[string]func(context.Context, kubernetes.Interface) error{
		"gets": func(ctx context.Context, api kubernetes.Interface) error {
			_, err := api.CoreV1().Nodes().Get(ctx, fleet.NodeName(rand.N(s.Nodes)), metav1.GetOptions{})
			return err
		},
		"lists": func(ctx context.Context, api kubernetes.Interface) error {
			acknowledged := s.pods.Ledger.Newest()
			list, err := api.CoreV1().Pods(s.Namespace(rand.N(s.Pods))).List(ctx, metav1.ListOptions{Limit: 500})
			if err == nil {
				revision, _ := strconv.ParseInt(list.ResourceVersion, 10, 64)
				require.GreaterOrEqual(s, revision, acknowledged, "an administrator's list was stale")
			}
			return err
		},
	}
	var (
		mutex   sync.Mutex
		seconds = map[string][]float64{}
		reading sync.WaitGroup
	)
	timeOne := func(name string) {
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		config, began := rest.CopyConfig(s.administrator), time.Now()
		config.Dial = func(context.Context, string, string) (net.Conn, error) {
			// Each read comes from an address of its own, above those of the fleet.
			connection, err := s.ownBalancer.dial(ctx, 1<<20+rand.N(1<<20))
			if err == nil {
				context.AfterFunc(ctx, func() { connection.Close() })
			}
			return connection, err
		}
		err := reads[name](ctx, kubernetes.NewForConfigOrDie(config))
		took := time.Since(began).Seconds()
		if err != nil {
			log.Printf("one of the administrator's %s failed after %.1f s: %v", name, took, err)
			took = math.Inf(1)
		}
		mutex.Lock()
		defer mutex.Unlock()
		seconds[name] = append(seconds[name], took)
	}
	offering, stopOffering := context.WithCancel(s.Context())
	reading.Go(func() {
		for ; offering.Err() == nil; time.Sleep(time.Second / 2) {
			for name := range reads {
				reading.Go(func() { timeOne(name) })
			}
		}
	})
	return func() {
		stopOffering()
		reading.Wait()
		for _, name := range []string{"gets", "lists"} {
			slices.Sort(seconds[name])
			s.tracer.noteRequests("an administrator's "+name, seconds[name])
			s.record(scenario+": administrator's "+name+", p50 last, s", "%.2f %.2f", quantile(seconds[name], 0.5), quantile(seconds[name], 1))
		}
	}
}
