package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	clientcmd "k8s.io/client-go/tools/clientcmd/api/v1"

	"tidemark/audit/clients"
)

const raftPort = ":7702"

// startKubernetes runs a control plane on the running members, as kubeadm sets it up, and three caches in front of it.
func (c *cluster) startKubernetes(ctx context.Context, binary string, s Scenario) *clients.ControlPlane {
	file := c.file
	ca, frontProxies := newAuthority(file("ca")), newAuthority(file("front-proxy-ca"))
	save(ca.issue("kube-apiserver", nil, c.subnet), file("server"))
	save(ca.issue("admin", []string{"system:masters"}, ""), file("admin"))
	save(frontProxies.issue("front-proxy-client", nil, ""), file("front-proxy-client"))
	// The two authorities have one name, so the caches must try the clients' at kube-apiserver.
	must(exec.Command(binary, "certs", "--probe", "--dir", c.directory).Run())
	c.client.Transport.(*http.Transport).TLSClientConfig = ca.certify("admin", "system:masters")

	gateway := &clients.ControlPlane{Certify: ca.certify}
	for range 2 {
		n := c.add(ctx, &c.apiServers, "kube-apiserver", etcdPort)
		n.url, n.foreign = "https://"+n.ip+etcdPort, true
		n.argv = []string{
			s.tool("kubernetes-" + s.Kubernetes + "/kube-apiserver"), "--bind-address", n.ip, "--advertise-address", n.ip, "--secure-port", etcdPort[1:],
			"--etcd-servers", strings.Join(urls(c.stores, etcdPort), ","), "--etcd-compaction-interval=0", "--endpoint-reconciler-type=none",
			"--tls-cert-file", file("server.crt"), "--tls-private-key-file", file("server.key"), "--client-ca-file", file("ca.crt"),
			"--authorization-mode=Node,RBAC", "--disable-admission-plugins=ServiceAccount", "--service-cluster-ip-range=10.96.0.0/12",
			"--service-account-key-file", file("server.key"), "--service-account-signing-key-file", file("server.key"), "--service-account-issuer=audit",
			"--requestheader-client-ca-file", file("front-proxy-ca.crt"), "--requestheader-allowed-names=front-proxy-client", "--permit-address-sharing",
			"--requestheader-username-headers=X-Remote-User", "--requestheader-group-headers=X-Remote-Group", "--requestheader-extra-headers-prefix=X-Remote-Extra-",
		}
		// Two that start together on an empty store race to create the same objects.
		n.start()
		n.awaitStart()
		gateway.APIServers = append(gateway.APIServers, n.url)
	}

	c.writeKubeconfig("kubeconfig", "")
	c.kubectl(s, clients.SetUp, "create", "--validate=false", "-f", "-", "-f", filepath.Join(s.Repository, "deploy/kubernetes/rights.yaml"))
	gateway.Token = c.kubectl(s, "", "create", "token", "agent", "--namespace", "ns1")
	if s.APIOnly {
		c.kubectl(s, "", "create", "namespace", "tidemark")
		c.kubectl(s, "", "create", "--validate=false", "-f", filepath.Join(s.Repository, "deploy/kubernetes/cache/permissions.yaml"))
		c.writeKubeconfig("api-only", c.kubectl(s, "", "create", "token", "tidemark", "--namespace", "tidemark"))
	}
	c.addGateways(ctx, binary, s)
	each(c.caches, (*node).start)
	return gateway
}

// addGateways has the first cache get every read reviewed. The others decide by their own copies if they read etcd.
// The third cannot leave its member or its kube-apiserver.
func (c *cluster) addGateways(ctx context.Context, binary string, s Scenario) {
	for i := range 3 {
		stores, apiServers := c.stores, c.apiServers
		if i == 2 {
			stores, apiServers = stores[:1], apiServers[:1]
		}
		flags := slices.Concat([]string{
			"--kubeconfig", c.file("kubeconfig"), "--proxy-client-cert", c.file("front-proxy-client.crt"), "--proxy-client-key", c.file("front-proxy-client.key"),
		}, []string{"--authorization-mode=Node,RBAC"}[:min(i, 1)])
		if s.APIOnly {
			stores, flags = nil, []string{"--kubeconfig", c.file("api-only")}
		}
		n := c.addCache(ctx, &c.caches, "cache", binary, stores, slices.Concat([]string{
			"--ca", c.file("ca.crt"), "--cert", c.file("server.crt"), "--key", c.file("server.key"),
			"--apiservers", strings.ReplaceAll(strings.Join(urls(apiServers, proxyPort), ","), "http:", "https:"),
		}, flags, s.CacheFlags))
		n.url = "https://" + n.ip + httpPort
	}
}

func (s Scenario) tool(path string) string { return filepath.Join(s.Repository, "compat/.tools", path) }

// writeKubeconfig leads to the first kube-apiserver. Without a token, it has no user.
func (c *cluster) writeKubeconfig(name, token string) {
	config := clientcmd.Config{
		Kind: "Config", APIVersion: "v1", CurrentContext: "audit",
		Contexts: []clientcmd.NamedContext{{Name: "audit", Context: clientcmd.Context{Cluster: "audit"}}},
		Clusters: []clientcmd.NamedCluster{{Name: "audit", Cluster: clientcmd.Cluster{Server: c.apiServers[0].url, CertificateAuthority: "ca.crt"}}},
	}
	if token != "" {
		config.Contexts[0].Context.AuthInfo = "audit"
		config.AuthInfos = []clientcmd.NamedAuthInfo{{Name: "audit", AuthInfo: clientcmd.AuthInfo{Token: token}}}
	}
	encoded, err := json.Marshal(config)
	must(err)
	must(os.WriteFile(c.file(name), encoded, 0o600))
}

// kubectl runs a command as the administrator.
func (c *cluster) kubectl(s Scenario, input string, arguments ...string) string {
	command := exec.Command(s.tool("bin/kubectl"), append(arguments, "--kubeconfig", c.file("kubeconfig"), "--cache-dir", c.file("kubectl"),
		"--client-certificate", c.file("admin.crt"), "--client-key", c.file("admin.key"))...)
	command.Stdin, command.Stderr = strings.NewReader(input), os.Stderr
	output, err := command.Output()
	must(err)
	return strings.TrimSpace(string(output))
}

func (c *cluster) addEtcd(ctx context.Context, s Scenario) {
	var members []string
	for range s.Members {
		n := c.add(ctx, &c.stores, "etcd", etcdPort)
		members = append(members, n.name+"=http://"+n.ip+raftPort)
	}
	for _, n := range c.stores {
		// Caches also dial the address that a member advertises. Only a fleet's have no way around the proxy.
		advertised := n.url
		if s.HasFleet() {
			advertised = "http://" + n.ip + proxyPort
		}
		n.foreign, n.argv = true, []string{
			s.tool("bin/etcd"), "--name", n.name, "--data-dir", n.data, "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", n.url, "--advertise-client-urls", advertised,
			"--listen-peer-urls", "http://" + n.ip + raftPort, "--initial-advertise-peer-urls", "http://" + n.ip + raftPort,
			"--quota-backend-bytes", fmt.Sprint(16 << 30),
		}
	}
}

// awaitStart does for a kube-apiserver what its kubelet would, since it exits if its store is slow to answer.
func (n *node) awaitStart() {
	for deadline := time.Now().Add(3 * time.Minute); !n.ready(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			must(fmt.Errorf("%s does not start: see %s", n, n.log))
		} else if !n.running() {
			n.start()
		}
	}
}

func (l *lane) restartAPIServers(nodes []*node) {
	l.restart(syscall.SIGKILL, nodes, nil)
	each(nodes, (*node).awaitStart)
}

func killAPIServer(l *lane)     { l.restartAPIServers(l.shuffled(l.apiServers)[:1]) }
func killAllAPIServers(l *lane) { l.restartAPIServers(l.apiServers) }
func pauseAPIServers(l *lane)   { l.pause(l.shuffled(l.apiServers)[l.IntN(2):]) }

// cutCachesFromStore leaves caches with old rights, while kube-apiserver learns new ones.
func cutCachesFromStore(l *lane) { l.separate(l.someCaches(), l.stores) }

// cutCachesFromAPIServers leaves caches with versions that nobody has shown them.
func cutCachesFromAPIServers(l *lane) {
	l.separate(l.someCaches(), l.shuffled(l.apiServers)[l.IntN(2):])
}

// tearAnswers keeps ending the caches' connections to kube-apiserver after it has acted, and inside what it shows them.
func tearAnswers(l *lane) {
	l.Println("tear from", l.apiServers, "to the caches")
	defer l.impose(tear, l.apiServers, l.caches)()
	l.wait(4 * time.Second)
	l.Println("heal", l.caches)
}
