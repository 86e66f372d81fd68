package record

import (
	"bytes"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/scheme"
)

// ProtobufMagic begins every object that is stored as protobuf.
const ProtobufMagic = "k8s\x00"

var serializer = protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)

// Pod is the object as typed clients see it, but for its resourceVersion.
func (o Object) Pod() *corev1.Pod {
	pod := &corev1.Pod{}
	pod.Name, pod.Namespace, pod.UID = o.Metadata.Name, o.Metadata.Namespace, types.UID(o.Metadata.UID)
	if app := o.Metadata.Labels.App; app != "" {
		pod.Labels = map[string]string{"app": app}
	}
	pod.Spec = corev1.PodSpec{ActiveDeadlineSeconds: new(int64(o.Spec.Value)), NodeName: o.Spec.NodeName, Hostname: o.Spec.Padding}
	return pod
}

// ValueOf gives the value that a pod claims to be.
func ValueOf(pod *corev1.Pod) Value {
	if pod.Spec.ActiveDeadlineSeconds == nil {
		return Garbled
	}
	return Value(*pod.Spec.ActiveDeadlineSeconds)
}

// InProtobuf gives a pod as kube-apiserver stores it.
func InProtobuf(pod *corev1.Pod) []byte {
	pod.Kind, pod.APIVersion = "Pod", "v1"
	var encoded bytes.Buffer
	err := serializer.Encode(pod, &encoded)
	return must(encoded.Bytes(), err)
}

func valueInProtobuf(stored []byte) Value {
	var pod corev1.Pod
	if _, _, err := serializer.Decode(stored, nil, &pod); err != nil {
		return Garbled
	}
	return ValueOf(&pod)
}
