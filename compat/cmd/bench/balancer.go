package main

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"tidemark/compat/internal/harness"
)

// Balancing is the state of the balancer. Unless it is HAProxy, it is part of each client's dialer, so that no relay adds to the times.
type Balancing struct {
	// Servers are the addresses of all servers, and Admitted of those that get new connections.
	Servers, Admitted []string
	// Holds makes a dial retry every 50 to 250 ms instead of failing.
	Holds bool
	// IsHAProxy sends clients through a real balancer, which finds out for itself which servers are up.
	IsHAProxy bool
	// OfKubeAPIServers gives HAProxy a file for those, in place of the one that we ship.
	OfKubeAPIServers bool
	// Sharing is how many HAProxies together stand for one.
	Sharing int
	Pins    pins
}

// balancer connects the clients of one process.
type balancer struct {
	balancing atomic.Pointer[Balancing]
	haproxy   *haproxy
}

// change changes where new connections go.
func (b *balancer) change(balancing Balancing) (err error) {
	if balancing.IsHAProxy && b.haproxy == nil {
		if b.haproxy, err = startHAProxy(balancing); err != nil {
			return err
		}
	}
	b.balancing.Store(&balancing)
	return nil
}

func (b *balancer) dial(ctx context.Context, address int) (net.Conn, error) {
	for ctx.Err() == nil {
		balancing := b.balancing.Load()
		if balancing.IsHAProxy {
			return b.haproxy.dial(ctx, address)
		}
		if connection, err := harness.DialAny(balancing.Admitted); err == nil || !balancing.Holds {
			return connection, err
		}
		time.Sleep(50*time.Millisecond + rand.N(200*time.Millisecond))
	}
	return nil, ctx.Err()
}
