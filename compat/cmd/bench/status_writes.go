package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/fleet"
)

// StatusWrite asks a node's kubelet to change the status of one of its pods.
type StatusWrite struct {
	Node            int
	Namespace, Name string
	Message         string
	// Revision is that of the pod's last write.
	Revision int64
	Deadline time.Time
}

// writeThroughKubelets has each pod written by its node, on the connection of that node's watches. workerOf numbers a node's worker.
func (s *storm) writeThroughKubelets(workerOf func(node int) int) {
	s.pods.Delegate = func(pod, serial int, revision int64) (entry fleet.Entry, err error) {
		write := StatusWrite{s.Node(pod), s.Namespace(pod), s.Name(pod), fmt.Sprint("write ", serial), revision, time.Now().Add(s.outage + 2*giveUpAfter)}
		err = s.crew.workers[workerOf(write.Node)].Call("Worker.WriteStatus", write, &entry)
		return entry, err
	}
}

// statusManager writes the statuses of one node's pods. Like a kubelet's, it writes one at a time.
type statusManager struct {
	sync.Mutex
	// session is nil until the node has started.
	session atomic.Pointer[session]
}

// session is a running kubelet's client, and the context that ends with that kubelet.
type session struct {
	ctx context.Context
	api kubernetes.Interface
}

var errWrongPod = errors.New("a kubelet got a pod that is neither the last one written nor its own change")

// WriteStatus tries once a second until the write is known to be done. Unlike other methods, it is called many times at once.
func (w *Worker) WriteStatus(write StatusWrite, entry *fleet.Entry) error {
	manager := w.statusManagers[write.Node]
	manager.Lock()
	defer manager.Unlock()
	err := errors.New("its node has not started")
	for ; time.Now().Before(write.Deadline); time.Sleep(time.Second) {
		kubelet := manager.session.Load()
		if kubelet == nil {
			continue
		}
		if *entry, err = kubelet.writeStatus(write); err == nil || errors.Is(err, errWrongPod) || apierrors.IsInvalid(err) {
			return err
		}
		w.failedWrites.note(kubelet.ctx)
	}
	return fmt.Errorf("%s/%s was never written: %w", write.Namespace, write.Name, err)
}

// writeStatus gets the pod and patches it, as a kubelet does. The patch names the revision, so that only one attempt takes effect.
func (k *session) writeStatus(write StatusWrite) (fleet.Entry, error) {
	ctx, cancel := context.WithDeadline(k.ctx, write.Deadline)
	defer cancel()
	pods, revision := k.api.CoreV1().Pods(write.Namespace), strconv.FormatInt(write.Revision, 10)
	pod, err := pods.Get(ctx, write.Name, metav1.GetOptions{})
	if err == nil && pod.Status.Message != write.Message {
		if pod.ResourceVersion != revision {
			return fleet.Entry{}, fmt.Errorf("%w: %s at revision %s, not %s", errWrongPod, write.Name, pod.ResourceVersion, revision)
		}
		patch := fmt.Appendf(nil, `{"metadata":{"resourceVersion":%q},"status":{"message":%q}}`, revision, write.Message)
		pod, err = pods.Patch(ctx, write.Name, types.StrategicMergePatchType, patch, metav1.PatchOptions{}, "status")
	}
	if err != nil {
		return fleet.Entry{}, err
	}
	return fleet.EntryOf(pod), nil
}

// recordPile records how many writes were waiting at start, and when the last of them was done.
func (s *storm) recordPile(scenario string, start time.Time, writes []fleet.Timing) {
	count, longest := 0, time.Duration(0)
	for _, write := range writes {
		if done := write.Due.Add(write.Took); write.Due.Before(start) && done.After(start) {
			count, longest = count+1, max(longest, done.Sub(start))
		}
	}
	s.record(scenario+": writes that had piled up, and seconds until the last was done", "%d %.2f", count, longest.Seconds())
}
