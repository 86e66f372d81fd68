package suite

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/harness"
)

// inPod is the start of a command line that runs a program with the variables and files of a pod's first
// container. It mounts them over /var/run in a namespace of its own.
func inPod(t *testing.T, cluster *harness.Managed, pod *corev1.Pod) []string {
	return inContainer(t, cluster, pod, pod.Spec.Containers[0], t.TempDir())
}

// inContainer is the same for any container. Those with the same root share their volumes.
func inContainer(t *testing.T, cluster *harness.Managed, pod *corev1.Pod, container corev1.Container, root string) []string {
	core := kubernetes.NewForConfigOrDie(cluster.AdminConfig(cluster.URL())).CoreV1()
	for _, mount := range container.VolumeMounts {
		require.NoError(t, os.MkdirAll(filepath.Join(root, mount.MountPath), 0o700))
		write := func(name, contents string) {
			require.NoError(t, os.WriteFile(filepath.Join(root, mount.MountPath, name), []byte(contents), 0o600))
		}
		volume := pod.Spec.Volumes[slices.IndexFunc(pod.Spec.Volumes, func(v corev1.Volume) bool { return v.Name == mount.Name })]
		if volume.Secret != nil {
			for name, contents := range sure(core.Secrets(pod.Namespace).Get(t.Context(), volume.Secret.SecretName, metav1.GetOptions{})).Data {
				write(name, string(contents))
			}
		}
		if volume.Projected == nil {
			continue
		}
		fields := map[string]string{"metadata.namespace": pod.Namespace}
		for name, value := range pod.Annotations {
			fields["metadata.annotations['"+name+"']"] = value
		}
		for _, source := range volume.Projected.Sources {
			switch {
			case source.ServiceAccountToken != nil:
				write(source.ServiceAccountToken.Path, cluster.Kubectl(fmt.Sprintf("create token -n %s %s --bound-object-kind Pod --bound-object-name %s",
					pod.Namespace, pod.Spec.ServiceAccountName, pod.Name)))
			case source.ConfigMap != nil:
				item := source.ConfigMap.Items[0]
				write(item.Path, sure(core.ConfigMaps(pod.Namespace).Get(t.Context(), source.ConfigMap.Name, metav1.GetOptions{})).Data[item.Key])
			default:
				write(source.DownwardAPI.Items[0].Path, fields[source.DownwardAPI.Items[0].FieldRef.FieldPath])
			}
		}
	}
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(cluster.Balancer, "https://"))
	argv := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount -n --bind "$0/var/run" /var/run && exec env "$@"`, root,
		"KUBERNETES_SERVICE_HOST=" + host, "KUBERNETES_SERVICE_PORT=" + port, "KUBECONFIG="}
	for _, variable := range container.Env {
		argv = append(argv, variable.Name+"="+variable.Value)
	}
	return argv
}

func TestManagedClusterSendsALabelledPodToTheCacheThatItsManifestsRun(t *testing.T) {
	t.Parallel()
	cluster := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1).Install()
	cluster.NewReader()
	// The controller manager would publish these.
	for _, namespace := range []string{"default", "tidemark"} {
		cluster.Kubectl("create configmap kube-root-ca.crt --from-file=" + cluster.File("ca.crt") + " -n " + namespace)
	}
	core := kubernetes.NewForConfigOrDie(cluster.AdminConfig(cluster.URL())).CoreV1()
	create := func(pod *corev1.Pod, dryRun ...string) *corev1.Pod {
		created, err := core.Pods(pod.Namespace).Create(t.Context(), pod, metav1.CreateOptions{DryRun: dryRun})
		require.NoError(t, err)
		return created
	}
	label := map[string]string{"tidemark/cache": "true"}
	agent := &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: "default", Name: "agent", Labels: label},
		Spec: corev1.PodSpec{
			ServiceAccountName: "reader",
			InitContainers:     []corev1.Container{{Name: "first", Image: "any"}},
			Containers: []corev1.Container{
				{Name: "agent", Image: "any", Env: []corev1.EnvVar{{Name: "OWN", Value: "kept"}}},
				{Name: "direct", Image: "any", Env: []corev1.EnvVar{{Name: "KUBERNETES_SERVICE_HOST", Value: "chosen"}}},
			},
		},
	}
	// Nothing resolves a service's name here.
	cache := cluster.NewCache()
	host, port, _ := net.SplitHostPort(cache.Address())
	assert.Equal(t, cluster.Kubectl("get service -n tidemark tidemark -o jsonpath={.metadata.name}.{.metadata.namespace}.svc:{.spec.ports[0].port}"),
		cluster.Kubectl("get configmap -n tidemark tidemark -o jsonpath={.data.host}:{.data.port}"))
	cluster.Kubectl(fmt.Sprintf(`patch configmap -n tidemark tidemark -p {"data":{"host":%q,"port":%q}}`, host, port))
	harness.Eventually(t, func() error {
		pod := create(agent, metav1.DryRunAll)
		if !slices.Contains(pod.Spec.Containers[0].Env, corev1.EnvVar{Name: "KUBERNETES_SERVICE_PORT", Value: port}) ||
			!strings.Contains(pod.Annotations["tidemark/ca.crt"], string(cluster.Authority.Cert)) {
			return fmt.Errorf("the policy has made %v", pod)
		}
		return nil
	})

	var deployment appsv1.Deployment
	require.NoError(t, json.Unmarshal([]byte(cluster.Kubectl("get deployment -n tidemark tidemark -o json")), &deployment))
	own := create(&corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "tidemark", Name: "cache", Labels: label}, Spec: deployment.Spec.Template.Spec})
	assert.Empty(t, own.Spec.Containers[0].Env, "the label has no effect on a cache")
	cache.Argv = append(inPod(t, cluster, own), harness.TidemarkProgram())
	for _, argument := range own.Spec.Containers[0].Args {
		cache.Argv = append(cache.Argv, strings.Replace(argument, fmt.Sprint("0.0.0.0:", own.Spec.Containers[0].Ports[0].ContainerPort), cache.Address(), 1))
	}
	cache.Launch().Await()

	for name, change := range map[string]func(*corev1.Pod){
		"without the label":   func(pod *corev1.Pod) { pod.Labels = nil },
		"without cluster DNS": func(pod *corev1.Pod) { pod.Spec.HostNetwork = true },
		"without a token":     func(pod *corev1.Pod) { pod.Spec.AutomountServiceAccountToken = new(false) },
	} {
		pod := agent.DeepCopy()
		change(pod)
		pod = create(pod, metav1.DryRunAll)
		assert.Empty(t, pod.Annotations, name)
		assert.Equal(t, agent.Spec.Containers[0].Env, pod.Spec.Containers[0].Env, name)
	}
	for _, volume := range []string{"own-token", "kube-api-access-own"} {
		pod := agent.DeepCopy()
		pod.Spec.Volumes = []corev1.Volume{{Name: volume, VolumeSource: corev1.VolumeSource{Secret: &corev1.SecretVolumeSource{SecretName: "token"}}}}
		pod.Spec.Containers[0].VolumeMounts = []corev1.VolumeMount{{Name: volume, MountPath: "/var/run/secrets/kubernetes.io/serviceaccount"}}
		assert.Equal(t, agent.Spec.Containers[0].Env, create(pod, metav1.DryRunAll).Spec.Containers[0].Env, volume)
	}
	plain := agent.DeepCopy()
	plain.Spec.InitContainers, plain.Spec.Containers = nil, []corev1.Container{{Name: "only", Image: "any"}}
	assert.Len(t, create(plain, metav1.DryRunAll).Spec.Containers[0].Env, 2)
	for prefix, variables := range map[string]int{"": 1, "KUBERNETES_": 1, "APP_": 3} {
		pod := plain.DeepCopy()
		source := &corev1.ConfigMapEnvSource{LocalObjectReference: corev1.LocalObjectReference{Name: "any"}}
		pod.Spec.Containers[0].EnvFrom = []corev1.EnvFromSource{{Prefix: prefix, ConfigMapRef: source}}
		pod.Spec.Containers[0].Env = []corev1.EnvVar{{Name: "KUBERNETES_SERVICE_ACCOUNT"}}
		assert.Len(t, create(pod, metav1.DryRunAll).Spec.Containers[0].Env, variables, prefix)
	}
	pointed := create(agent)
	assert.Len(t, pointed.Spec.InitContainers[0].Env, 2)
	assert.Len(t, pointed.Spec.Containers[0].Env, 3)
	assert.Equal(t, agent.Spec.Containers[1].Env, pointed.Spec.Containers[1].Env)

	informer := harness.Background(t, "agent", append(inPod(t, cluster, pointed), harness.Tool("follower"), "informer")...)
	informer.AwaitOutput("set tidemark/cache")
	plain.Name = "later"
	create(plain)
	informer.AwaitOutput("set default/later")
	_, metrics := fetch(t, sure(cluster.Certificates.HTTPClient()), "GET", cache.HTTP+"/metrics", "")
	assert.Contains(t, metrics, `tidemark_gateway_requests_total{way="memory",why="watch",resource="pods"} 1`)
}
