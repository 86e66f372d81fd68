package faults

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidemark/audit/clients"
)

const raftPort = ":7702"

// startKubernetes runs a control plane as kubeadm sets it up, and three caches in front of it.
func (c *cluster) startKubernetes(ctx context.Context, binary string, s Scenario) *clients.ControlPlane {
	tool := func(path string) string { return filepath.Join(s.Repository, "compat/.tools", path) }
	file := func(name string) string { return filepath.Join(c.directory, name) }
	ca, frontProxies := newAuthority(file("ca")), newAuthority(file("front-proxy-ca"))
	save(ca.issue("kube-apiserver", nil, c.subnet), file("server"))
	save(ca.issue("admin", []string{"system:masters"}, ""), file("admin"))
	save(frontProxies.issue("front-proxy-client", nil, ""), file("front-proxy-client"))
	// The two authorities have one name, so the caches must try the clients' at kube-apiserver.
	must(exec.Command(binary, "certs", "--probe", "--dir", c.directory).Run())
	c.client.Transport.(*http.Transport).TLSClientConfig = ca.certify("admin", "system:masters")

	c.addStores(ctx, binary, s)
	each(c.stores, (*node).start)
	c.found(s)
	gateway := &clients.ControlPlane{Certify: ca.certify}
	for range 2 {
		n := c.add(ctx, &c.apiServers, "kube-apiserver", etcdPort)
		n.url, n.foreign = "https://"+n.ip+etcdPort, true
		n.argv = []string{
			tool("kubernetes-" + s.Kubernetes + "/kube-apiserver"), "--bind-address", n.ip, "--advertise-address", n.ip, "--secure-port", etcdPort[1:],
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

	kubeconfig := fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "audit", "contexts": [{"name": "audit", "context": {"cluster": "audit"}}],
		"clusters": [{"name": "audit", "cluster": {"server": %q, "certificate-authority": "ca.crt"}}]}`, gateway.APIServers[0])
	must(os.WriteFile(file("kubeconfig"), []byte(kubeconfig), 0o644))
	kubectl := func(input string, arguments ...string) string {
		command := exec.Command(tool("bin/kubectl"), append(arguments, "--kubeconfig", file("kubeconfig"), "--cache-dir", file("kubectl"),
			"--client-certificate", file("admin.crt"), "--client-key", file("admin.key"))...)
		command.Stdin, command.Stderr = strings.NewReader(input), os.Stderr
		output, err := command.Output()
		must(err)
		return strings.TrimSpace(string(output))
	}
	kubectl(clients.SetUp, "create", "--validate=false", "-f", "-", "-f", filepath.Join(s.Repository, "deploy/kubernetes/rights.yaml"))
	gateway.Token = kubectl("", "create", "token", "agent", "--namespace", "ns1")

	// The first cache has every read reviewed. The others decide by their own copies, and the third cannot leave its member or its kube-apiserver.
	for i := range 3 {
		stores, apiServers := c.stores, c.apiServers
		if i == 2 {
			stores, apiServers = stores[:1], apiServers[:1]
		}
		n := c.addCache(ctx, &c.caches, "cache", binary, stores, slices.Concat([]string{
			"--ca", file("ca.crt"), "--cert", file("server.crt"), "--key", file("server.key"), "--kubeconfig", file("kubeconfig"),
			"--proxy-client-cert", file("front-proxy-client.crt"), "--proxy-client-key", file("front-proxy-client.key"),
			"--apiservers", strings.ReplaceAll(strings.Join(urls(apiServers, proxyPort), ","), "http:", "https:"),
		}, []string{"--authorization-mode=Node,RBAC"}[:min(i, 1)], s.CacheFlags))
		n.url = "https://" + n.ip + httpPort
	}
	each(c.caches, (*node).start)
	return gateway
}

func (c *cluster) addEtcd(ctx context.Context, program string, size int) {
	var members []string
	for range size {
		n := c.add(ctx, &c.stores, "etcd", etcdPort)
		members = append(members, n.name+"=http://"+n.ip+raftPort)
	}
	for _, n := range c.stores {
		n.foreign, n.argv = true, []string{
			program, "--name", n.name, "--data-dir", n.data, "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", n.url, "--advertise-client-urls", n.url,
			"--listen-peer-urls", "http://" + n.ip + raftPort, "--initial-advertise-peer-urls", "http://" + n.ip + raftPort,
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
