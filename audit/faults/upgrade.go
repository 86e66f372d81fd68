package faults

import (
	"fmt"
	"slices"
	"syscall"
)

// upgrade moves a cluster from an earlier build to this one, one process at a time.
type upgrade struct {
	order func(*lane) []*node
	// afterEach are the faults that every mix of builds must survive.
	afterEach []fault
}

func storesFirst(l *lane) []*node { return slices.Concat(l.shuffled(l.stores), l.shuffled(l.caches)) }
func cachesFirst(l *lane) []*node { return slices.Concat(l.shuffled(l.caches), l.shuffled(l.stores)) }
func onlyCaches(l *lane) []*node  { return l.shuffled(l.caches) }
func anyOrder(l *lane) []*node    { return l.shuffled(l.nodes()) }

// play goes on until every node runs binary, even if the scenario's time is up.
func (u upgrade) play(l *lane, binary string) {
	for _, n := range u.order(l) {
		l.linger()
		l.Println("upgrade", n)
		end(syscall.SIGTERM, n)
		n.argv[0] = binary
		n.start()
		if !l.outwait(n) {
			l.breaches = append(l.breaches, fmt.Sprintf("%s did not serve again after its upgrade: see %s", n, n.log))
			return
		}
		for _, fault := range u.afterEach {
			fault(l)
			l.awaitRecovery(l.stores)
		}
	}
	l.Println("every node is upgraded")
}
