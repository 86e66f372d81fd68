// Command etcd is the current etcd server, built from its Go module because
// the packaged ones are too old to prove freshness. It takes etcd's own flags.
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() {
	etcdmain.Main(os.Args)
}
