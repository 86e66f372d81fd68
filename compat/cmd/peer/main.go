// Command peer runs the system that Tidemark is measured against: kube-apiserver on etcd.
// It expects both programs beside itself, where compat/install puts them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

const usage = `usage: peer COMMAND [flags]   (peer COMMAND -h lists the flags)

On one machine:
  up           start three etcds and three kube-apiservers, and write cluster.json

One node per machine:
  credentials  issue the files that every kube-apiserver and client needs
  store        become one etcd
  cache        become one kube-apiserver
`

func main() {
	commands := map[string]func(context.Context, []string) error{
		"up": up, "credentials": credentials, "store": store, "cache": cache,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprint(os.Stderr, usage)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := commands[os.Args[1]](ctx, os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "peer:", err)
		os.Exit(1)
	}
}

// sibling is the path of a program installed beside this one.
func sibling(name string) string {
	self, err := os.Executable()
	if err != nil {
		panic(err)
	}
	return filepath.Join(filepath.Dir(self), name)
}
