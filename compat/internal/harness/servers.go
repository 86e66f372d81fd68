package harness

import (
	"cmp"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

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
	// Cache is its first cache. By default it is the only one, so that clients feel every restart.
	Cache      *Server
	AllCaches  []*Server
	Members    []*Server
	Kubeconfig string
}

// TidemarkProgram is the build under test: the one that compat/run put in place, unless $TIDEMARK names another.
func TidemarkProgram() string { return cmp.Or(os.Getenv("TIDEMARK"), Tool("tidemark")) }

// Up starts three stores and one cache.
func Up(t T, flags ...string) Tidemark {
	return UpWith(t, TidemarkProgram(), 1, flags...)
}

// UpWith starts a cluster with the `up` of program, which is Tidemark or the peer's launcher.
func UpWith(t T, program string, caches int, flags ...string) Tidemark {
	dir := t.TempDir()
	argv := []string{program, "up", "--data-dir", dir, "--base-port", strconv.Itoa(reservePorts(t)), "--caches", strconv.Itoa(caches)}
	up := Background(t, "up", append(argv, flags...)...)
	t.Cleanup(up.Terminate)
	started := Tidemark{Kubeconfig: filepath.Join(dir, "kubeconfig")}
	Eventually(t, func() (err error) {
		select {
		case <-up.process.Exited:
			t.Fatal(program, " up exited")
		default:
		}
		started.Description, err = cluster.Read(dir)
		return err
	})
	for _, store := range started.Stores {
		started.Members = append(started.Members, newServer(t, store, started.Description))
	}
	for _, cache := range started.Caches {
		started.AllCaches = append(started.AllCaches, newServer(t, cache, started.Description))
		started.Cache = started.AllCaches[0]
	}
	return started
}

// NewCache describes a cache in front of upstream, without starting it.
func NewCache(t T, upstream ...string) *Server {
	port := reservePorts(t)
	return newServer(t, cluster.Node{
		Name: "cache",
		HTTP: "http://" + loopback(port),
		Etcd: "http://" + loopback(port+1),
		Argv: []string{
			TidemarkProgram(), "cache", "--upstream", strings.Join(upstream, ","),
			"--listen", loopback(port), "--etcd-listen", loopback(port + 1),
		},
	}, cluster.Description{})
}

// StartCache starts a cache in front of upstream.
func StartCache(t T, upstream ...string) *Server {
	return NewCache(t, upstream...).Launch().Await()
}

// NewEtcd describes the members of a real etcd cluster, without starting them.
func NewEtcd(t T, program string, size int) []*Server {
	port, dir := reservePorts(t), t.TempDir()
	var members []peer.Member
	for i := range size {
		members = append(members, peer.Member{Client: loopback(port + i), Raft: loopback(port + size + i)})
	}
	return newEtcdAt(t, program, members, dir)
}

func newEtcdAt(t T, program string, members []peer.Member, dir string) []*Server {
	var servers []*Server
	for i := range members {
		node := peer.Etcd(Tool(program), members, i, dir)
		// At etcd's default of ten minutes, a barrier cannot lean on periodic progress.
		node.Argv = slices.DeleteFunc(node.Argv, func(flag string) bool { return strings.HasPrefix(flag, "--watch-progress") })
		servers = append(servers, newServer(t, node, cluster.Description{}))
	}
	return servers
}

// StartEtcd starts a cluster of the current etcd.
func StartEtcd(t T, size int) []*Server {
	return StartAll(NewEtcd(t, "etcd", size))
}

// APIServer is an unmodified kube-apiserver.
type APIServer struct {
	*Server
	Client     *http.Client
	Kubeconfig string
}

// Release is a minor version of Kubernetes whose servers compat/install put in place.
type Release string

// The oldest and the newest release that are tested.
const (
	Oldest Release = "1.34"
	Newest Release = "1.37"
)

// Releases are all that are tested.
var Releases = []Release{Oldest, Newest}

// Program is the path of one of the release's servers.
func (r Release) Program(name string) string {
	return InRepository("compat/.tools/kubernetes-" + string(r) + "/" + name)
}

// StartAPIServer starts the oldest kube-apiserver.
func StartAPIServer(t T, stores []string, flags ...string) APIServer {
	return Oldest.StartAPIServer(t, stores, flags...)
}

// StartAPIServer starts a kube-apiserver that lets anyone do anything.
// It keeps its objects in stores, as JSON unless flags say otherwise.
func (r Release) StartAPIServer(t T, stores []string, flags ...string) APIServer {
	dir := t.TempDir()
	require.NoError(t, peer.WriteCredentials(dir, []string{"127.0.0.1"}))
	trust := peer.Describe(dir)
	node, err := peer.APIServer(r.Program("kube-apiserver"), "kube-apiserver", loopback(reservePorts(t)), stores, dir)
	require.NoError(t, err)
	node.Argv = append(node.Argv, flags...)
	client, err := trust.HTTPClient()
	require.NoError(t, err)

	return APIServer{newServer(t, node, trust).Launch().Await(), client, Kubeconfig(t, node.HTTP, trust)}
}

// Kubeconfig writes a kubeconfig for server with the certificates of trust, and returns its path.
func Kubeconfig(t T, server string, trust cluster.Description) string {
	return kubeconfig(t, server, trust.CA, clientcmdapi.AuthInfo{ClientCertificate: trust.Cert, ClientKey: trust.Key})
}

// TokenKubeconfig is Kubeconfig for the holder of a bearer token.
func TokenKubeconfig(t T, server, caFile, token string) string {
	return kubeconfig(t, server, caFile, clientcmdapi.AuthInfo{Token: token})
}

func kubeconfig(t T, server, caFile string, user clientcmdapi.AuthInfo) string {
	path := filepath.Join(t.TempDir(), "kubeconfig")
	require.NoError(t, clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"test": {Server: server, CertificateAuthority: caFile}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{"test": &user},
		Contexts:       map[string]*clientcmdapi.Context{"test": {Cluster: "test", AuthInfo: "test"}},
		CurrentContext: "test",
	}, path))
	return path
}

// Kubectl is the start of a kubectl command line that shares no state with other tests.
func Kubectl(t T, kubeconfig string, args ...string) []string {
	return append([]string{Tool("kubectl"), "--kubeconfig", kubeconfig, "--cache-dir", t.TempDir()}, args...)
}

// EtcdClient connects etcd's own Go client to endpoints.
func EtcdClient(t T, trust cluster.Description, endpoints ...string) *clientv3.Client {
	config, err := trust.TLS()
	require.NoError(t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: config, Logger: zap.NewNop(), MaxCallSendMsgSize: 64 << 20})
	require.NoError(t, err, endpoints)
	t.Cleanup(func() { client.Close() })
	return client
}

// PlainEtcdClient is EtcdClient without TLS.
func PlainEtcdClient(t T, endpoints ...string) *clientv3.Client {
	return EtcdClient(t, cluster.Description{}, endpoints...)
}

// Writer connects to the cluster's stores.
func (c Tidemark) Writer(t T) *clientv3.Client {
	return EtcdClient(t, c.Description, c.Endpoints()...)
}
