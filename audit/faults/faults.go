package faults

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// lane runs one fault after another. Lanes run side by side, and only one touches the processes of each kind.
type lane struct {
	*cluster
	*rand.Rand
	*log.Logger
	ctx     context.Context // Ends with the time for faults.
	longest time.Duration
	rest    time.Duration // Added to the pause between two faults.
	strike  func(edge string)
}

// fault breaks something, and repairs it before it returns.
type fault func(*lane)

func (l *lane) wait(duration time.Duration) {
	select {
	case <-l.ctx.Done():
	case <-time.After(duration):
	}
}

// linger waits for a time that is as often below an election timeout as above it.
func (l *lane) linger() { l.wait(time.Duration(l.Int64N(int64(l.longest) >> l.IntN(3)))) }

func (l *lane) shuffled(nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	l.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// minority picks members, and more often than not the leader among them.
func (l *lane) minority() []*node {
	members, count := l.shuffled(l.stores), 1+l.IntN(max(1, len(l.stores)/2))
	if leader := l.leader(); l.IntN(2) == 0 {
		members = append([]*node{leader}, without(members, leader)...)
	}
	return members[:count]
}

func (l *lane) someCaches() []*node { return l.shuffled(l.caches)[:1+l.IntN(len(l.caches))] }

func (l *lane) restart(signal syscall.Signal, nodes []*node, whileDown func(*node)) {
	l.Println(signal, nodes)
	end(signal, nodes...)
	if whileDown != nil {
		each(nodes, whileDown)
	}
	l.linger()
	l.Println("start", nodes)
	each(nodes, (*node).start)
}

func (l *lane) pause(nodes []*node) {
	l.Println("pause", nodes)
	each(nodes, func(n *node) { n.signal(syscall.SIGSTOP) })
	l.linger()
	l.Println("thaw", nodes)
	each(nodes, func(n *node) { n.signal(syscall.SIGCONT) })
}

// awaitRecovery keeps bad disks to a minority: no more are made until these members serve again.
func (l *lane) awaitRecovery(nodes []*node) {
	for _, n := range nodes {
		for l.ctx.Err() == nil && n.running() && !n.ready() {
			l.wait(50 * time.Millisecond)
		}
	}
}

// outwait is awaitRecovery with a minute more after the time for faults, for a member whose fate must be known.
func (l *lane) outwait(n *node) (ready bool) {
	l.awaitRecovery([]*node{n})
	for deadline := time.Now().Add(time.Minute); n.running() && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if n.ready() {
			return true
		}
	}
	return false
}

func killMembers(l *lane)    { l.restart(syscall.SIGKILL, l.minority(), nil) }
func stopMembers(l *lane)    { l.restart(syscall.SIGTERM, l.minority(), nil) }
func killAllMembers(l *lane) { l.restart(syscall.SIGKILL, l.stores, nil) }
func pauseMembers(l *lane)   { l.pause(l.minority()) }
func killCaches(l *lane)     { l.restart(syscall.SIGKILL, l.someCaches(), nil) }
func killAllCaches(l *lane)  { l.restart(syscall.SIGKILL, slices.Concat(l.caches, l.edges), nil) }
func killOneCache(l *lane)   { l.restart(syscall.SIGKILL, l.shuffled(l.caches)[:1], nil) }
func stopCaches(l *lane)     { l.restart(syscall.SIGTERM, l.someCaches(), nil) }
func pauseCaches(l *lane)    { l.pause(l.someCaches()) }

// restartSecondMember has one of three members dead, and demands that a clean restart of another does not stop the store.
func restartSecondMember(l *lane) {
	l.awaitRecovery(l.stores)
	members := l.shuffled(l.stores)
	l.Println("kill", members[0])
	end(syscall.SIGKILL, members[0])
	defer members[0].start()
	for _, n := range members[1:] {
		if l.awaitRecovery(members[1:]); l.ctx.Err() != nil {
			return
		}
		l.restart(syscall.SIGTERM, []*node{n}, nil)
		if !l.outwait(n) {
			l.breaches = append(l.breaches, fmt.Sprintf("with %s dead, a clean restart of %s stopped the store", members[0], n))
		}
	}
}

func moveLeader(l *lane) {
	choice := l.IntN(len(l.stores))
	l.leader().ask(func(ctx context.Context, client *clientv3.Client) {
		list, err := client.MemberList(ctx)
		if err == nil {
			_, err = client.MoveLeader(ctx, list.Members[choice].ID)
		}
		l.Println("move the leader:", err)
	})
}

func (l *lane) wipe(n *node) {
	l.Println("wipe", n)
	n.wasWiped = true
	must(os.RemoveAll(n.data))
}

func (l *lane) copyDisk(n *node) {
	l.Println("copy the disk of", n)
	n.freeze()
	must(os.CopyFS(n.data+".old", os.DirFS(n.data)))
	n.signal(syscall.SIGCONT)
}

func (l *lane) putBackDisk(n *node) {
	l.Println("put back the old disk of", n)
	must(os.RemoveAll(n.data))
	must(os.Rename(n.data+".old", n.data))
}

func (n *node) dropOldDisk() { must(os.RemoveAll(n.data + ".old")) }

func wipeDisks(l *lane) {
	victims := l.minority()
	l.restart(syscall.SIGKILL, victims, l.wipe)
	l.awaitRecovery(victims)
}

// oldDisks gives a minority their disks of a moment ago, and half of the time restarts all others with them.
func oldDisks(l *lane) {
	victims := l.minority()
	l.awaitRecovery(victims)
	each(victims, l.copyDisk)
	l.linger()
	l.restart(syscall.SIGKILL, [][]*node{victims, l.stores}[l.IntN(2)], func(n *node) {
		if slices.Contains(victims, n) {
			l.putBackDisk(n)
		}
	})
	l.awaitRecovery(victims)
}

// forgetfulMajority has a bare majority acknowledge writes. One of it then forgets them, the rest of it dies,
// and the members that were away come back: a majority again, which must not go on without those writes.
func forgetfulMajority(l *lane) {
	l.awaitRecovery(l.stores)
	members := l.shuffled(l.stores)
	away, majority := members[:len(members)/2], members[len(members)/2:]
	forgetful := majority[0]
	l.copyDisk(forgetful)
	forget := []func(*node){l.putBackDisk, l.wipe}[l.IntN(2)]
	l.Println("cut off", away)
	lifts := []func(){l.impose(reset, away, majority), l.impose(reset, majority, away)}
	l.wait(4 * time.Second)
	l.Println("kill", majority)
	end(syscall.SIGKILL, majority...)
	forget(forgetful)
	forgetful.dropOldDisk()
	forgetful.start()
	for _, lift := range lifts {
		lift()
	}
	l.wait(4 * time.Second)
	l.Println("start", majority[1:])
	each(majority[1:], (*node).start)
	l.awaitRecovery(majority)
}

// damageDisk flips one bit of a member's data. It may repair that or refuse to start, and is then wiped.
func damageDisk(l *lane) {
	victims, choice := l.minority()[:1], l.Uint64()
	l.awaitRecovery(victims)
	l.restart(syscall.SIGKILL, victims, func(n *node) {
		var files []string
		must(filepath.WalkDir(n.data, func(path string, entry fs.DirEntry, err error) error {
			if info, _ := os.Stat(path); err == nil && !entry.IsDir() && info.Size() > 0 {
				files = append(files, path)
			}
			return err
		}))
		path := files[choice%uint64(len(files))]
		contents, err := os.ReadFile(path)
		must(err)
		for len(contents) > 1 && contents[len(contents)-1] == 0 {
			contents = contents[:len(contents)-1] // Space set aside holds nothing to damage.
		}
		offset := int64(choice >> 8 % uint64(len(contents)))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(err)
		_, err = file.WriteAt([]byte{contents[offset] ^ 4}, offset)
		must(err)
		must(file.Close())
		l.Println("damage", path, "at", offset)
	})
	l.wipeIfRefused(victims[0])
}

// wipeIfRefused lets a member that has just started on a doubtful disk either serve or exit.
func (l *lane) wipeIfRefused(n *node) {
	l.outwait(n)
	if !n.running() {
		l.wipe(n)
		n.start()
		l.awaitRecovery([]*node{n})
	}
}

// separate troubles the traffic from a to b, the other way, or both.
func (l *lane) separate(a, b []*node) {
	t, ways := []trouble{silence, silence, reset, delay}[l.IntN(4)], l.IntN(4)
	if ways != 0 {
		l.Println(t, "from", a, "to", b)
		defer l.impose(t, a, b)()
	}
	if ways != 1 {
		l.Println(t, "from", b, "to", a)
		defer l.impose(t, b, a)()
	}
	l.linger()
	l.Println("heal", a)
}

// partitionMembers leaves the caches in touch with both sides.
func partitionMembers(l *lane) {
	side := l.minority()
	l.separate(side, without(l.stores, side...))
}

func partitionWithCache(l *lane) {
	side := append(l.minority(), l.shuffled(l.caches)[0])
	l.separate(side, without(l.nodes(), side...))
}

// cutOneLink leaves the two members in touch with the rest.
func cutOneLink(l *lane) {
	one := l.minority()[:1]
	l.separate(one, l.shuffled(without(l.stores, one...))[:1])
}

func cutOffCaches(l *lane) {
	side := l.someCaches()
	l.separate(side, without(l.nodes(), side...))
}

// outlastHistory keeps caches from the store until what they missed is compacted and freed, but not so long
// that they send their watchers away. They must then refill under those watchers.
func outlastHistory(l *lane) {
	caches := l.caches[:2]
	l.Println("reset from", caches, "to the store")
	defer l.impose(reset, caches, l.stores)()
	l.wait(5 * time.Second)
	l.Println("heal", caches)
}

// refillSlowly restarts the caches behind slow links, so that the copy and the watch that corrects it drift apart.
func refillSlowly(l *lane) {
	slow := append(l.shuffled(l.stores)[:1+l.IntN(len(l.stores))], l.caches[1])
	l.Println("delay from", slow, "to the caches")
	defer l.impose(delay, slow, l.caches)()
	for range 3 {
		l.Println("kill and start", l.caches)
		end(syscall.SIGKILL, l.caches...)
		each(l.caches, (*node).start)
		l.wait(1500 * time.Millisecond)
	}
}

// startSlowly restarts caches behind narrow links, so that they answer for seconds before their copy is done.
func startSlowly(l *lane) {
	caches := append([]*node{l.caches[0]}, l.shuffled(l.caches[1:])[:l.IntN(len(l.caches))]...)
	l.Println("narrow from all to", caches)
	defer l.impose(narrow, l.nodes(), caches)()
	l.Println("kill and start", caches)
	end(syscall.SIGKILL, caches...)
	each(caches, (*node).start)
	l.wait(8 * time.Second)
	l.Println("widen", caches)
}
