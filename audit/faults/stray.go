package faults

import (
	"os"
	"syscall"
)

// strayPort is behind the member's proxy, so that the other nodes meet a stray and the clients do not.
const strayPort = ":7703"

// strayMember has a member come back as an empty cluster of its own, whose revisions are ahead of the real ones.
// The good members then freeze or restart, so that the stray is all that a cache can hear.
func strayMember(l *lane) {
	l.awaitRecovery(l.stores)
	// Some caches know only the first member, and are right to believe whatever it says.
	n := l.shuffled(l.stores[1:])[0]
	stray := &node{name: n.name + "-stray", data: n.data + "-stray", log: n.log, url: "http://" + n.ip + strayPort, client: n.client}
	stray.argv = []string{n.argv[0], "store", "--listen", n.ip + strayPort, "--data-dir", stray.data}
	l.Println("replace", n, "with a stray")
	end(syscall.SIGKILL, n)
	stray.start()
	order := stray.order("found")
	must(order.Start())
	// One that the others reach before it has founded a cluster takes itself for the member of its default name, and exits for its flags.
	if l.IntN(4) > 0 && !l.outwait(stray) {
		l.breaches = append(l.breaches, stray.name+" did not start: see "+stray.log)
	}
	lift := l.divert(n.ip+etcdPort, n.ip+strayPort)
	l.linger()
	if good := without(l.stores, n); l.IntN(2) == 0 {
		l.pause(good)
	} else {
		l.restart(syscall.SIGKILL, good, nil)
	}
	l.linger()
	l.linger()
	l.Println("bring back", n)
	end(syscall.SIGKILL, stray)
	_, _ = order.Process.Kill(), order.Wait() // It has usually ended.
	must(os.RemoveAll(stray.data))
	lift()
	n.start()
}
