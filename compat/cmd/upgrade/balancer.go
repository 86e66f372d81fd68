package main

import (
	"net"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// balancer is HAProxy with the file of one release or the other.
type balancer struct {
	t       harness.T
	address string
	caches  []*harness.Server
	haproxy *harness.Server
}

func startBalancer(t harness.T, source string, caches []*harness.Server) *balancer {
	b := &balancer{t: t, address: harness.FreeAddresses(t, 1)[0], caches: caches}
	b.start(source)
	return b
}

func (b *balancer) start(source string) {
	script := []string{filepath.Join(source, "scripts/haproxy-config"), b.address}
	file := harness.MustRun(b.t, "", append(script, harness.Addresses(b.caches)...)...)
	b.haproxy = harness.Background(b.t, "haproxy", "haproxy", "-db", "-n", "4000", "-f", harness.WriteFile(b.t, file))
	harness.Eventually(b.t, func() error {
		connection, err := net.Dial("tcp", b.address)
		if err == nil {
			require.NoError(b.t, connection.Close())
		}
		return err
	})
}

func (b *balancer) restartWith(source string) {
	b.t.Logf("upgrading the balancer")
	b.haproxy.Terminate()
	b.start(source)
}
