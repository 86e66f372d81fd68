package suite

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"

	"tidemark/compat/internal/harness"
)

const podPrefix = "/registry/pods/"

// newPod makes the pod NAMESPACE/NAME. Its label "step" tells its versions apart.
func newPod(id, node, step string) *corev1.Pod {
	namespace, name, _ := strings.Cut(id, "/")
	return &corev1.Pod{
		TypeMeta: metav1.TypeMeta{Kind: "Pod", APIVersion: "v1"},
		ObjectMeta: metav1.ObjectMeta{
			Namespace: namespace, Name: name, CreationTimestamp: metav1.Now(),
			Labels:      map[string]string{"step": step},
			Annotations: map[string]string{"padding": strings.Repeat(id, 200)},
		},
		Spec:   corev1.PodSpec{NodeName: node, Containers: []corev1.Container{{Name: "main", Image: "example.invalid/app:1"}}},
		Status: corev1.PodStatus{Phase: corev1.PodRunning},
	}
}

func toJSON(t *testing.T, value any) string {
	text, err := json.Marshal(value)
	require.NoError(t, err)
	return string(text)
}

// podWriter writes pods straight to a store.
type podWriter struct {
	t *testing.T
	*clientv3.Client
}

func (w podWriter) put(id, node, step string) int64 {
	response, err := w.Put(harness.Context(w.t), podPrefix+id, toJSON(w.t, newPod(id, node, step)))
	require.NoError(w.t, err)
	return response.Header.Revision
}

func (w podWriter) remove(id string) int64 {
	response, err := w.Delete(harness.Context(w.t), podPrefix+id)
	require.NoError(w.t, err)
	return response.Header.Revision
}

// fill writes count pods named bulk/pN, a hundred to a transaction. Every other one is stored as protobuf.
func (w podWriter) fill(count int) {
	for first := 0; first < count; first += 100 {
		var puts []clientv3.Op
		for i := first; i < min(count, first+100); i++ {
			id := fmt.Sprintf("bulk/p%d", i)
			format, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), []string{acceptJSON, acceptProtobuf}[i%2])
			value, err := runtime.Encode(format.Serializer, newPod(id, fmt.Sprint("node-", i%10), "filled"))
			require.NoError(w.t, err)
			puts = append(puts, clientv3.OpPut(podPrefix+id, string(value)))
		}
		_, err := w.Txn(harness.Context(w.t)).Then(puts...).Commit()
		require.NoError(w.t, err)
	}
}

// summaries holds summary of each pod by NAMESPACE/NAME.
type summaries map[string]string

func summary(pod *corev1.Pod) string {
	return fmt.Sprint(pod.ResourceVersion, " ", pod.Labels["step"], " ", len(pod.Annotations["padding"]))
}

// stored reads the truth from the store.
func (w podWriter) stored() summaries {
	response, err := w.Get(harness.Context(w.t), podPrefix, clientv3.WithPrefix())
	require.NoError(w.t, err)
	pods := summaries{}
	for _, stored := range response.Kvs {
		var pod corev1.Pod
		require.NoError(w.t, runtime.DecodeInto(scheme.Codecs.UniversalDeserializer(), stored.Value, &pod))
		pod.ResourceVersion = fmt.Sprint(stored.ModRevision)
		pods[pod.Namespace+"/"+pod.Name] = summary(&pod)
	}
	return pods
}

// withAndWithoutTLS runs the test on a cluster of each kind. Go's clients speak HTTP/2 only over TLS.
func withAndWithoutTLS(t *testing.T, test func(*testing.T, harness.Tidemark), upFlags ...string) {
	t.Parallel()
	for name, flags := range map[string][]string{"plain": nil, "tls": {"--tls"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, harness.Up(t, append(flags, upFlags...)...))
		})
	}
}
