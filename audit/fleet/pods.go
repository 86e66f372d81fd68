package fleet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	jsoniter "github.com/json-iterator/go"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"tidemark/audit/load"
	"tidemark/audit/record"
)

const (
	podsPrefix = "/registry/pods/"
	namespaces = 200
	colors     = 16
	// paddingOffsets is the number of places in the text at which a pod's padding may begin.
	paddingOffsets = 1 << 20
)

// text compresses about as well as real pods do.
var text = func() string {
	words := strings.Fields("alpha beta gamma delta container image volume mount secret status ready true false running")
	var all strings.Builder
	for rng := rand.New(rand.NewPCG(0, 0)); all.Len() < 2*paddingOffsets; {
		fmt.Fprintf(&all, "%s-%x ", load.Pick(rng, words...), rng.IntN(4096))
	}
	return all.String()
}()

// Size is how large a fleet is. Objects must be a multiple of 200, and at least 2,000.
type Size struct{ Objects, PaddingBytes, Agents int }

// Shrunk gives a fleet with about so many times fewer pods and agents.
func (s Size) Shrunk(divisor int) Size {
	return Size{Objects: s.podsInNamespace() / divisor * namespaces, PaddingBytes: s.PaddingBytes, Agents: s.Agents / divisor}
}

// version is one state of a pod. Each put has a token of its own, which with the key decides the whole pod,
// so the history need not hold any bytes. Token 0 means that the pod is absent.
type version struct {
	key             int
	token, revision int64
}

func scramble(number int64) int { return int(uint64(number) * 0x9e3779b97f4a7c15 >> 33) }

func (s Size) podsInNamespace() int    { return s.Objects / namespaces }
func (s Size) namespaceOf(key int) int { return key / s.podsInNamespace() }

func namespaceName(namespace int) string { return fmt.Sprintf("n%03d", namespace) }
func podName(key int) string             { return fmt.Sprintf("p%07d", key) }
func nodeName(node int) string           { return "node-" + strconv.Itoa(node) }

func (s Size) storedKey(key int) string {
	return podsPrefix + namespaceName(s.namespaceOf(key)) + "/" + podName(key)
}

// nodeOf and colorOf mostly depend on the key alone. The other versions enter and leave selectors.
func (s Size) nodeOf(v version) int {
	if draw := scramble(v.token); draw%40 == 0 {
		return draw / 40 % s.Agents
	}
	return scramble(int64(v.key)) % s.Agents
}

func colorOf(v version) int {
	if draw := scramble(v.token); draw%19 == 0 {
		return draw / 19 % colors
	}
	return v.key % colors
}

func (s Size) paddingOf(v version) string {
	return text[scramble(v.token)%paddingOffsets:][:s.PaddingBytes]
}

// pod gives one version in eight none of its defaults, so that kube-apiserver shows it otherwise than it is stored.
func (s Size) pod(v version) *corev1.Pod {
	pod := &corev1.Pod{Spec: corev1.PodSpec{NodeName: nodeName(s.nodeOf(v)), Containers: []corev1.Container{{Name: "main", Image: "image"}}}}
	pod.Kind, pod.APIVersion, pod.Name, pod.Namespace = "Pod", "v1", podName(v.key), namespaceName(s.namespaceOf(v.key))
	pod.Labels = map[string]string{"color": strconv.Itoa(colorOf(v))}
	pod.Annotations = map[string]string{"token": strconv.FormatInt(v.token, 10), "padding": s.paddingOf(v)}
	if spec, container := &pod.Spec, &pod.Spec.Containers[0]; v.token%8 != 0 {
		spec.RestartPolicy, spec.DNSPolicy, spec.SchedulerName = corev1.RestartPolicyAlways, corev1.DNSClusterFirst, corev1.DefaultSchedulerName
		spec.TerminationGracePeriodSeconds, spec.EnableServiceLinks, spec.SecurityContext = new(int64(30)), new(true), &corev1.PodSecurityContext{}
		container.ImagePullPolicy, container.TerminationMessagePath = corev1.PullAlways, corev1.TerminationMessagePathDefault
		container.TerminationMessagePolicy = corev1.TerminationMessageReadFile
	}
	return pod
}

func inJSON(pod *corev1.Pod) []byte {
	encoded, _ := json.Marshal(pod) // It cannot fail.
	return encoded
}

// object is what the audit reads of a pod, a bookmark or an error.
type object struct {
	Metadata struct {
		Name, Namespace, ResourceVersion string
		Labels, Annotations              map[string]string
	}
	Spec    struct{ NodeName, DNSPolicy string }
	Code    int
	Message string
}

// decodeJSON is several times as fast as encoding/json, which a relist of the whole fleet needs.
var decodeJSON = jsoniter.Unmarshal

func decodeStored(stored []byte) (o object, err error) {
	envelope, isProtobuf := bytes.CutPrefix(stored, []byte(record.ProtobufMagic))
	if !isProtobuf {
		err = decodeJSON(stored, &o)
		return o, err
	}
	var wrapper runtime.Unknown
	var pod corev1.Pod
	if err = wrapper.Unmarshal(envelope); err == nil {
		err = pod.Unmarshal(wrapper.Raw)
	}
	o.Metadata.Name, o.Metadata.Namespace, o.Metadata.Labels, o.Metadata.Annotations = pod.Name, pod.Namespace, pod.Labels, pod.Annotations
	o.Spec.NodeName = pod.Spec.NodeName
	return o, err
}

// number gives 0, which no check accepts, for what is not one.
func number(digits string) int64 {
	parsed, _ := strconv.ParseInt(digits, 10, 64)
	return parsed
}

func keyNamed(name string) int { return int(number(strings.TrimPrefix(name, "p"))) }

// versionOf gives the version that an object claims to be, and tells whether it has that version's contents.
func (s Size) versionOf(o *object) (v version, isSound bool) {
	metadata := &o.Metadata
	v = version{keyNamed(metadata.Name), number(metadata.Annotations["token"]), number(metadata.ResourceVersion)}
	return v, v.token > 0 && v.key < s.Objects && metadata.Name == podName(v.key) && metadata.Namespace == namespaceName(s.namespaceOf(v.key)) &&
		metadata.Labels["color"] == strconv.Itoa(colorOf(v)) && metadata.Annotations["padding"] == s.paddingOf(v) && o.Spec.NodeName == nodeName(s.nodeOf(v))
}
