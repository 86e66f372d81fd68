package harness

import (
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/peer"
)

// Tidemark is a cluster started by `tidemark up`.
type Tidemark struct {
	cluster.Description
	// Cache is its only cache, so that clients feel every restart.
	Cache      *Server
	Members    []*Server
	Kubeconfig string
}

// Up starts three stores and one cache.
func Up(t *testing.T, flags ...string) Tidemark {
	dir := t.TempDir()
	argv := []string{Tool("tidemark"), "up", "--data-dir", dir, "--base-port", strconv.Itoa(reservePorts(t)), "--caches", "1"}
	up := Background(t, "up", append(argv, flags...)...)
	t.Cleanup(func() { up.process.Stop(syscall.SIGTERM) })
	var description cluster.Description
	Eventually(t, func() (err error) {
		select {
		case <-up.process.Exited:
			t.Fatal("tidemark up exited")
		default:
		}
		description, err = cluster.Read(dir)
		return err
	})
	var members []*Server
	for _, store := range description.Stores {
		members = append(members, newServer(t, store, description))
	}
	return Tidemark{description, newServer(t, description.Caches[0], description), members, filepath.Join(dir, "kubeconfig")}
}

// NewCache describes a cache in front of upstream, without starting it.
func NewCache(t *testing.T, upstream ...string) *Server {
	port := reservePorts(t)
	return newServer(t, cluster.Node{
		Name: "cache",
		HTTP: "http://" + loopback(port),
		Etcd: "http://" + loopback(port+1),
		Argv: []string{
			Tool("tidemark"), "cache", "--upstream", strings.Join(upstream, ","),
			"--listen", loopback(port), "--etcd-listen", loopback(port + 1),
		},
	}, cluster.Description{})
}

// StartCache starts a cache in front of upstream.
func StartCache(t *testing.T, upstream ...string) *Server {
	return NewCache(t, upstream...).Launch().Await()
}

// NewEtcd describes the members of a real etcd cluster, without starting them.
func NewEtcd(t *testing.T, program string, size int) []*Server {
	port, dir := reservePorts(t), t.TempDir()
	var members []peer.Member
	for i := range size {
		members = append(members, peer.Member{Client: loopback(port + i), Raft: loopback(port + size + i)})
	}
	var servers []*Server
	for i := range size {
		node := peer.Etcd(Tool(program), members, i, dir)
		// At etcd's default of ten minutes, a barrier cannot lean on periodic progress.
		node.Argv = slices.DeleteFunc(node.Argv, func(flag string) bool { return strings.HasPrefix(flag, "--watch-progress") })
		servers = append(servers, newServer(t, node, cluster.Description{}))
	}
	return servers
}

// StartEtcd starts a cluster of the current etcd.
func StartEtcd(t *testing.T, size int) []*Server {
	members := NewEtcd(t, "etcd", size)
	for _, member := range members {
		member.Launch()
	}
	for _, member := range members {
		member.Await()
	}
	return members
}

// APIServer is an unmodified kube-apiserver.
type APIServer struct {
	*Server
	Client     *http.Client
	Kubeconfig string
}

// StartAPIServer starts a kube-apiserver that keeps its objects in stores, as JSON unless flags say otherwise.
func StartAPIServer(t *testing.T, stores []string, flags ...string) APIServer {
	dir := t.TempDir()
	require.NoError(t, peer.WriteCredentials(dir, []string{"127.0.0.1"}))
	trust := peer.Describe(dir)
	node, err := peer.APIServer(Tool("kube-apiserver"), "kube-apiserver", loopback(reservePorts(t)), stores, dir)
	require.NoError(t, err)
	node.Argv = append(node.Argv, flags...)
	client, err := trust.HTTPClient()
	require.NoError(t, err)

	return APIServer{newServer(t, node, trust).Launch().Await(), client, Kubeconfig(t, node.HTTP, trust)}
}

// Kubeconfig writes a kubeconfig for server with the certificates of trust, and returns its path.
func Kubeconfig(t *testing.T, server string, trust cluster.Description) string {
	path := filepath.Join(t.TempDir(), "kubeconfig")
	require.NoError(t, clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"test": {Server: server, CertificateAuthority: trust.CA}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{"test": {ClientCertificate: trust.Cert, ClientKey: trust.Key}},
		Contexts:       map[string]*clientcmdapi.Context{"test": {Cluster: "test", AuthInfo: "test"}},
		CurrentContext: "test",
	}, path))
	return path
}

// Kubectl is the start of a kubectl command line that shares no state with other tests.
func Kubectl(t *testing.T, kubeconfig string, args ...string) []string {
	return append([]string{Tool("kubectl"), "--kubeconfig", kubeconfig, "--cache-dir", t.TempDir()}, args...)
}

// EtcdClient connects etcd's own Go client to endpoints.
func EtcdClient(t *testing.T, trust cluster.Description, endpoints ...string) *clientv3.Client {
	config, err := trust.TLS()
	require.NoError(t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: config, Logger: zap.NewNop(), MaxCallSendMsgSize: 64 << 20})
	require.NoError(t, err, endpoints)
	t.Cleanup(func() { client.Close() })
	return client
}

// PlainEtcdClient is EtcdClient without TLS.
func PlainEtcdClient(t *testing.T, endpoints ...string) *clientv3.Client {
	return EtcdClient(t, cluster.Description{}, endpoints...)
}

// Writer connects to the cluster's stores.
func (c Tidemark) Writer(t *testing.T) *clientv3.Client {
	return EtcdClient(t, c.Description, c.Endpoints()...)
}
