package suite

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

func preflight(t *testing.T, plane *harness.ControlPlane) (string, error) {
	return harness.Run(t, "", harness.TidemarkProgram(), "preflight", "--kubeconfig", harness.Kubeconfig(t, plane.URL(), plane.Admin))
}

func TestPreflightPassesAGoodControlPlaneAndNamesItsMode(t *testing.T) {
	t.Parallel()
	_, store := harness.StartEtcdWithTLS(t, 1)
	z := newZoo(t, harness.Newest.StartControlPlane(t, store, 1))
	output, err := preflight(t, z.ControlPlane)
	require.Error(t, err, output)
	assert.Contains(t, output, "PROBLEM  kube-apiserver has no --proxy-client-cert-file")

	server := z.APIServers[0]
	server.Crash()
	server.Argv = append(server.Argv, "--proxy-client-cert-file="+z.File("front-proxy-client.crt"), "--proxy-client-key-file="+z.File("front-proxy-client.key"))
	server.Launch().Await()
	output, err = preflight(t, z.ControlPlane)
	require.NoError(t, err, output)
	for _, text := range []string{"caches could answer at most", "Give each cache --upstream https://", "takes users' names from", "Caches that read etcd fit"} {
		assert.Contains(t, output, text)
	}
	assert.NotContains(t, output, "review")
	assert.NotContains(t, output, "serves no metrics")
}

// Kubernetes 1.34 hides its flags, and kubeadm shows them in a pod.
func TestPreflightSaysWhatToMendOnKubeadm(t *testing.T) {
	t.Parallel()
	plane := harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	output, err := preflight(t, plane)
	require.NoError(t, err, output)
	assert.Contains(t, output, "caches with only the Kubernetes API fit")

	old := harness.NewEtcd(t, "etcd-3.4", 1)[0].Launch()
	sure(harness.PlainEtcdClient(t, old.Endpoint).Get(harness.Context(t), "ready"))
	command := slices.Concat(plane.APIServers[0].Argv, []string{
		"--etcd-servers=" + old.Endpoint,
		"--proxy-client-cert-file=" + plane.File("server.crt"), "--proxy-client-key-file=" + plane.File("server.key"),
	})
	command = slices.DeleteFunc(command, func(flag string) bool { return strings.HasPrefix(flag, "--requestheader-group-headers") })
	kubectl := kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))
	kubectl("", "create serviceaccount default -n kube-system")
	kubectl(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: a, namespace: kube-system, labels: {component: kube-apiserver}},
		spec: {containers: [{name: a, image: a, command: ["%s"]}]}}`, strings.Join(command, `","`)), "create -f -")
	output, err = preflight(t, plane)
	require.Error(t, err, output)
	for _, text := range []string{"runs etcd 3.4.16", "/etc/kubernetes/manifests/etcd.yaml", "server.crt cannot name a user", "give each cache --authorization-mode Node,RBAC", "no --requestheader-group-headers", "problems to mend first: 3"} {
		assert.Contains(t, output, text)
	}

	cache := plane.StartCaches(1)[0]
	output, err = harness.Run(t, "", harness.TidemarkProgram(), "preflight", "--kubeconfig", harness.Kubeconfig(t, cache.HTTP, plane.Admin))
	require.Error(t, err, output)
	assert.Contains(t, output, "leads to a cache")
	harness.Eventually(t, func() error {
		output, _ := harness.Run(t, "", harness.TidemarkProgram(), "status", "--cache-urls", cache.HTTP, "--ca", plane.Admin.CA, "--cert", plane.Admin.Cert, "--key", plane.Admin.Key)
		if !strings.Contains(output, "WARNING: each read costs kube-apiserver a review") {
			return fmt.Errorf("status does not warn: %s", output)
		}
		return nil
	})
}
