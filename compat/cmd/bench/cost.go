package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

// aftermath is long enough for the work that a restart puts off, such as the caches' lists.
const aftermath = 15 * time.Second

// usage is the processor time that the servers have had since they started, and their resident memory.
func (s *storm) usage(servers []*harness.Server) (cpuSeconds, gigabytes float64) {
	for _, server := range servers {
		if s.isElsewhere {
			page := s.metrics(server)
			cpuSeconds, gigabytes = cpuSeconds+s.gauge(page, "process_cpu_seconds_total"), gigabytes+s.gauge(page, "process_resident_memory_bytes")/1e9
			continue
		}
		process, err := procfs.NewProc(server.PID)
		require.NoError(s, err)
		stat, err := process.Stat()
		require.NoError(s, err)
		cpuSeconds, gigabytes = cpuSeconds+stat.CPUTime(), gigabytes+float64(stat.ResidentMemory())/1e9
	}
	return cpuSeconds, gigabytes
}

// metrics is a server's page of them.
func (s *storm) metrics(server *harness.Server) string { return s.page(server, s.trust) }

// page is metrics for a server that has another authority than the tier.
func (s *storm) page(server *harness.Server, trust cluster.Description) (page string) {
	client, err := trust.HTTPClient()
	require.NoError(s, err)
	defer client.CloseIdleConnections()
	harness.Eventually(s, func() error {
		response, err := client.Get(server.URL() + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if page = string(text); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answers /metrics with %s", server.Name, response.Status)
		}
		return err
	})
	return page
}

func (s *storm) gauge(page, name string) (value float64) {
	_, rest, _ := strings.Cut(page, "\n"+name+" ")
	_, err := fmt.Sscan(rest, &value)
	require.NoError(s, err, name)
	return value
}

var requestCount = regexp.MustCompile(`(?m)^apiserver_request_total\{.*,resource="(\w+)",scope="(\w*)".*,verb="(\w+)".*\} (\S+)$`)

// requests counts what the kube-apiservers have answered, by verb and resource.
func (s *storm) requests(apiServers []*harness.Server) map[string]float64 {
	counts := map[string]float64{}
	for _, server := range apiServers {
		for _, match := range requestCount.FindAllStringSubmatch(s.metrics(server), -1) {
			count, err := strconv.ParseFloat(match[4], 64)
			require.NoError(s, err)
			name := match[3] + " " + match[1]
			if match[3] == "LIST" && match[2] == "resource" {
				name += " by name"
			}
			counts[name] += count
		}
	}
	return counts
}

var objectCount = regexp.MustCompile(`(?m)^apiserver_(?:init_events|cache_list_returned_objects)_total\{.*\} (\S+)$`)

// objectsRead counts what the kube-apiservers have taken from memory for lists, and for the beginnings of watches.
func (s *storm) objectsRead(apiServers []*harness.Server) (sum float64) {
	for _, server := range apiServers {
		for _, match := range objectCount.FindAllStringSubmatch(s.metrics(server), -1) {
			count, err := strconv.ParseFloat(match[1], 64)
			require.NoError(s, err)
			sum += count
		}
	}
	return sum
}

// measureRestart notes the servers' counters before a restart. Once the fleet is fresh, the function that it returns
// records what the restart has cost. The counters of a process that was replaced begin at zero.
func (s *storm) measureRestart(scenario string) (finish func()) {
	plane := s.plane
	var cpuBefore, objectsBefore float64
	var requestsBefore map[string]float64
	if !s.isKubeAPIServer && s.behind == nil {
		requestsBefore, objectsBefore = s.requests(plane.APIServers), s.objectsRead(plane.APIServers)
		cpuBefore, _ = s.usage(plane.APIServers)
	}
	recordCPU := func(when string) {
		apiServers, _ := s.usage(plane.APIServers)
		s.record(scenario+": kube-apiservers' CPU "+when+", s", "%.1f", apiServers-cpuBefore)
		if !s.isKubeAPIServer {
			caches, _ := s.usage(s.servers)
			s.record(scenario+": caches' CPU "+when+", s", "%.1f", caches)
		}
	}
	return func() {
		recordCPU("until fresh")
		time.Sleep(aftermath)
		recordCPU(fmt.Sprint("until ", aftermath, " later"))
		s.recordRequests(scenario, s.requestsSince(requestsBefore, plane.APIServers), s.objectsRead(plane.APIServers)-objectsBefore)
	}
}

func (s *storm) requestsSince(before map[string]float64, apiServers []*harness.Server) map[string]float64 {
	counts := s.requests(apiServers)
	for name, count := range before {
		counts[name] -= count
	}
	return counts
}

func (s *storm) recordRequests(scenario string, counts map[string]float64, objects float64) {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	var commonest []string
	for _, name := range names[:min(6, len(names))] {
		commonest = append(commonest, fmt.Sprintf("%.0f %s", counts[name], name))
	}
	s.record(scenario+": commonest requests at kube-apiserver", "%s", strings.Join(commonest, ", "))
	var all, ofLeases, lists float64
	for name, count := range counts {
		if all += count; strings.HasSuffix(name, " leases") {
			ofLeases += count
		} else if strings.HasPrefix(name, "LIST ") {
			lists += count
		}
	}
	s.record(scenario+": requests at kube-apiserver: all, less leases, lists", "%.0f %.0f %.0f", all, all-ofLeases, lists)
	s.record(scenario+": objects that kube-apiserver listed or replayed", "%.0f", objects)
}

// measureEvent notes the counters of servers that will keep running. The function that it returns records what they have done since.
func (s *storm) measureEvent(scenario string, caches, apiServers []*harness.Server) (finish func()) {
	requestsBefore, objectsBefore := s.requests(apiServers), s.objectsRead(apiServers)
	cachesBefore, _ := s.usage(caches)
	apiServersBefore, _ := s.usage(apiServers)
	began := time.Now()
	return func() {
		cachesAfter, _ := s.usage(caches)
		apiServersAfter, _ := s.usage(apiServers)
		s.record(scenario+": seconds observed, and CPU seconds in them: caches, kube-apiservers", "%.0f %.1f %.1f",
			time.Since(began).Seconds(), cachesAfter-cachesBefore, apiServersAfter-apiServersBefore)
		s.recordRequests(scenario, s.requestsSince(requestsBefore, apiServers), s.objectsRead(apiServers)-objectsBefore)
	}
}
