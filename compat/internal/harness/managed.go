package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/cluster"
)

// Managed is a control plane that gives the caches only its API, behind one balancer.
type Managed struct {
	*ControlPlane
	Balancer string
	// Certificates are those of the caches.
	Certificates cluster.Description
}

// Install applies deploy/kubernetes as docs/managed-kubernetes.md says. It starts no cache.
func (c *ControlPlane) Install() *Managed {
	manifests := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(manifests, os.DirFS(InRepository("deploy/kubernetes"))))
	files := filepath.Join(manifests, "cache", "pki")
	require.NoError(c.t, os.RemoveAll(files))
	MustRun(c.t, "", TidemarkProgram(), "certs", "--dir", files, "--cache", "tidemark=tidemark.tidemark.svc,127.0.0.1")
	m := &Managed{c, StartBalancer(c.t, c.APIServers), cluster.Description{CA: files + "/ca.crt", Cert: files + "/tidemark.crt", Key: files + "/tidemark.key"}}
	if c.Release == Oldest {
		manifests = filepath.Join(manifests, "cache")
	}
	m.Kubectl("apply -k " + manifests)
	return m
}

// For gives the same cluster to a subtest, so that the caches which that starts end with it, and free their ports.
func (m *Managed) For(t T) *Managed {
	plane, managed := *m.ControlPlane, *m
	plane.t, managed.ControlPlane = t, &plane
	return &managed
}

// Kubectl runs as an administrator, straight at kube-apiserver.
func (m *Managed) Kubectl(args string) string {
	return strings.TrimSpace(MustRun(m.t, "", Kubectl(m.t, Kubeconfig(m.t, m.Balancer, m.Admin), strings.Fields(args)...)...))
}

// StartCaches starts caches with the token of the manifests' service account.
func (m *Managed) StartCaches(count int, flags ...string) []*Server {
	kubeconfig := TokenKubeconfig(m.t, m.Balancer, m.File("ca.crt"), m.Kubectl("create token -n tidemark tidemark"))
	flags = append(tlsFlags(m.Certificates, "--ca", "--cert", "--key"), flags...)
	var caches []*Server
	for range count {
		cache := m.NewCache()
		cache.Argv = slices.Concat([]string{TidemarkProgram(), "cache", "--listen", cache.Address(), "--kubeconfig", kubeconfig}, flags)
		caches = append(caches, cache)
	}
	return StartAll(caches)
}

// NewCache describes a cache that has an address, and no command line yet.
func (m *Managed) NewCache() *Server {
	port := reservePorts(m.t)
	return newServer(m.t, cluster.Node{Name: fmt.Sprint("cache-", port), HTTP: "https://" + loopback(port)}, m.Certificates)
}

// NewReader makes the service account default/reader, which may read everything, and returns a token of it.
func (m *Managed) NewReader() string {
	m.Kubectl("create serviceaccount reader")
	m.Kubectl("create clusterrole reader --verb=get,list,watch --resource=*.*")
	m.Kubectl("create clusterrolebinding reader --clusterrole=reader --serviceaccount=default:reader")
	return m.Kubectl("create token reader")
}

// TokenConfig is the configuration of a client that trusts both kube-apiserver and the caches.
func (m *Managed) TokenConfig(server, token string) *rest.Config {
	ours, err := os.ReadFile(m.Certificates.CA)
	require.NoError(m.t, err)
	return &rest.Config{Host: server, BearerToken: token, QPS: -1, TLSClientConfig: rest.TLSClientConfig{CAData: slices.Concat(m.Authority.Cert, ours)}}
}
