package record

import (
	"encoding/json"
	"time"

	corev1 "k8s.io/api/core/v1"
)

// Gateway is what a run in front of kube-apiserver adds to a record.
type Gateway struct {
	// Foreign holds the revisions that changed keys of others, such as kube-apiserver's own.
	Foreign map[int64]bool
	// Shown is how kube-apiserver itself shows each value, and Served every way in which a client got it from a cache.
	Shown  map[Value]Digest
	Served map[Serving]time.Duration
	// FromMemory counts the lists and gets, and the watches, that a cache answered itself.
	FromMemory struct{ Reads, Watches int }
	Bans       []Ban
	Attempts   []Attempt
}

// Digest stands for all of a pod but its resourceVersion.
type Digest uint64

// Serving is one value as a client got it.
type Serving struct {
	Value
	Digest
}

// Ban is a time during which every kube-apiserver refused a user's reads.
type Ban struct {
	User     string
	From, To time.Duration
}

// Attempt is a read by a user who is sometimes or always banned. It ends with the head of the answer.
type Attempt struct {
	Exchange
	User, Target string
	Allowed      bool
}

// ValidPod is the value as a pod that kube-apiserver accepts. It lacks every default, so it changes when it is read.
func (v Value) ValidPod(key Key) *corev1.Pod {
	pod := v.Object(key).Pod()
	pod.Kind, pod.APIVersion = "Pod", "v1"
	pod.Annotations, pod.Spec.Hostname = map[string]string{"padding": pod.Spec.Hostname}, ""
	pod.Spec.Containers = []corev1.Container{{Name: "main", Image: []string{"app", "app:1"}[v%2], Ports: []corev1.ContainerPort{{ContainerPort: 80}}}}
	return pod
}

// BytesWithoutDefaults is ValidPod as an earlier release or another program might have stored it.
func (v Value) BytesWithoutDefaults(key Key) []byte {
	if v.InProtobuf(key) {
		return InProtobuf(v.ValidPod(key))
	}
	return must(json.Marshal(v.ValidPod(key)))
}
