package faults

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// replaceMember kills a member for good, and adds an empty one with a new name at its address.
func replaceMember(l *lane) { l.removeAndAdd(true) }

// readdMember removes a member and adds it again, with the data that it has.
func readdMember(l *lane) { l.removeAndAdd(false) }

func (n *node) memberName() *string { return &n.argv[slices.Index(n.argv, "--name")+1] }

func (l *lane) removeAndAdd(afresh bool) {
	l.awaitRecovery(l.stores)
	if l.ctx.Err() != nil {
		return
	}
	n := l.minority()[0]
	name := n.memberName()
	old, successor := *name, *name
	end(syscall.SIGKILL, n)
	if afresh {
		successor = fmt.Sprintf("%s-%08x", n, l.Uint32())
		l.wipe(n)
	}
	l.Println("replace", old, "with", successor)
	l.changeMembers(n, func(list []string) bool { return !slices.Contains(list, old) }, "remove", old)
	l.changeMembers(n, func(list []string) bool { return slices.Contains(list, successor) }, "add", successor, "http://"+n.ip+proxyPort)
	*name = successor
	for _, other := range l.stores {
		list := &other.argv[slices.Index(other.argv, "--members")+1]
		*list = strings.Replace(*list, old+"=", successor+"=", 1)
	}
	n.start()
	l.awaitVote(n)
}

// suspendMember takes the vote from one of three members, and demands that the store then outlives a crash of the
// others. The member comes back with its data, with an old copy of that, or with none.
func suspendMember(l *lane) {
	l.awaitRecovery(l.stores)
	if l.ctx.Err() != nil {
		return
	}
	n := l.minority()[0]
	others := l.shuffled(without(l.stores, n))
	l.copyDisk(n)
	l.linger()
	l.Println("suspend", n)
	end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[l.IntN(2)], n)
	l.changeMembers(n, hasLearner, "suspend", *n.memberName())
	crashed := others[:1+l.IntN(len(others))]
	l.restart(syscall.SIGKILL, crashed, nil)
	if !l.outwait(crashed[0]) {
		l.breaches = append(l.breaches, fmt.Sprintf("with %s suspended, a crash of %s stopped the store", n, crashed))
	}
	l.linger()
	[]func(*node){l.putBackDisk, l.wipe, func(*node) {}}[l.IntN(3)](n)
	n.dropOldDisk()
	l.Println("bring back", n)
	n.start()
	l.awaitVote(n)
}

// member runs `tidemark member` at all members but one.
func (l *lane) member(absent *node, arguments ...string) (string, error) {
	endpoints := strings.Join(urls(without(l.stores, absent), etcdPort), ",")
	output, err := exec.Command(absent.argv[0], slices.Concat([]string{"member"}, arguments, []string{"--endpoints", endpoints})...).CombinedOutput()
	return string(output), err
}

func hasLearner(list []string) bool { return strings.Contains(strings.Join(list, " "), "learner") }

// changeMembers repeats a command until it succeeds. One that failed may have taken effect, which the words of `member list` then show.
func (l *lane) changeMembers(absent *node, isDone func(list []string) bool, change ...string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		output, err := l.member(absent, change...)
		l.Printf("%v: %.200q", change, output)
		if err == nil {
			return
		}
		if list, err := l.member(absent, "list"); err == nil && isDone(strings.Fields(list)) {
			return
		}
	}
	l.breaches = append(l.breaches, fmt.Sprintf("member %v failed for a minute", change))
}

// awaitVote waits for a member that has just joined. Until it votes, the loss of another disk is not that of a minority.
func (l *lane) awaitVote(n *node) {
	l.awaitRecovery([]*node{n})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if list, err := l.member(n, "list"); err == nil && !hasLearner(strings.Fields(list)) {
			return
		}
	}
	l.breaches = append(l.breaches, fmt.Sprintf("%s did not become a voter within a minute", *n.memberName()))
}
