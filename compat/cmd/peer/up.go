package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/peer"
)

// up mirrors `tidemark up`: same flags, same cluster.json, same behaviour when a node dies.
// Arguments after "--" go to every kube-apiserver.
func up(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("up", flag.ExitOnError)
	dataDir := flags.String("data-dir", "peer-data", "where data, logs and cluster.json go")
	basePort := flags.Int("base-port", 7500, "the first of 100 loopback ports")
	stores := flags.Int("stores", 3, "how many etcds")
	caches := flags.Int("caches", 3, "how many kube-apiservers")
	program := flags.String("kube-apiserver", sibling("kube-apiserver"), "the program to run")
	_ = flags.Parse(args)
	dir, err := filepath.Abs(*dataDir)
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(cluster.Path(dir)), peer.WriteCredentials(dir, []string{"127.0.0.1"})); err != nil {
		return err
	}
	address := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", *basePort+offset) }

	description := peer.Describe(dir)
	var members []peer.Member
	for i := range *stores {
		members = append(members, peer.Member{Client: address(i), Raft: address(raftPortOffset + i)})
	}
	for i := range members {
		description.Stores = append(description.Stores, peer.Etcd(sibling("etcd"), members, i, dir))
	}
	for i := range *caches {
		name := fmt.Sprintf("apiserver-%d", i+1)
		server, err := peer.APIServer(*program, name, address(20+i), description.Endpoints(), dir)
		if err != nil {
			return err
		}
		// The other half of the memory is for the etcds and the benchmark.
		server = peer.Tuned(server, 0.5/float64(*caches))
		server.Argv = append(server.Argv, flags.Args()...)
		description.Caches = append(description.Caches, server)
	}

	client, err := description.HTTPClient()
	if err != nil {
		return err
	}
	for _, tier := range [][]cluster.Node{description.Stores, description.Caches} {
		var processes []*cluster.Process
		for i := range tier {
			process, err := tier[i].Start(dir)
			if err != nil {
				return err
			}
			// A kube-apiserver with open watches takes a minute to stop politely.
			defer process.Stop(os.Kill)
			processes = append(processes, process)
		}
		for i, process := range processes {
			if err := process.AwaitOK(ctx, client, tier[i].URL()+"/readyz"); err != nil {
				return err
			}
		}
	}
	if err := description.Write(dir); err != nil {
		return err
	}
	fmt.Println("ready:", cluster.Path(dir))
	<-ctx.Done()
	return nil
}
