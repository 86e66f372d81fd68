package harness

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/pki"
)

// Store is what a control plane keeps its objects in.
type Store string

// The stores that a control plane can run on.
const (
	OnEtcd     Store = "etcd"
	OnTidemark Store = "tidemark"
)

// Start starts a store of this kind. As in a kubeadm cluster, it has TLS and an authority of its own.
func (s Store) Start(t T, members int) cluster.Description {
	_, store := s.StartMembers(t, members)
	return store
}

// StartMembers is Start for a caller that also needs the processes.
func (s Store) StartMembers(t T, members int) ([]*Server, cluster.Description) {
	if s == OnTidemark {
		store := UpWith(t, TidemarkProgram(), 0, "--stores", strconv.Itoa(members), "--tls")
		return store.Members, store.Description
	}
	return StartEtcdWithTLS(t, members)
}

// StartEtcdWithTLS returns the members, and how a client reaches them.
func StartEtcdWithTLS(t T, members int) ([]*Server, cluster.Description) {
	servers := NewEtcd(t, "etcd", members)
	store := requireTLS(t, servers)
	return StartAll(servers), store
}

// requireTLS makes etcd's members take only clients of a new authority.
func requireTLS(t T, servers []*Server) cluster.Description {
	authority := pki.NewAuthority("etcd-ca")
	file := func(pem []byte) string { return WriteFile(t, string(pem)) }
	client, server := authority.Client("kube-apiserver-etcd-client"), authority.Server("etcd", hostsOf(Addresses(servers))...)
	store := cluster.Description{CA: file(authority.Cert), Cert: file(client.Cert), Key: file(client.Key)}
	for _, member := range servers {
		member.trust, member.Endpoint = store, "https://"+member.Address()
		member.Argv = append(slices.DeleteFunc(member.Argv, func(flag string) bool { return strings.Contains(flag, "-client-urls=") }),
			"--listen-client-urls="+member.Endpoint, "--advertise-client-urls="+member.Endpoint,
			"--client-cert-auth", "--trusted-ca-file="+store.CA, "--cert-file="+file(server.Cert), "--key-file="+file(server.Key))
		store.Stores = append(store.Stores, member.Node)
	}
	return store
}

func hostsOf(addresses []string) (hosts []string) {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		hosts = append(hosts, host)
	}
	return slices.Compact(hosts)
}

// FreeAddresses reserves count addresses on loopback.
func FreeAddresses(t T, count int) (addresses []string) {
	port := reservePorts(t)
	for i := range count {
		addresses = append(addresses, loopback(port+i))
	}
	return addresses
}

// tlsFlags gives the store's three files to the three flags, if it has TLS.
func tlsFlags(store cluster.Description, ca, cert, key string) []string {
	if store.CA == "" {
		return nil
	}
	return []string{ca, store.CA, cert, store.Cert, key, store.Key}
}

// ControlPlane is kube-apiserver as kubeadm sets it up: default storage, client certificates,
// service-account tokens, the node authorizer and RBAC, and an authority for front proxies.
type ControlPlane struct {
	Release
	Store      cluster.Description
	APIServers []*Server
	// Authority signs the servers' certificates and those of their clients.
	Authority *pki.Authority
	// Admin holds the files of a member of system:masters.
	Admin cluster.Description

	t   T
	dir string
}

// StartControlPlane starts count kube-apiservers on a store.
func (r Release) StartControlPlane(t T, store cluster.Description, count int, flags ...string) *ControlPlane {
	return r.newControlPlane(t, store, FreeAddresses(t, count), flags).start()
}

func (c *ControlPlane) start() *ControlPlane {
	// Servers that start together on an empty store race to create the `kubernetes` Service, and all can lose.
	first := c.APIServers[0].Launch().Await()
	client, err := c.Admin.HTTPClient()
	require.NoError(c.t, err)
	first.AwaitOK(client, "/api/v1/namespaces/default/services/kubernetes")
	StartAll(c.APIServers[1:])
	return c
}

// serviceNames are in every serving certificate that kubeadm issues.
var serviceNames = []string{"kubernetes", "kubernetes.default.svc"}

// newControlPlane describes a kube-apiserver at each address, without starting any.
func (r Release) newControlPlane(t T, store cluster.Description, addresses, flags []string) *ControlPlane {
	c := &ControlPlane{Release: r, Store: store, Authority: pki.NewAuthority("kubernetes"), t: t, dir: t.TempDir()}
	frontProxies := pki.NewAuthority("front-proxy-ca")
	c.save("ca", c.Authority.Pair)
	c.save("front-proxy-ca", frontProxies.Pair)
	c.save("front-proxy-client", frontProxies.Client("front-proxy-client"))
	c.save("server", c.Authority.Server("kube-apiserver", slices.Concat(hostsOf(addresses), serviceNames)...))
	c.Admin = c.Identity("kubernetes-super-admin", "system:masters")
	for i, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		c.APIServers = append(c.APIServers, newServer(t, cluster.Node{
			Name: fmt.Sprint("kube-apiserver-", i+1),
			HTTP: "https://" + address,
			Argv: slices.Concat([]string{
				r.Program("kube-apiserver"),
				"--bind-address=" + host, "--advertise-address=127.0.0.1", "--secure-port=" + port, "--permit-address-sharing",
				"--etcd-servers=" + strings.Join(store.Endpoints(), ","),
				"--tls-cert-file=" + c.File("server.crt"), "--tls-private-key-file=" + c.File("server.key"),
				"--client-ca-file=" + c.File("ca.crt"),
				"--authorization-mode=Node,RBAC", "--enable-admission-plugins=NodeRestriction",
				"--service-account-key-file=" + c.File("server.key"), "--service-account-signing-key-file=" + c.File("server.key"),
				"--service-account-issuer=https://kubernetes.default.svc.cluster.local",
				"--service-cluster-ip-range=10.96.0.0/12",
				"--requestheader-client-ca-file=" + c.File("front-proxy-ca.crt"), "--requestheader-allowed-names=front-proxy-client",
				"--requestheader-username-headers=X-Remote-User", "--requestheader-group-headers=X-Remote-Group",
				"--requestheader-extra-headers-prefix=X-Remote-Extra-",
				// No endpoint may point at loopback.
				"--endpoint-reconciler-type=none",
			}, tlsFlags(store, "--etcd-cafile", "--etcd-certfile", "--etcd-keyfile"), flags),
		}, c.Admin))
	}
	return c
}

// File is the path of one of the control plane's certificates or keys.
func (c *ControlPlane) File(name string) string { return filepath.Join(c.dir, name) }

func (c *ControlPlane) save(name string, pair pki.Pair) {
	require.NoError(c.t, pair.Save(c.File(name+".crt"), c.File(name+".key")))
}

// Identity issues a client certificate and writes it to files, for use with Kubeconfig.
func (c *ControlPlane) Identity(user string, groups ...string) cluster.Description {
	c.save(user, c.Authority.Client(user, groups...))
	return cluster.Description{CA: c.File("ca.crt"), Cert: c.File(user + ".crt"), Key: c.File(user + ".key")}
}

// Config is a client's configuration for server. An empty pair makes it anonymous.
func (c *ControlPlane) Config(server string, pair pki.Pair) *rest.Config {
	return &rest.Config{Host: server, TLSClientConfig: rest.TLSClientConfig{CAData: c.Authority.Cert, CertData: pair.Cert, KeyData: pair.Key}}
}

// AdminConfig is an administrator's configuration for server, with no limit on its rate of requests.
func (c *ControlPlane) AdminConfig(server string) *rest.Config {
	config := c.Config(server, c.Authority.Client("kubernetes-super-admin", "system:masters"))
	config.QPS, config.WarningHandler = -1, rest.NoWarnings{}
	return config
}

// URL is the first kube-apiserver's.
func (c *ControlPlane) URL() string { return c.APIServers[0].HTTP }

// StartCaches puts count caches in front of the control plane.
func (c *ControlPlane) StartCaches(count int, flags ...string) []*Server {
	c.GrantCachesTheirRights()
	return StartAll(c.NewCaches(count, flags...))
}

// NewCaches describes count caches, without starting any.
func (c *ControlPlane) NewCaches(count int, flags ...string) []*Server {
	return c.newCachesAt(FreeAddresses(c.t, count), flags)
}

// GrantCachesTheirRights applies the file that we ship for that.
func (c *ControlPlane) GrantCachesTheirRights() {
	MustRun(c.t, "", Kubectl(c.t, Kubeconfig(c.t, c.URL(), c.Admin), "apply", "-f", InRepository("deploy/kubernetes/rights.yaml"))...)
}

// newCachesAt describes a cache at each address, without starting any.
func (c *ControlPlane) newCachesAt(addresses, flags []string) (caches []*Server) {
	kubeconfig := Kubeconfig(c.t, c.URL(), c.Identity("tidemark"))
	var apiServers []string
	for _, server := range c.APIServers {
		apiServers = append(apiServers, server.HTTP)
	}
	for i, address := range addresses {
		caches = append(caches, newServer(c.t, cluster.Node{
			Name: fmt.Sprint("cache-", i+1),
			HTTP: "https://" + address,
			Argv: slices.Concat([]string{
				TidemarkProgram(), "cache", "--listen", address, "--upstream", strings.Join(c.Store.Endpoints(), ","),
				"--ca", c.File("ca.crt"), "--cert", c.File("server.crt"), "--key", c.File("server.key"),
				"--kubeconfig", kubeconfig, "--apiservers", strings.Join(apiServers, ","),
				"--proxy-client-cert", c.File("front-proxy-client.crt"), "--proxy-client-key", c.File("front-proxy-client.key"),
			}, tlsFlags(c.Store, "--upstream-ca", "--upstream-cert", "--upstream-key"), flags),
		}, c.Admin))
	}
	return caches
}

// StartComponent starts the release's kube-controller-manager or kube-scheduler, with kubeadm's identity for it.
func (c *ControlPlane) StartComponent(name, server string, flags ...string) *Server {
	kubeconfig := Kubeconfig(c.t, server, c.Identity("system:"+name))
	return Background(c.t, name, append([]string{c.Program(name), "--kubeconfig", kubeconfig, "--secure-port=0"}, flags...)...)
}

// StartBalancer gives the servers one URL. It relays each TCP connection to a random server that accepts it.
func StartBalancer(t T, servers []*Server) string {
	listener, err := net.Listen("tcp", loopback(0))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := DialAny(Addresses(servers))
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return "https://" + listener.Addr().String()
}

// Addresses lists the HOST:PORT of each server.
func Addresses(servers []*Server) (addresses []string) {
	for _, server := range servers {
		addresses = append(addresses, server.Address())
	}
	return addresses
}

// DialAny tries the addresses in a random order, and fails only if all of them refuse.
func DialAny(addresses []string) (connection net.Conn, err error) {
	err = syscall.ECONNREFUSED
	for _, i := range rand.Perm(len(addresses)) {
		if connection, err = net.Dial("tcp", addresses[i]); err == nil {
			break
		}
	}
	return connection, err
}
