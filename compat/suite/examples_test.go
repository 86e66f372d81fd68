package suite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

func TestExampleControllerAssignsPodsThatTheExampleAgentRuns(t *testing.T) {
	t.Parallel()
	tidemark := harness.Up(t)
	writer := podWriter{t, tidemark.Writer(t)}
	writer.put("default/theirs", "node-2", "one")
	writer.put("default/early", "", "one")
	agent := harness.Background(t, "agent", harness.Tool("agent"), "-kubeconfig", tidemark.Kubeconfig, "-node", "node-1")
	harness.Background(t, "controller", harness.Tool("controller"), "-kubeconfig", tidemark.Kubeconfig,
		"-store", strings.Join(tidemark.Endpoints(), ","), "-nodes", "node-1")

	agent.AwaitOutput("start default/early\n")
	writer.put("default/late", "", "one")
	agent.AwaitOutput("start default/late\n")
	writer.remove("default/early")
	agent.AwaitOutput("stop default/early\n")
	assert.NotContains(t, agent.Log(), "theirs")
}
