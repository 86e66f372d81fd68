package suite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

// The benchmark checks every informer against its writes, so at a small size it is a test of restarts too.
func TestStockInformersEndRightAfterAllServersRestart(t *testing.T) {
	t.Parallel()
	for name, args := range map[string]string{
		"resuming":               "informers -systems tidemark -scenarios resume-socket",
		"relisting":              "informers -systems tidemark -scenarios relist-prompt -storage application/json",
		"rolling":                "informers -systems tidemark -scenarios rolling-prompt",
		"flapping":               "informers -systems tidemark -scenarios flapping-prompt",
		"on the peer":            "informers -systems peer -scenarios resume-prompt",
		"in front of Kubernetes": "nodes -scenarios resume-prompt -routes tidemark -cache-flags=--authorization-mode=Node,RBAC",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bench := harness.Background(t, "bench", strings.Fields(harness.Tool("bench")+" "+args+" -workers 2 -nodes 20 -pods 1000 -writes 50")...)
			// On SIGTERM it stops its own servers, which the harness's SIGKILL would leave behind.
			t.Cleanup(bench.Terminate)
			harness.Within(t, rolloutPatience, bench.Exited)
			assert.Contains(t, bench.Log(), "every informer's contents checked")
			assert.NotContains(t, bench.Log(), "+Inf", "some informers never became fresh")
		})
	}
}
