package suite

import (
	"path/filepath"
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

func TestExampleAgentNeedsOnlyItsNodesCertificate(t *testing.T) {
	t.Parallel()
	tidemark := harness.Up(t, "--tls")
	writer := podWriter{t, tidemark.Writer(t)}
	writer.put("default/mine", "node-1", "one")
	writer.put("default/theirs", "node-2", "one")
	node, pki := tidemark.Description, filepath.Dir(tidemark.CA)
	harness.MustRun(t, "", harness.Tool("tidemark"), "certs", "--dir", pki, "--node", "node-1")
	node.Cert, node.Key = filepath.Join(pki, "node-node-1.crt"), filepath.Join(pki, "node-node-1.key")
	kubeconfig := harness.Kubeconfig(t, tidemark.Cache.HTTP, node)

	agent := harness.Background(t, "agent", harness.Tool("agent"), "-kubeconfig", kubeconfig, "-node", "node-1")
	agent.AwaitOutput("start default/mine\n")
	writer.put("default/mine", "node-2", "one")
	agent.AwaitOutput("stop default/mine\n")

	impostor := harness.Background(t, "impostor", harness.Tool("agent"), "-kubeconfig", kubeconfig, "-node", "node-2")
	impostor.AwaitOutput("forbidden")
	assert.NotContains(t, impostor.Log(), "start default/")
}
