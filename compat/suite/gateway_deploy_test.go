package suite

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// The manifest's own arguments start the cache, with this machine's files and addresses in place of a node's.
func TestGatewayRunsAsItsStaticPodSaysAndExportsWhatItsAlertsRead(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	deployed := func(name string) string { return string(sure(os.ReadFile(harness.InRepository("deploy/" + name)))) }
	kubectl, manifest := kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin)), deployed("kubernetes/static-pod.yaml")
	kubectl("", "create serviceaccount -n kube-system default")
	kubectl(manifest, "create --validate=strict --dry-run=server -f -")
	var pod corev1.Pod
	_, _, err := scheme.Codecs.UniversalDeserializer().Decode([]byte(manifest), nil, &pod)
	require.NoError(t, err)
	container := pod.Spec.Containers[0]

	cache := plane.StartCaches(1)[0]
	cache.Crash()
	const files = "/etc/kubernetes/pki/"
	here := strings.NewReplacer(
		"0.0.0.0:7443", cache.Address(), "/var/lib/tidemark-cache", cache.StateDir(),
		"https://10.0.0.1:6443,https://10.0.0.2:6443,https://10.0.0.3:6443", plane.URL(),
		"https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379", plane.Store.Endpoints()[0],
		"/etc/kubernetes/tidemark.conf", harness.WriteFile(t, strings.ReplaceAll(deployed("kubernetes/tidemark.conf"), files, plane.File("")+"/")),
		files+"etcd/ca.crt", plane.Store.CA, files+"apiserver-etcd-client.crt", plane.Store.Cert, files+"apiserver-etcd-client.key", plane.Store.Key,
		files+"tidemark-serving.", plane.File("server."), files, plane.File("")+"/")
	cache.Argv = cache.Argv[:1]
	for _, variable := range container.Env {
		cache.Argv = append([]string{"env", variable.Name + "=" + here.Replace(variable.Value)}, cache.Argv...)
	}
	for _, argument := range container.Args {
		cache.Argv = append(cache.Argv, here.Replace(argument))
	}
	cache.Launch().Await()

	kubelet, admin := sure(rest.HTTPClientFor(plane.Config(cache.HTTP, pki.Pair{}))), clientOver(t, plane, "h2")
	for _, probe := range []*corev1.Probe{container.LivenessProbe, container.ReadinessProbe} {
		assert.Contains(t, container.Args, fmt.Sprint("--listen=0.0.0.0:", probe.HTTPGet.Port.IntVal))
		assert.Equal(t, http.StatusOK, statusOf(kubelet, cache.HTTP+probe.HTTPGet.Path))
	}
	awaitFromMemory(t, admin, cache, []string{"apps/v1/deployments"})
	cache.AwaitOutput(`"requestURI":"/apis/apps/v1/deployments"`)
	kubectlFor(t, harness.Kubeconfig(t, cache.HTTP, plane.Admin))("", "create configmap counted")
	fetch(t, kubelet, "GET", cache.HTTP+"/api/v1/inventions", "")

	_, metrics := fetch(t, admin, "GET", cache.HTTP+"/metrics", "")
	names := regexp.MustCompile(`tidemark_gateway_\w+`).FindAllString(deployed("alerts.yml"), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.Regexp(t, `(?m)^`+name+`[ {]`, metrics)
	}
	assert.Contains(t, metrics, `tidemark_gateway_requests_total{way="memory",why="list",resource="deployments.apps"}`)
	assert.Contains(t, metrics, `tidemark_gateway_requests_total{way="passed-on",why="not a plain read",resource="configmaps"} 1`)
	assert.NotContains(t, metrics, "inventions", "anybody could add series")
}

func TestGatewayAuditsSecretsWithoutBeingAsked(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	cache, admin := plane.StartCaches(1)[0], clientOver(t, plane, "h2")
	awaitFromMemory(t, admin, cache, []string{"v1/configmaps", "v1/secrets"})
	cache.AwaitOutput(`"requestURI":"/api/v1/secrets"`)
	assert.NotContains(t, cache.Log(), `"requestURI":"/api/v1/configmaps"`)
}
