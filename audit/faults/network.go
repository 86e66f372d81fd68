package faults

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// trouble is what happens to the traffic from one node to another.
type trouble string

const (
	// silence holds every byte that goes that way, answers included, and delivers it when the trouble ends.
	silence trouble = "silence"
	// reset ends the connections that the first node opens to the second. Those of the second go on.
	reset trouble = "reset"
	// delay lets one read's worth of bytes through every 100 ms.
	delay trouble = "delay"
	// narrow holds each connection to 400 KB a second. That slows a copy of the ballast, but the load compresses well.
	narrow trouble = "narrow"
	// tear ends a connection in the middle of one read in ten.
	tear trouble = "tear"
)

type route struct{ from, to string }

// network carries all traffic between nodes, and tells them apart by their loopback addresses.
type network struct {
	mutex    sync.Mutex
	troubles map[route]map[trouble]int // Counted, since faults overlap.
	carried  map[route]int             // Bytes.
	diverted sync.Map                  // From a node's address to that of its stand-in.
}

// impose starts a trouble on every route from one side to the other, and gives the function that ends it.
func (n *network) impose(t trouble, from, to []*node) (lift func()) {
	add := func(count int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, a := range from {
			for _, b := range to {
				r := route{a.ip, b.ip}
				if n.troubles[r] == nil {
					n.troubles[r] = map[trouble]int{}
				}
				n.troubles[r][t] += count
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// divert sends new connections for one address to another, and gives the function that ends that.
func (n *network) divert(from, to string) (lift func()) {
	n.diverted.Store(from, to)
	return func() { n.diverted.Delete(from) }
}

func (n *network) has(r route, t trouble) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.troubles[r][t] > 0
}

// carry adds to the bytes that have gone one way, and gives their sum.
func (n *network) carry(r route, bytes int) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.carried[r] += bytes
	return n.carried[r]
}

// forward passes connections to front on to back, until ctx ends.
func (n *network) forward(ctx context.Context, front, back string) error {
	listener, err := net.Listen("tcp", front)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go n.splice(caller, back)
		}
	}()
	return nil
}

func (n *network) splice(caller net.Conn, back string) {
	defer caller.Close()
	there := route{caller.RemoteAddr().(*net.TCPAddr).IP.String(), caller.LocalAddr().(*net.TCPAddr).IP.String()}
	if other, ok := n.diverted.Load(back); ok {
		back = other.(string)
	}
	callee, err := net.Dial("tcp", back)
	if err != nil {
		return
	}
	defer callee.Close()
	pump := func(from, to net.Conn, r route) {
		defer to.Close()
		buffer := make([]byte, 64<<10)
		for {
			count, err := from.Read(buffer)
			for n.has(r, silence) {
				time.Sleep(10 * time.Millisecond)
			}
			if n.has(r, delay) {
				time.Sleep(100 * time.Millisecond)
			}
			if n.has(r, narrow) {
				time.Sleep(time.Duration(count) * time.Second / 400_000)
			}
			if err != nil || n.has(there, reset) {
				return
			}
			torn := n.has(r, tear) && rand.IntN(10) == 0
			if torn {
				count = rand.IntN(count)
			}
			if _, err := to.Write(buffer[:count]); err != nil || torn {
				return
			}
			n.carry(r, count)
		}
	}
	go pump(callee, caller, route{there.to, there.from})
	pump(caller, callee, there)
}
