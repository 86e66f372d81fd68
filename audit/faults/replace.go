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

func (l *lane) removeAndAdd(afresh bool) {
	l.awaitRecovery(l.stores)
	if l.ctx.Err() != nil {
		return
	}
	n := l.minority()[0]
	name := &n.argv[slices.Index(n.argv, "--name")+1]
	old, successor := *name, *name
	end(syscall.SIGKILL, n)
	if afresh {
		successor = fmt.Sprintf("%s-%08x", n, l.Uint32())
		l.wipe(n)
	}
	l.Println("replace", old, "with", successor)
	endpoints := strings.Join(urls(without(l.stores, n), etcdPort), ",")
	member := func(arguments ...string) (string, error) {
		output, err := exec.Command(n.argv[0], slices.Concat([]string{"member"}, arguments, []string{"--endpoints", endpoints})...).CombinedOutput()
		return string(output), err
	}
	// A command that failed may have taken effect, so it is repeated until the list shows that it has.
	until := func(name string, listed bool, change ...string) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			output, err := member(change...)
			l.Printf("%v: %.200q", change, output)
			if err == nil {
				return
			}
			if list, err := member("list"); err == nil && slices.Contains(strings.Fields(list), name) == listed {
				return
			}
		}
		l.breaches = append(l.breaches, fmt.Sprintf("member %v failed for a minute", change))
	}
	until(old, false, "remove", old)
	until(successor, true, "add", successor, "http://"+n.ip+proxyPort)
	*name = successor
	for _, other := range l.stores {
		list := &other.argv[slices.Index(other.argv, "--members")+1]
		*list = strings.Replace(*list, old+"=", successor+"=", 1)
	}
	n.start()
	l.awaitRecovery([]*node{n})
	// A learner is ready before it has a vote. Until then, the loss of another disk is not that of a minority.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if list, err := member("list"); err == nil && !strings.Contains(list, "learner") {
			return
		}
	}
	l.breaches = append(l.breaches, fmt.Sprintf("%s did not become a voter within a minute", successor))
}
