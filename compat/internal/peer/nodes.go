// Package peer builds the command lines of etcd and kube-apiserver, tuned to give their best.
// journal/peer.md has the reasons and the measurements.
package peer

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"tidemark/compat/internal/cluster"
)

// Member holds the two HOST:PORT addresses of one etcd.
type Member struct{ Client, Raft string }

// Etcd describes member index of a new cluster.
func Etcd(binary string, members []Member, index int, dataDir string) cluster.Node {
	name := func(i int) string { return fmt.Sprintf("etcd-%d", i+1) }
	var initial []string
	for i, member := range members {
		initial = append(initial, name(i)+"=http://"+member.Raft)
	}
	self := members[index]
	dataDir = filepath.Join(dataDir, name(index))
	return cluster.Node{
		Name:     name(index),
		Endpoint: "http://" + self.Client,
		DataDir:  dataDir,
		Argv: []string{
			"/usr/bin/env", "GOGC=200", binary,
			"--name=" + name(index),
			"--data-dir=" + dataDir,
			"--listen-client-urls=http://" + self.Client,
			"--advertise-client-urls=http://" + self.Client,
			"--listen-peer-urls=http://" + self.Raft,
			"--initial-advertise-peer-urls=http://" + self.Raft,
			"--initial-cluster=" + strings.Join(initial, ","),
			"--quota-backend-bytes=34359738368",
			"--watch-progress-notify-interval=5s",
			"--log-level=error",
		},
	}
}

// APIServer describes a kube-apiserver with stock behaviour that lets anyone do anything.
// It stores JSON, and listens on address (IP:PORT) with the files that WriteCredentials put in credentialsDir.
func APIServer(binary, name, address string, stores []string, credentialsDir string) (cluster.Node, error) {
	host, port, err := net.SplitHostPort(address)
	in := func(file string) string { return filepath.Join(credentialsDir, file) }
	return cluster.Node{
		Name: name,
		HTTP: "https://" + address,
		Argv: []string{
			binary,
			"--bind-address=" + host,
			"--advertise-address=" + host,
			"--secure-port=" + port,
			"--permit-address-sharing",
			"--etcd-servers=" + strings.Join(stores, ","),
			"--storage-media-type=application/json",
			"--tls-cert-file=" + in(CertFile),
			"--tls-private-key-file=" + in(KeyFile),
			"--service-account-key-file=" + in(KeyFile),
			"--service-account-signing-key-file=" + in(KeyFile),
			"--service-account-issuer=https://peer.invalid",
			"--service-cluster-ip-range=10.0.0.0/24",
			// AlwaysAllow would switch anonymous requests off, and checking a
			// client certificate on every request would only slow the peer.
			"--authorization-mode=ABAC",
			"--authorization-policy-file=" + in(policyFile),
			// No controller manager runs to create service accounts, and no
			// endpoint may point at loopback.
			"--disable-admission-plugins=ServiceAccount",
			"--endpoint-reconciler-type=none",
		},
	}, err
}

// Tuned gives a kube-apiserver the settings under which it did best on the restart workload.
// Those spend memory on speed, up to memoryShare of the machine's; GOGC and GOMEMLIMIT overrule them.
func Tuned(server cluster.Node, memoryShare float64) cluster.Node {
	var machine syscall.Sysinfo_t
	_ = syscall.Sysinfo(&machine) // Fails only on a bad pointer.
	server.Argv = append([]string{
		"/usr/bin/env",
		"GOGC=" + cmp.Or(os.Getenv("GOGC"), "400"),
		"GOMEMLIMIT=" + cmp.Or(os.Getenv("GOMEMLIMIT"), fmt.Sprintf("%.0f", memoryShare*float64(machine.Totalram))),
	}, server.Argv...)
	server.Argv = append(server.Argv,
		"--feature-gates=WatchList=true,ConcurrentWatchObjectDecode=true,"+
			"DetectCacheInconsistency=false,SizeBasedListCostEstimate=false,APIServerIdentity=false,"+
			"UnknownVersionInteroperabilityProxy=false",
		"--enable-priority-and-fairness=false",
		"--max-requests-inflight=0",
		"--max-mutating-requests-inflight=0",
		"--request-timeout=10m",
		// Without these, a server that is told to stop keeps its watches for the whole request timeout.
		"--shutdown-watch-termination-grace-period=1s",
		"--shutdown-send-retry-after",
		"--etcd-count-metric-poll-period=0",
		"--runtime-config=api/all=false,api/v1=true,apiregistration.k8s.io/v1=true,apiextensions.k8s.io/v1=true,"+
			"admissionregistration.k8s.io/v1=true,coordination.k8s.io/v1=true,discovery.k8s.io/v1=true,networking.k8s.io/v1=true",
		"--disable-admission-plugins=MutatingAdmissionWebhook,ValidatingAdmissionWebhook,ValidatingAdmissionPolicy,"+
			"MutatingAdmissionPolicy,Priority,RuntimeClass,DefaultStorageClass,DefaultIngressClass,PersistentVolumeClaimResize",
	)
	return server
}
