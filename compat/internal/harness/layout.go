package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/peer"
	"tidemark/compat/internal/pki"
)

// Hosts names the machine of each server. A machine may be named more than once.
type Hosts struct{ Etcds, APIServers, Caches []string }

// layout is what a benchmark needs to know about servers that it does not start.
type layout struct {
	Release            Release
	Store, Admin       cluster.Description
	Authority          pki.Pair
	APIServers, Caches []cluster.Node
}

func layoutFile(dir string) string { return filepath.Join(dir, "layout.json") }

// lasting is a T whose temporary directories lie in dir, and stay.
type lasting struct {
	T
	dir string
}

func (l lasting) TempDir() string {
	dir, err := os.MkdirTemp(l.dir, "")
	require.NoError(l, err)
	// This removes only those that have stayed empty.
	l.Cleanup(func() { _ = os.Remove(dir) })
	return dir
}

// listenFlag matches the host that a server listens on. None of them takes a name there.
var listenFlag = regexp.MustCompile(`(--listen-\w+-urls=\w+://|--bind-address=|--listen' ')[^:']+`)

// WriteLayout fills dir with the keys of a control plane with caches in front, and with a script for each server, which takes further flags.
// The servers take one port each from firstPort on, and etcd two. It keeps its data where its script is run.
func (r Release) WriteLayout(t T, dir string, hosts Hosts, firstPort int) {
	keys := filepath.Join(dir, "keys")
	require.NoError(t, os.MkdirAll(keys, 0o700))
	t = lasting{t, keys}
	at := func(hosts []string) (addresses []string) {
		for _, host := range hosts {
			addresses = append(addresses, net.JoinHostPort(host, fmt.Sprint(firstPort)))
			firstPort++
		}
		return addresses
	}
	var members []peer.Member
	for _, host := range hosts.Etcds {
		addresses := at([]string{host, host})
		members = append(members, peer.Member{Client: addresses[0], Raft: addresses[1]})
	}
	etcds := newEtcdAt(t, "etcd", members, ".")
	plane := r.newControlPlane(t, requireTLS(t, etcds), at(hosts.APIServers), nil)
	// The caches show the same certificate.
	plane.save("server", plane.Authority.Server("kube-apiserver", slices.Concat(hosts.APIServers, hosts.Caches, serviceNames)...))
	writeScripts := func(servers []*Server) (nodes []cluster.Node) {
		for _, server := range servers {
			var quoted []string
			for _, argument := range server.Argv {
				quoted = append(quoted, "'"+strings.ReplaceAll(argument, "'", `'\''`)+"'")
			}
			command := listenFlag.ReplaceAllString(strings.Join(quoted, " "), "${1}0.0.0.0")
			require.NoError(t, os.WriteFile(filepath.Join(dir, server.Name), fmt.Appendf(nil, "#!/bin/sh\nexec %s \"$@\"\n", command), 0o700))
			nodes = append(nodes, server.Node)
		}
		return nodes
	}
	writeScripts(etcds)
	text, err := json.Marshal(layout{r, plane.Store, plane.Admin, plane.Authority.Pair, writeScripts(plane.APIServers), writeScripts(plane.newCachesAt(at(hosts.Caches), nil))})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(layoutFile(dir), text, 0o600))
}

// ReadLayout describes the servers that WriteLayout laid out in dir. They cannot be started or stopped from here.
func ReadLayout(t T, dir string) (plane *ControlPlane, caches []*Server) {
	var saved layout
	text, err := os.ReadFile(layoutFile(dir))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &saved))
	authority, err := pki.AuthorityOf(saved.Authority)
	require.NoError(t, err)
	describe := func(nodes []cluster.Node) (servers []*Server) {
		for _, node := range nodes {
			servers = append(servers, newServer(t, node, saved.Admin))
		}
		return servers
	}
	return &ControlPlane{saved.Release, saved.Store, describe(saved.APIServers), authority, saved.Admin, t, t.TempDir()}, describe(saved.Caches)
}

// AwaitElsewhere returns once servers that somebody else starts are ready.
func AwaitElsewhere(servers []*Server) {
	for _, server := range servers {
		server.t.Logf("waiting for %s", server.Name)
		client, err := server.trust.HTTPClient()
		require.NoError(server.t, err)
		ctx, cancel := context.WithTimeout(server.t.Context(), 10*time.Minute)
		require.NoError(server.t, new(cluster.Process).AwaitOK(ctx, client, server.URL()+"/readyz"))
		cancel()
	}
}
