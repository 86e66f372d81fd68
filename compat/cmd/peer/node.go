package main

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"

	"tidemark/compat/internal/peer"
)

// raftPortOffset places an etcd's Raft port, so that one address describes a member.
const raftPortOffset = 10

func credentials(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("credentials", flag.ExitOnError)
	dir := flags.String("dir", "peer-credentials", "where ca.pem, cert.pem and key.pem go; copy it to every machine")
	hosts := flags.String("hosts", "127.0.0.1", "the kube-apiservers' names or addresses, comma-separated")
	_ = flags.Parse(args)
	return peer.WriteCredentials(*dir, strings.Split(*hosts, ","))
}

func store(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("store", flag.ExitOnError)
	addresses := flags.String("members", "127.0.0.1:7500", "every etcd's HOST:PORT, comma-separated; Raft uses PORT+10")
	index := flags.Int("index", 0, "which member this is, from 0")
	dataDir := flags.String("data-dir", "peer-data", "where its data goes")
	_ = flags.Parse(args)
	var members []peer.Member
	for address := range strings.SplitSeq(*addresses, ",") {
		// etcd and kube-apiserver bind only to numeric addresses.
		client, err := net.ResolveTCPAddr("tcp", address)
		if err != nil {
			return err
		}
		raft := net.JoinHostPort(client.IP.String(), strconv.Itoa(client.Port+raftPortOffset))
		members = append(members, peer.Member{Client: client.String(), Raft: raft})
	}
	if *index < 0 || *index >= len(members) {
		return fmt.Errorf("--index %d names none of the %d members", *index, len(members))
	}
	return become(peer.Etcd(sibling("etcd"), members, *index, *dataDir).Argv)
}

func cache(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("cache", flag.ExitOnError)
	listen := flags.String("listen", "127.0.0.1:7520", "HOST:PORT; whoever reaches it may read and write everything")
	upstream := flags.String("upstream", "http://127.0.0.1:7500", "the etcds' URLs, comma-separated")
	dir := flags.String("credentials", "peer-credentials", "the directory that `peer credentials` wrote")
	_ = flags.Parse(args)
	address, err := net.ResolveTCPAddr("tcp", *listen)
	if err != nil {
		return err
	}
	server, err := peer.APIServer(sibling("kube-apiserver"), "apiserver", address.String(), strings.Split(*upstream, ","), *dir)
	if err != nil {
		return err
	}
	return become(peer.Tuned(server, 0.85).Argv)
}

// become replaces this process, so that its id is the node's.
func become(argv []string) error {
	return syscall.Exec(argv[0], argv, os.Environ())
}
