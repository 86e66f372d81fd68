package suite

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

const (
	rolloutApps, podsPerApp = 10, 200
	rolloutNodes            = 25
	// rolloutPatience only stops a hang. One wave of pods takes about a minute on a busy machine.
	rolloutPatience = 8 * time.Minute
)

// rollout is a whole cluster whose every part knows only the URL of a balancer in front of two caches.
type rollout struct {
	t          *testing.T
	plane      *harness.ControlPlane
	caches     []*harness.Server
	kubeconfig string
	components []*harness.Server
	kubelets   map[string]*kubelet.Kubelet

	admin   *http.Client
	random  *rand.Rand
	kills   int
	traffic traffic
}

func TestGatewayCarriesAWholeControlPlaneWhileCachesAreKilled(t *testing.T) {
	eachControlPlane(t, func(t *testing.T, plane *harness.ControlPlane) {
		r := startRollout(t, plane)
		r.kubectl(apps(rolloutApps+1, "image:1"), "apply -f -")
		// A component exits if its server goes away while it starts. All of them have started once a pod is ready.
		r.kubectl("", "wait --for create deployment/app-0 --timeout 80s")
		r.kubectl("", "wait --for jsonpath={.status.readyReplicas} deployment/app-0 --timeout 80s")
		r.killCachesUntil(func() error { return r.expect("get apps -o jsonpath={..status.image}", rolloutApps+1, "image:1") })

		// Only the garbage collector removes the last App's Deployment, ReplicaSet and pods.
		r.kubectl("", fmt.Sprint("delete --ignore-not-found app app-", rolloutApps))
		r.kubectl(apps(rolloutApps, "image:2"), "apply -f -")
		r.kubectl("", `patch configmap settings -p {"data":{"colour":"blue"}}`)
		r.kubectl("", `patch secret password -p {"stringData":{"password":"second"}}`)
		r.killCachesUntil(func() error { return r.expect("get apps -o jsonpath={..status.image}", rolloutApps, "image:2") })

		harness.Within(t, rolloutPatience, r.endedRight)
		r.requireComponentsRunning()
		for _, cache := range r.caches {
			r.traffic.add(t, r.admin, cache)
		}
		share := r.traffic.fromMemory / (r.traffic.fromMemory + r.traffic.passedOn)
		t.Logf("%d kills; %.2f%% of %.0f MB of lists and watches came from memory", r.kills, 100*share, (r.traffic.fromMemory+r.traffic.passedOn)/1e6)
		assert.GreaterOrEqual(t, share, 0.95)
		assert.NoError(t, r.expect("get pods -o jsonpath={..spec.containers[0].image}", rolloutApps*podsPerApp, "image:2"))
	})
}

func startRollout(t *testing.T, plane *harness.ControlPlane) *rollout {
	r := &rollout{t: t, plane: plane, caches: plane.StartCaches(2), kubelets: map[string]*kubelet.Kubelet{}, random: rand.New(rand.NewPCG(*seed, 0))}
	var err error
	r.admin, err = plane.Admin.HTTPClient()
	require.NoError(t, err)
	url := harness.StartBalancer(t, r.caches)
	r.kubeconfig = harness.Kubeconfig(t, url, plane.Admin)
	r.kubectl("", "apply -f testdata/operator.yaml --namespace=")
	r.kubectl("", "wait --for condition=Established crd/apps.example.com")
	operator := harness.TokenKubeconfig(t, url, plane.Admin.CA, r.kubectl("", "create token operator"))
	r.components = []*harness.Server{
		plane.StartComponent("kube-controller-manager", url, "--use-service-account-credentials", "--kube-api-qps=300", "--kube-api-burst=300",
			"--root-ca-file", plane.Admin.CA),
		plane.StartComponent("kube-scheduler", url, "--kube-api-qps=300", "--kube-api-burst=300"),
		harness.Background(t, "operator", "env", "KUBECONFIG="+operator, harness.Tool("operator")),
	}
	for i := range rolloutNodes {
		name := fmt.Sprint("node-", i)
		r.kubelets[name] = kubelet.Start(t.Context(), kubelet.NewClient(plane.Config(url, kubelet.Certificate(plane.Authority, name))), name)
	}
	return r
}

func apps(count int, image string) (manifests string) {
	for i := range count {
		replicas := podsPerApp
		if i >= rolloutApps {
			replicas = 10
		}
		manifests += fmt.Sprintf(`{"apiVersion":"example.com/v1","kind":"App","metadata":{"name":"app-%d"},"spec":{"image":%q,"replicas":%d}}`, i, image, replicas)
	}
	return manifests
}

// kubectl runs only while both caches are up, so it must succeed at its first attempt.
func (r *rollout) kubectl(stdin, args string) string {
	r.t.Helper()
	return kubectlFor(r.t, r.kubeconfig)(stdin, "--namespace=shop "+args)
}

// expect fails unless kubectl prints word count times, and nothing else.
func (r *rollout) expect(args string, count int, word string) error {
	if printed := strings.Fields(r.kubectl("", args)); !slices.Equal(printed, slices.Repeat([]string{word}, count)) {
		return fmt.Errorf("kubectl %s printed %d words, not %d times %s: %.300s", args, len(printed), count, word, fmt.Sprint(printed))
	}
	return nil
}

// killCachesUntil crashes one cache every few seconds, and every third time both at once.
func (r *rollout) killCachesUntil(done func() error) {
	harness.Within(r.t, rolloutPatience, func() error {
		time.Sleep(time.Second + time.Duration(r.random.Int64N(int64(3*time.Second))))
		r.requireComponentsRunning()
		victims := r.caches
		if r.kills++; r.kills%3 != 2 {
			victims = []*harness.Server{r.caches[r.random.IntN(len(r.caches))]}
		}
		for _, cache := range victims {
			r.traffic.add(r.t, r.admin, cache)
			cache.Crash()
		}
		harness.StartAll(victims)
		return done()
	})
}

func (r *rollout) requireComponentsRunning() {
	for _, component := range r.components {
		require.True(r.t, component.Running(), "%s lost its leadership or crashed", component.Name)
	}
}

// endedRight holds what the nodes believe against kube-apiserver, which it asks directly.
func (r *rollout) endedRight() error {
	ctx, direct := r.t.Context(), kubernetes.NewForConfigOrDie(r.plane.AdminConfig(r.plane.URL()))
	endpointSlices, err := direct.DiscoveryV1().EndpointSlices("shop").List(ctx, metav1.ListOptions{})
	require.NoError(r.t, err)
	pods, err := direct.CoreV1().Pods("shop").List(ctx, metav1.ListOptions{})
	require.NoError(r.t, err)
	if len(pods.Items) != rolloutApps*podsPerApp {
		return fmt.Errorf("there are %d pods", len(pods.Items))
	}

	want, got := map[string]string{}, map[string]string{}
	for _, pod := range pods.Items {
		if pod.Status.Phase != corev1.PodRunning || pod.DeletionTimestamp != nil || pod.Spec.Containers[0].Image != "image:2" {
			return fmt.Errorf("pod %s is %s with %s", pod.Name, pod.Status.Phase, pod.Spec.Containers[0].Image)
		}
		want[pod.Spec.NodeName+" runs "+pod.Name] = pod.ResourceVersion
		want[pod.Spec.NodeName+" mounts"] = "blue second"
		if pod.Labels["app"] == "app-0" {
			want["the service reaches "+pod.Name] = pod.Status.PodIP
		}
	}
	for name, node := range r.kubelets {
		for _, pod := range node.Pods() {
			got[name+" runs "+pod.Name] = pod.ResourceVersion
			settings, _ := node.Mounted("configmaps/shop/settings").(*corev1.ConfigMap)
			password, _ := node.Mounted("secrets/shop/password").(*corev1.Secret)
			if settings != nil && password != nil {
				got[name+" mounts"] = settings.Data["colour"] + " " + string(password.Data["password"])
			}
		}
	}
	for _, slice := range endpointSlices.Items {
		for _, endpoint := range slice.Endpoints {
			got["the service reaches "+endpoint.TargetRef.Name] = endpoint.Addresses[0]
		}
	}
	if difference := cmp.Diff(want, got); difference != "" {
		return fmt.Errorf("-kube-apiserver +its clients\n%s", changedLines(difference))
	}
	return nil
}
