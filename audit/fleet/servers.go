package fleet

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/audit/load"
)

// server is one port of a member, a cache, an edge or a balancer.
type server struct {
	url     string
	etcd    *clientv3.Client // If the port speaks etcd's API.
	isReady atomic.Bool
	writing atomic.Int32 // Writes that it has not answered yet.
}

// follow keeps asking each URL whether it is ready, as a balancer would.
func (f *Fleet) follow(urls []string, client *http.Client) (servers []*server) {
	for _, url := range urls {
		s := &server{url: url}
		servers = append(servers, s)
		f.witnesses.Repeat(250*time.Millisecond, func(ctx context.Context, _ *rand.Rand) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
			response, err := client.Do(request)
			if s.isReady.Store(err == nil && response.StatusCode == http.StatusOK); err == nil {
				_, _ = io.Copy(io.Discard, response.Body) // Only so that the connection is kept.
				response.Body.Close()
			}
		})
	}
	return servers
}

func (f *Fleet) connect(urls []string) (servers []*server, err error) {
	servers = f.follow(urls, &http.Client{Transport: load.Transport(false, false, nil)})
	for _, s := range servers {
		if s.etcd, err = load.Dial(s.url); err != nil {
			return nil, err
		}
		context.AfterFunc(f.witnesses.Ctx, func() { s.etcd.Close() })
	}
	return servers, nil
}

// choose gives a ready server that does not hold half of the writers, or any if there is none.
func (f *Fleet) choose(rng *rand.Rand, servers []*server) *server {
	good := slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return !s.isReady.Load() || int(s.writing.Load()) > f.writers()/2 })
	if len(good) == 0 {
		good = servers
	}
	return load.Pick(rng, good...)
}

// newMachine gives a client with an address and a name of its own. Half speak HTTP/2, and one in five accepts gzip.
func (f *Fleet) newMachine() *http.Client {
	number := f.machines
	f.machines++
	transport := load.Transport(number%2 == 0, number%5 == 0, nil)
	if f.Certify != nil {
		transport.TLSClientConfig = f.Certify(fmt.Sprint("fleet:", number))
	}
	// These are client-go's times. A process may hold only so many connections, so idle ones go soon.
	transport.HTTP2, transport.IdleConnTimeout = &http.HTTP2Config{SendPingTimeout: 30 * time.Second, PingTimeout: 15 * time.Second}, 2*time.Second
	dialer := net.Dialer{Timeout: 10 * time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(number/250), byte(1+number%250))}}
	transport.DialContext = dialer.DialContext
	var way http.RoundTripper = transport
	if f.Tamper != nil {
		way = f.Tamper(way)
	}
	return &http.Client{Transport: way}
}
