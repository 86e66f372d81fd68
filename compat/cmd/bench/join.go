package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"tidemark/compat/internal/harness"
)

// In these scenarios one cache is killed, and starts again beside the others once they have taken its clients.
var joinScenarios = []string{"join-haproxy", "join-prompt"}

// join records how soon the cache serves, and what its start costs etcd and kube-apiserver.
func (s *storm) join(scenario string) {
	if s.isKubeAPIServer {
		s.record(scenario+": start", "only for caches")
		return
	}
	run := s.begin(scenario)
	joiner := s.servers[len(s.servers)-1:]
	s.crew.takeTraffic()
	stopped := time.Now()
	s.stop(joiner, syscall.SIGKILL)
	time.Sleep(max(s.outage, settling))
	s.recordTimes(scenario, s.crew.await(Question{Start: stopped, OfInterruptions: true}), "longest interruption by the kill")

	recordCosts, recordCopies := s.measureEvent(scenario, s.servers[:len(s.servers)-1], s.plane.APIServers), s.measureCopies(scenario)
	start := time.Now()
	s.start(joiner)
	ready := time.Since(start)
	s.awaitPodsFromMemory(joiner[0])
	s.record(scenario+": the cache is ready, and lists pods from memory, s", "%.2f %.2f", ready.Seconds(), time.Since(start).Seconds())
	time.Sleep(aftermath)
	recordCopies()
	recordCosts()
	s.recordTimes(scenario, s.crew.await(Question{Start: start, OfInterruptions: true}), "longest interruption by the start")
	s.recordRelists(scenario, stopped)
	run.end(stopped, start, time.Now())
}

// awaitPodsFromMemory lists a namespace's pods until the cache answers by itself. It may get no other reader, and follows no resource without one.
func (s *storm) awaitPodsFromMemory(cache *harness.Server) {
	client, err := s.trust.HTTPClient()
	require.NoError(s, err)
	defer client.CloseIdleConnections()
	harness.Eventually(s, func() error {
		acknowledged := s.pods.Ledger.Newest()
		response, err := client.Get(fmt.Sprintf("%s/api/v1/namespaces/%s/pods", cache.HTTP, s.Namespace(0)))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK || response.Header.Get("Tidemark-Revision") == "" {
			return errors.New("the list did not come from memory: " + response.Status)
		}
		var list corev1.PodList
		require.NoError(s, json.NewDecoder(response.Body).Decode(&list))
		revision, _ := strconv.ParseInt(list.ResourceVersion, 10, 64)
		require.GreaterOrEqual(s, revision, acknowledged, "the new cache's list was stale")
		return nil
	})
}
