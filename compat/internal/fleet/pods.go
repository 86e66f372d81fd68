package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"
)

// Population describes Tidewater's pods: about 5 KB each as JSON, of log-normal size, and spread unevenly
// over the nodes. Pod N runs on node N for every N below Nodes, so that no node is empty.
type Population struct {
	Seed        uint64
	Pods, Nodes int
	// MountsPerNode, if it exceeds MountsPerPod, is how many config maps and secrets each node's first pod uses.
	MountsPerNode int
}

// MountsPerPod is how many config maps and secrets every pod uses.
const MountsPerPod = 5

const (
	podsPerApp       = 50
	appsPerNamespace = 4
)

// NodeName names a node by its number.
func NodeName(node int) string { return fmt.Sprintf("node-%05d", node) }

// Namespace is where the pod lies.
func (Population) Namespace(pod int) string {
	return fmt.Sprintf("team-%04d", pod/podsPerApp/appsPerNamespace)
}

func (Population) app(pod int) string { return fmt.Sprintf("app-%05d", pod/podsPerApp) }

// Name is the pod's name in its namespace.
func (p Population) Name(pod int) string { return fmt.Sprintf("%s-%07d", p.app(pod), pod) }

// Key is the pod's NAMESPACE/NAME.
func (p Population) Key(pod int) string { return p.Namespace(pod) + "/" + p.Name(pod) }

// Mounts names the config maps and the secrets that the pod uses, which its node may therefore read.
func (p Population) Mounts(pod int) (configMaps, secrets []string) {
	app := p.app(pod)
	configMaps, secrets = []string{"kube-root-ca.crt", app + "-settings", app + "-flags"}, []string{app + "-tls", app + "-registry"}
	for number := MountsPerPod; pod < p.Nodes && number < p.MountsPerNode; number++ {
		if name := fmt.Sprint(app, "-file-", number); number%2 == 0 {
			configMaps = append(configMaps, name)
		} else {
			secrets = append(secrets, name)
		}
	}
	return configMaps, secrets
}

// Node numbers the node that the pod runs on.
func (p Population) Node(pod int) int {
	if pod < p.Nodes {
		return pod
	}
	return int(math.Pow(rand.New(rand.NewPCG(p.Seed+1, uint64(pod))).Float64(), 1.3) * float64(p.Nodes))
}

// Keys lists the keys of all pods, and those of each node's.
func (p Population) Keys() (all []string, byNode [][]string) {
	byNode = make([][]string, p.Nodes)
	for pod := range p.Pods {
		key, node := p.Key(pod), p.Node(pod)
		all, byNode[node] = append(all, key), append(byNode[node], key)
	}
	return all, byNode
}

// Prefix is where kube-apiserver keeps pods.
func (Population) Prefix() string { return "/registry/pods/" }

// Count keeps each node's first pod, because the node's rights to read its config maps and secrets rest on it.
func (p Population) Count() (all, permanent int) { return p.Pods, p.Nodes }

// Object is the pod as its write number serial leaves it. Every default is spelt out, as it is in what
// kube-apiserver stores, so that kube-apiserver serves it unchanged.
func (p Population) Object(pod, serial int) Stored {
	own, shared := rand.New(rand.NewPCG(p.Seed, uint64(pod))), rand.New(rand.NewPCG(^p.Seed, uint64(pod/podsPerApp)))
	hex := func(from *rand.Rand) string { return fmt.Sprintf("%016x%016x", from.Uint64(), from.Uint64()) }
	app, node, started := p.app(pod), p.Node(pod), metav1.NewTime(time.Unix(1773480413, 0))
	hostIP, podIP := fmt.Sprintf("10.0.%d.%d", node/256%256, node%256), fmt.Sprintf("100.%d.%d.%d", pod>>16&255, pod>>8&255, pod&255)
	container := corev1.Container{
		Name: "main", Image: fmt.Sprintf("registry.example.com/%s:1.%d", app, shared.IntN(200)), ImagePullPolicy: corev1.PullIfNotPresent,
		Ports: []corev1.ContainerPort{{Name: "http", ContainerPort: 8080, Protocol: corev1.ProtocolTCP}},
		Resources: corev1.ResourceRequirements{
			Limits:   corev1.ResourceList{"cpu": resource.MustParse("2"), "memory": resource.MustParse("1Gi")},
			Requests: corev1.ResourceList{"cpu": resource.MustParse("250m"), "memory": resource.MustParse("256Mi")},
		},
		ReadinessProbe: &corev1.Probe{
			ProbeHandler:   corev1.ProbeHandler{HTTPGet: &corev1.HTTPGetAction{Path: "/ready", Port: intstr.FromInt32(8080), Scheme: corev1.URISchemeHTTP}},
			TimeoutSeconds: 1, PeriodSeconds: 10, SuccessThreshold: 1, FailureThreshold: 3,
		},
		TerminationMessagePath: corev1.TerminationMessagePathDefault, TerminationMessagePolicy: corev1.TerminationMessageReadFile,
	}
	result := &corev1.Pod{
		TypeMeta: metav1.TypeMeta{Kind: "Pod", APIVersion: "v1"},
		ObjectMeta: metav1.ObjectMeta{
			Namespace: p.Namespace(pod), Name: p.Name(pod), UID: types.UID(hex(own)), CreationTimestamp: started,
			Labels:      map[string]string{"app": app, "owner": p.Namespace(pod), "pod-template-hash": hex(shared)[:10]},
			Annotations: map[string]string{"write": fmt.Sprint(serial)},
			OwnerReferences: []metav1.OwnerReference{{
				APIVersion: "apps/v1", Kind: "ReplicaSet", Name: app, UID: types.UID(hex(shared)), Controller: new(true), BlockOwnerDeletion: new(true),
			}},
		},
		Spec: corev1.PodSpec{
			NodeName: NodeName(node), ServiceAccountName: app, DeprecatedServiceAccount: app,
			RestartPolicy: corev1.RestartPolicyAlways, DNSPolicy: corev1.DNSClusterFirst, SchedulerName: corev1.DefaultSchedulerName,
			TerminationGracePeriodSeconds: new(int64(30)), SecurityContext: &corev1.PodSecurityContext{},
			Priority: new(int32(0)), EnableServiceLinks: new(true), PreemptionPolicy: new(corev1.PreemptLowerPriority),
			Tolerations: []corev1.Toleration{{Key: corev1.TaintNodeNotReady, Operator: "Exists", Effect: "NoExecute", TolerationSeconds: new(int64(300))}},
		},
		Status: corev1.PodStatus{
			Phase: corev1.PodRunning, QOSClass: corev1.PodQOSBurstable, StartTime: &started,
			HostIP: hostIP, HostIPs: []corev1.HostIP{{IP: hostIP}}, PodIP: podIP, PodIPs: []corev1.PodIP{{IP: podIP}},
			ContainerStatuses: []corev1.ContainerStatus{{
				Name: "main", Ready: true, Started: new(true), State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: started}},
				Image: container.Image, ImageID: "sha256:" + hex(shared) + hex(shared), ContainerID: "containerd://" + hex(own) + hex(own),
			}},
		},
	}
	for _, condition := range []corev1.PodConditionType{corev1.PodInitialized, corev1.PodReady, corev1.ContainersReady, corev1.PodScheduled} {
		result.Status.Conditions = append(result.Status.Conditions, corev1.PodCondition{Type: condition, Status: "True", LastTransitionTime: started})
	}
	configMaps, secrets := p.Mounts(pod)
	for _, name := range configMaps {
		source := &corev1.ConfigMapEnvSource{LocalObjectReference: corev1.LocalObjectReference{Name: name}}
		container.EnvFrom = append(container.EnvFrom, corev1.EnvFromSource{ConfigMapRef: source})
	}
	for _, name := range secrets {
		result.Spec.ImagePullSecrets = append(result.Spec.ImagePullSecrets, corev1.LocalObjectReference{Name: name})
	}
	// The environment sets the size. Nearly half of it differs between replicas, which sets how well pods compress.
	const sigma, meanVariables = 0.9, 30
	for i := range int(meanVariables * min(20, math.Exp(sigma*own.NormFloat64()-sigma*sigma/2))) {
		variable := corev1.EnvVar{Name: fmt.Sprint("SERVICE_URL_", i), Value: fmt.Sprintf("https://app-%05d.svc.cluster.local:8443", shared.IntN(1000))}
		if shared.Float64() < 0.45 {
			variable = corev1.EnvVar{Name: fmt.Sprint("SERVICE_TOKEN_", i), Value: hex(own)}
		}
		container.Env = append(container.Env, variable)
	}
	result.Spec.Containers = []corev1.Container{container}
	return result
}
