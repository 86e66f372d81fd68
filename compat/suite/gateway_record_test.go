package suite

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

// TestGatewayGivesEveryInformerExactlyItsOwnChanges holds all that stock clients are given, while caches die,
// against what the same client gets from kube-apiserver. One node keeps asking for another's pods meanwhile.
func TestGatewayGivesEveryInformerExactlyItsOwnChanges(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1, hideFlags)
	caches := append(plane.StartCaches(1), plane.StartCaches(1, "--authorization-mode=Node,RBAC")...)
	admin, err := plane.Admin.HTTPClient()
	require.NoError(t, err)
	direct := kubernetes.NewForConfigOrDie(plane.AdminConfig(plane.URL()))
	_, err = direct.CoreV1().ServiceAccounts("default").Create(t.Context(), &corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Name: "default"}}, metav1.CreateOptions{})
	require.NoError(t, err)
	for _, server := range caches {
		awaitFromMemory(t, admin, server, []string{"v1/pods"})
	}

	url := harness.StartBalancer(t, caches)
	asNode := func(name string) *rest.Config { return plane.Config(url, kubelet.Certificate(plane.Authority, name)) }
	truth := recordPods(t, plane.AdminConfig(plane.URL()), runtime.ContentTypeProtobuf, "")
	harness.Eventually(t, func() error { return truth.reached(1) })
	var records []*podRecord
	for _, encoding := range []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf} {
		records = append(records, recordPods(t, plane.AdminConfig(url), encoding, ""),
			recordPods(t, asNode("n0"), encoding, "n0"), recordPods(t, asNode("n1"), encoding, "n1"))
	}

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var load sync.WaitGroup
	var refusals atomic.Int64
	load.Go(func() { churnPods(ctx, t, direct) })
	load.Go(func() {
		for pods := kubernetes.NewForConfigOrDie(asNode("n0")).CoreV1().Pods(""); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, err := pods.List(ctx, metav1.ListOptions{FieldSelector: "spec.nodeName=n1"})
			if assert.Error(t, err, "n0 was given the pods of n1"); apierrors.IsForbidden(err) {
				refusals.Add(1)
			}
		}
	})
	for kill := range 8 {
		time.Sleep(2 * time.Second)
		victims := [][]*harness.Server{caches[:1], caches[1:], caches}[kill%3]
		for _, victim := range victims {
			victim.Crash()
		}
		harness.StartAll(victims)
	}
	stop()
	load.Wait()

	last := map[string]int64{}
	for _, node := range []string{"n0", "n1"} {
		pod, err := direct.CoreV1().Pods("default").Create(t.Context(), boundPod("last-"+node, node), metav1.CreateOptions{})
		require.NoError(t, err)
		last[node], last[""] = revisionIn(pod.ResourceVersion), revisionIn(pod.ResourceVersion)
	}
	for _, record := range append(records, truth) {
		harness.Eventually(t, func() error { return record.reached(last[record.node]) })
	}
	history := truth.all()
	require.False(t, slices.ContainsFunc(history[1:], func(step podStep) bool { return step.list != nil }), "kube-apiserver's own watch broke")
	for _, record := range records {
		checkPodSteps(t, history, record.node, record.all())
	}
	var sent traffic
	for _, server := range caches {
		sent.add(t, admin, server)
	}
	assert.Positive(t, sent.fromMemory)
	assert.Positive(t, refusals.Load())
	t.Logf("%d changes, %d refusals; since the last restarts %+v", len(history), refusals.Load(), sent)
}

func boundPod(name, node string) *corev1.Pod {
	return &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: name}, Spec: corev1.PodSpec{NodeName: node, Containers: []corev1.Container{{Name: "c", Image: "i"}}}}
}

func churnPods(ctx context.Context, t *testing.T, client kubernetes.Interface) {
	pods, random, exists := client.CoreV1().Pods("default"), rand.New(rand.NewPCG(*seed, 1)), map[string]bool{}
	for i := 0; ctx.Err() == nil; i++ {
		var err error
		switch name := fmt.Sprint("pod-", random.IntN(40)); {
		case !exists[name]:
			exists[name] = true
			_, err = pods.Create(t.Context(), boundPod(name, fmt.Sprint("n", random.IntN(3))), metav1.CreateOptions{})
		case random.IntN(4) == 0:
			exists[name] = false
			err = pods.Delete(t.Context(), name, *metav1.NewDeleteOptions(0))
		default:
			_, err = pods.Patch(t.Context(), name, types.MergePatchType, fmt.Appendf(nil, `{"metadata":{"labels":{"step":"%d"}}}`, i), metav1.PatchOptions{})
		}
		assert.NoError(t, err)
	}
}

func revisionIn(version string) int64 {
	revision, _ := strconv.ParseInt(version, 10, 64)
	return revision
}

// podStep is a list, or else one event.
type podStep struct {
	revision int64
	list     map[string]*corev1.Pod
	event    string
	pod      *corev1.Pod
}

// podRecord stands where an informer has its queue, and keeps all that the informer's reflector delivers.
type podRecord struct {
	node  string
	mutex sync.Mutex
	steps []podStep
}

func recordPods(t *testing.T, config *rest.Config, encoding, node string) *podRecord {
	config.ContentType, config.AcceptContentTypes = encoding, encoding
	selector, record := fields.Everything(), &podRecord{node: node}
	if node != "" {
		selector = fields.OneTermEqualSelector("spec.nodeName", node)
	}
	source := cache.NewListWatchFromClient(kubernetes.NewForConfigOrDie(config).CoreV1().RESTClient(), "pods", "", selector)
	go cache.NewReflector(source, &corev1.Pod{}, record, 0).RunWithContext(t.Context())
	return record
}

func (r *podRecord) Add(pod any) error    { return r.note("added", pod) }
func (r *podRecord) Update(pod any) error { return r.note("modified", pod) }
func (r *podRecord) Delete(pod any) error { return r.note("deleted", pod) }
func (r *podRecord) Resync() error        { return nil }

func untypedPod(object any) *corev1.Pod {
	pod := object.(*corev1.Pod)
	pod.TypeMeta = metav1.TypeMeta{}
	return pod
}

func (r *podRecord) note(event string, object any) error {
	pod := untypedPod(object)
	return r.keep(podStep{revision: revisionIn(pod.ResourceVersion), event: event, pod: pod})
}

func (r *podRecord) Replace(objects []any, version string) error {
	step := podStep{revision: revisionIn(version), list: map[string]*corev1.Pod{}}
	for _, object := range objects {
		pod := untypedPod(object)
		step.list[pod.Name] = pod
	}
	return r.keep(step)
}

func (r *podRecord) keep(step podStep) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.steps = append(r.steps, step)
	return nil
}

func (r *podRecord) reached(revision int64) error {
	if steps := r.all(); len(steps) == 0 || steps[len(steps)-1].revision < revision {
		return fmt.Errorf("the informer for node %q has not reached revision %d", r.node, revision)
	}
	return nil
}

func (r *podRecord) all() []podStep {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.steps)
}

// checkPodSteps demands that each list is the state at its revision, and that each event is the next one after it.
func checkPodSteps(t *testing.T, history []podStep, node string, steps []podStep) {
	state, events := maps.Clone(history[0].list), 0
	due := slices.DeleteFunc(slices.Clone(history[1:]), func(step podStep) bool { return node != "" && step.pod.Spec.NodeName != node })
	for _, step := range steps {
		if step.list == nil {
			require.NotEmpty(t, due, "node %q got an event too many", node)
			require.Equal(t, due[0], step, "node %q", node)
			events++
		}
		for ; len(due) > 0 && due[0].revision <= step.revision; due = due[1:] {
			if state[due[0].pod.Name] = due[0].pod; due[0].event == "deleted" {
				delete(state, due[0].pod.Name)
			}
		}
		if step.list != nil {
			require.Equal(t, state, step.list, "node %q at revision %d", node, step.revision)
		}
	}
	assert.Empty(t, due, "node %q", node)
	assert.Positive(t, events, "node %q", node)
	t.Logf("node %q: %d events, %d lists", node, events, len(steps)-events)
}
