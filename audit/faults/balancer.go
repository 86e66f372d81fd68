package faults

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// startBalancer runs HAProxy in front of the caches, with deploy/haproxy.cfg as `tidemark balancer config` fills it in.
func (c *cluster) startBalancer(ctx context.Context, binary string, s Scenario) *node {
	n := c.add(ctx, &c.balancers, "haproxy", httpPort)
	var caches []string
	each(c.caches, func(cache *node) { caches = append(caches, cache.ip+httpPort) })
	config, err := exec.Command(binary, "balancer", "config", "--listen", n.ip+httpPort, "--caches", strings.Join(caches, ","),
		"--lua", filepath.Join(s.Repository, "deploy/haproxy.lua")).Output()
	must(err)
	must(os.WriteFile(n.data+".cfg", config, 0o644))
	if n.argv = []string{"haproxy", "-db", "-f", n.data + ".cfg"}; s.Kubernetes != "" {
		n.url = "https://" + n.ip + httpPort
	}
	n.start()
	return n
}
