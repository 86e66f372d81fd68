package clients

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/runtime"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

const (
	machines = 24
	// herdPeriod makes machines start at the same moments, and so share what a cache renders for them.
	herdPeriod = 3 * time.Second
	// favourPeriod is how long most machines prefer the same cache.
	favourPeriod = 10 * time.Second
)

// common is the collection that every machine reads, at least twice. A cache takes some 32 watchers for a crowd.
var common = Under("/registry/pods/ns2/")

// startMachines runs stock clients as a node does: several on one HTTP/2 connection with gzip, and one of them the same as every other node's.
func (r *run) startMachines(watchers *load.Crew) {
	for number := range machines {
		node := fmt.Sprint("n", number%3)
		filters := []Filter{{Span: common}, {Span: common, Labels: "app"}, {Span: common, Labels: "app!=a"}, {Span: (common.From + Key(number)).Span()}}
		if number < 6 {
			filters[1] = Filter{Span: Pods, Node: node}
		} else if number < 12 && r.Gateway == nil {
			filters[1] = Filter{Span: Pods, Shard: Shard{From: math.MaxUint64 / 3 * uint64(number%3), To: math.MaxUint64 / 3 * uint64(number%3+1)}}
		}
		identity := r.Reader
		if r.Gateway != nil {
			identity = r.Gateway.Certify("system:node:"+node, "system:nodes", machinesGroup)
		}
		var positions []*position
		for i := range filters {
			positions = append(positions, r.newPosition(fmt.Sprintf("client %d of machine %d", i, number)))
		}
		encoding := []string{runtime.ContentTypeProtobuf, runtime.ContentTypeJSON}[number/3%2]
		watchers.Repeat(50*time.Millisecond, func(ctx context.Context, rng *rand.Rand) {
			load.Sleep(ctx, herdPeriod-r.now()%herdPeriod)
			ctx, cancel := r.oneLife(ctx, rng)
			defer cancel()
			way := load.Transport(true, true, identity)
			way.MaxConnsPerHost, way.DialContext = 1, r.machineDialer(ctx, rng.Uint64())
			var clients sync.WaitGroup
			for i, filter := range filters {
				run, source := r.logReflector, r.listWatch(rng, way, filter, encoding)
				if i == 0 && number%4 == 3 {
					run = r.sampleInformer
				}
				clients.Go(func() { run(ctx, source, filter, positions[i]) })
			}
			clients.Wait()
		})
	}
}

// machineDialer stands for a TCP balancer. Half of its connections break at some byte, which may be inside a compressed block.
func (r *run) machineDialer(life context.Context, seed uint64) func(context.Context, string, string) (net.Conn, error) {
	var lock sync.Mutex
	rng := rand.New(rand.NewPCG(seed, 0))
	return func(ctx context.Context, network, _ string) (connection net.Conn, err error) {
		lock.Lock()
		defer lock.Unlock()
		order := rng.Perm(len(r.CacheHTTP))
		if rng.IntN(5) > 0 {
			order = append([]int{int(r.now()/favourPeriod) % len(r.CacheHTTP)}, order...)
		}
		for _, i := range order {
			address, _ := url.Parse(r.CacheHTTP[i])
			if connection, err = (&net.Dialer{Timeout: time.Second}).DialContext(ctx, network, address.Host); err == nil {
				break
			}
		}
		if err != nil {
			return nil, err
		}
		context.AfterFunc(life, func() { connection.Close() })
		if rng.IntN(2) == 0 {
			return connection, nil
		}
		return breakingConnection{connection, r.breakSoon(rng, connection)}, nil
	}
}

type breakingConnection struct {
	net.Conn
	reader *breakingBody
}

func (c breakingConnection) Read(into []byte) (int, error) { return c.reader.Read(into) }
