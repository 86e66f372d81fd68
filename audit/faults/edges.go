package faults

import (
	"cmp"
	"context"
	"log"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"
)

// addEdges gives the first edge the defaults. The second follows full caches, and has so little room that it
// drops slices all the time and passes on every read of the bulk. The third cannot leave its member, and
// has room for a node's pods but not for all. For a fleet, each has room for all its clients.
func (c *cluster) addEdges(ctx context.Context, binary string, s Scenario) {
	var secure []string
	if s.EdgeTLS {
		file := c.file
		ca := newAuthority(file("ca"))
		save(ca.issue("edge", nil, c.subnet), file("edge"))
		secure = []string{"--ca", file("ca.crt"), "--cert", file("edge.crt"), "--key", file("edge.key")}
		c.reader = ca.certify("reader", "tidemark:readers")
		c.client.Transport.(*http.Transport).TLSClientConfig = c.reader.Clone()
	}
	for i, room := range [][]string{nil, {"--slice-bytes", "6MiB"}, {"--slice-bytes", "64MiB"}} {
		if s.HasFleet() {
			room = []string{"--slice-bytes", "4GiB", "--pool", "edges"}
		}
		flags := slices.Concat([]string{"--edge", "--full-caches", strings.Join(urls(c.caches, httpProxyPort), ",")}, room, secure, s.CacheFlags)
		n := c.addCache(ctx, &c.edges, "edge", binary, [][]*node{c.stores, c.caches, c.stores[:1]}[i], flags)
		if s.EdgeTLS {
			n.url = "https://" + n.ip + httpPort
		}
	}
}

func (l *lane) someEdges() []*node  { return l.shuffled(l.edges)[:1+l.IntN(len(l.edges))] }
func (c *cluster) sources() []*node { return slices.Concat(c.stores, c.caches) }

func killEdges(l *lane)   { l.restart(syscall.SIGKILL, l.someEdges(), nil) }
func stopEdges(l *lane)   { l.restart(syscall.SIGTERM, l.someEdges(), nil) }
func pauseEdges(l *lane)  { l.pause(l.someEdges()) }
func cutOffEdges(l *lane) { l.separate(l.someEdges(), l.shuffled(l.sources())[l.IntN(3):]) }

// tearJoins keeps breaking the edges' connections in the middle of what their sources send.
func tearJoins(l *lane) {
	l.Println("tear from the sources to the edges")
	defer l.impose(tear, l.sources(), l.edges)()
	l.linger()
	l.Println("heal", l.edges)
}

// tearJoinsOnceMore ends a run, so that no restart of an edge can mend what a broken stream has left behind.
func (c *cluster) tearJoinsOnceMore(logger *log.Logger) {
	logger.Println("tear from the sources to the edges")
	defer c.impose(tear, c.sources(), c.edges)()
	time.Sleep(3 * time.Second)
}

// starveEdges keeps edges from their sources for so long that a short history is gone, but their watchers stay.
func starveEdges(l *lane) {
	l.Println("reset from the edges to the sources")
	defer l.impose(reset, l.edges, l.sources())()
	l.wait(5 * time.Second)
	l.Println("heal", l.edges)
}

// killSourceDuringJoins slows the links to an edge, so that joins are always under way, and kills whoever sends it most.
func killSourceDuringJoins(l *lane) {
	ready := slices.DeleteFunc(l.shuffled(l.edges), func(n *node) bool { return !n.ready() })
	if len(ready) == 0 {
		return
	}
	edge, sources := ready[0], l.stores
	if edge == l.edges[1] {
		sources = l.caches
	}
	l.Println("delay from", sources, "to", edge)
	lift := l.impose(delay, sources, []*node{edge})
	l.wait(500 * time.Millisecond)
	before := map[*node]int{}
	sent := func(n *node) int { return l.carry(route{n.ip, edge.ip}, 0) - before[n] }
	each(sources, func(n *node) { before[n] = sent(n) })
	l.wait(time.Duration(300+l.IntN(300)) * time.Millisecond)
	source := slices.MaxFunc(sources, func(a, b *node) int { return cmp.Compare(sent(a), sent(b)) })
	l.strike(edge.url)
	l.restart(syscall.SIGKILL, []*node{source}, func(*node) { lift() })
	l.awaitRecovery([]*node{source})
}
