package suite

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

func startFollowers(t *testing.T, kubeconfig string) map[string]*harness.Server {
	goClient, rustClient := harness.Tool("follower"), harness.Tool("kube-rs-follower")
	followers := map[string]*harness.Server{}
	for name, argv := range map[string][]string{
		"informer":           {goClient, "informer"},
		"informer-list":      {"KUBE_FEATURE_WatchListClient=false", goClient, "informer"},
		"metadata":           {goClient, "metadata"},
		"metadata-list":      {"KUBE_FEATURE_WatchListClient=false", goClient, "metadata"},
		"controller-runtime": {goClient, "controller-runtime"},
		"kube-rs":            {rustClient},
		"kube-rs-streaming":  {rustClient, "streaming"},
		"python":             {harness.InRepository("compat/.tools/python/bin/python"), harness.InRepository("compat/clients/python/follower.py")},
	} {
		followers[name] = harness.Background(t, name, append([]string{"env", "KUBECONFIG=" + kubeconfig}, argv...)...)
	}
	return followers
}

// replay rebuilds a follower's contents from its lines: "set ID SUMMARY", "delete ID" and "reset".
func replay(output string) summaries {
	pods := summaries{}
	for line := range strings.Lines(output) {
		switch fields := strings.SplitN(strings.TrimSpace(line), " ", 3); {
		case fields[0] == "set" && len(fields) == 3:
			pods[fields[1]] = fields[2]
		case fields[0] == "delete" && len(fields) == 2:
			delete(pods, fields[1])
		case fields[0] == "reset":
			clear(pods)
		}
	}
	return pods
}

func TestClientLibrariesFollowThroughRestartsAndTooOld(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, tidemark harness.Tidemark) {
		writer := podWriter{t, tidemark.Writer(t)}
		// Enough for several pages, and for the 4 MiB above which bodies are gzipped.
		writer.fill(2400)
		followers := startFollowers(t, tidemark.Kubeconfig)
		converge := func(step string) {
			want := writer.stored()
			for name, follower := range followers {
				harness.Eventually(t, func() error {
					if difference := cmp.Diff(want, replay(follower.Log())); difference != "" {
						return fmt.Errorf("%s differs from the store %s:\n%.1000s", name, step, difference)
					}
					return nil
				})
			}
		}
		// A pod that comes and goes is seen by a client that watched or resumed, but not by one that listed again.
		changes := 0
		change := func(step string) int64 {
			changes++
			writer.put("ghosts/"+step, "node-1", step)
			writer.remove("ghosts/" + step)
			writer.put("new/"+step, "node-1", step)
			writer.put("bulk/p0", "node-2", step)
			return writer.remove(fmt.Sprint("bulk/p", changes))
		}
		expectGhost := func(step string, seen bool) {
			converge("after " + step)
			for name, follower := range followers {
				assert.Equal(t, seen, strings.Contains(follower.Log(), "set ghosts/"+step), "whether %s saw every change during %s", name, step)
			}
		}

		converge("at first")
		change("live")
		expectGhost("live", true)

		for step, signal := range map[string]syscall.Signal{"crash": syscall.SIGKILL, "drain": syscall.SIGTERM} {
			tidemark.Cache.Stop(signal)
			change(step)
			tidemark.Cache.Launch().Await()
			expectGhost(step, true)
		}

		tidemark.Cache.Stop(syscall.SIGKILL)
		_, err := writer.Compact(harness.Context(t), change("compaction"))
		require.NoError(t, err)
		tidemark.Cache.Launch().Await()
		expectGhost("compaction", false)

		change("end")
		converge("in the end")

		protocol := map[bool]string{false: "HTTP/1.1", true: "HTTP/2.0"}[tidemark.CA != ""]
		assert.Regexp(t, `request \S+sendInitialEvents=true\S+ `+protocol+` gzip=true`, requestsOf(followers["informer"]))
		assert.Regexp(t, `request \S+limit=500\S* `+protocol+` gzip=true`, requestsOf(followers["informer-list"]))
		for _, name := range []string{"informer", "metadata", "controller-runtime"} {
			assert.NotContains(t, requestsOf(followers[name]), "limit=500", "%s fell back from streaming to a list", name)
		}
	}, "--cache-arg=--gzip=always")
}

func requestsOf(follower *harness.Server) (lines string) {
	for line := range strings.Lines(follower.Log()) {
		if strings.HasPrefix(line, "request ") {
			lines += line
		}
	}
	return lines
}
