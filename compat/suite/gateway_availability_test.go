package suite

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/harness"
)

const defaultConfigMaps = "/api/v1/namespaces/default/configmaps"

// awaitStatus repeats a get until it has this status.
func awaitStatus(t *testing.T, client *http.Client, url string, wanted int) {
	harness.Eventually(t, func() error {
		if code, body := fetch(t, client, "GET", url, ""); code != wanted {
			return fmt.Errorf("%s gives %d: %.300s", url, code, body)
		}
		return nil
	})
}

// The balancer checks no health and breaks no connection, so only the cache can make its clients move.
func TestGatewaySendsClientsAwayWhenItsKubeAPIServerIsGone(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2)
			var caches []*harness.Server
			for _, server := range plane.APIServers {
				alone := *plane
				alone.APIServers = []*harness.Server{server}
				caches = append(caches, alone.StartCaches(1)...)
			}
			url := harness.StartBalancer(t, caches)
			var clients []*kubernetes.Clientset
			var watchers []informers.SharedInformerFactory
			for range 24 {
				// A certificate of its own gives each a connection of its own.
				client := kubernetes.NewForConfigOrDie(plane.AdminConfig(url))
				watcher := informers.NewSharedInformerFactoryWithOptions(client, 0, informers.WithNamespace("default"))
				watcher.Core().V1().ConfigMaps().Informer()
				watcher.Start(t.Context().Done())
				watcher.WaitForCacheSync(harness.Context(t).Done())
				clients, watchers = append(clients, client), append(watchers, watcher)
			}

			plane.APIServers[0].Signal(signal)
			for i, client := range clients {
				harness.Eventually(t, func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					defer cancel()
					object := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("after-", i)}}
					_, err := client.CoreV1().ConfigMaps("default").Create(ctx, object, metav1.CreateOptions{})
					// An attempt that timed out may have been carried out.
					if apierrors.IsAlreadyExists(err) {
						return nil
					}
					return err
				})
			}
			for _, watcher := range watchers {
				harness.Eventually(t, func() error {
					_, err := watcher.Core().V1().ConfigMaps().Lister().ConfigMaps("default").Get(fmt.Sprint("after-", len(clients)-1))
					return err
				})
			}
		})
	}
}

func TestGatewayServesWhatKubeAPIServerDoesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	cache, client := plane.StartCaches(1, "--authorization-mode=Node,RBAC")[0], clientOver(t, plane, "h2")
	const namespaces, count = "/api/v1/namespaces", 4
	awaitFromMemory(t, client, cache, []string{"v1/namespaces"})
	began := time.Now()
	watch := openStream(t, clientOver(t, plane, "h2"), cache.HTTP+namespaces+"?watch=1&timeoutSeconds=22")
	_, list := fetch(t, client, "GET", plane.URL()+namespaces+"?resourceVersion=0", "")
	var listed corev1.NamespaceList
	require.NoError(t, json.Unmarshal([]byte(list), &listed))

	// A second member that never starts leaves the first without a quorum.
	_, err := harness.EtcdClient(t, plane.Store, plane.Store.Endpoints()...).MemberAdd(t.Context(), []string{"http://127.0.0.1:1"})
	require.NoError(t, err)
	time.Sleep(12 * time.Second)
	for _, server := range []string{plane.URL(), cache.HTTP} {
		for _, path := range []string{"?resourceVersion=0", "/default?resourceVersion=0", "?resourceVersionMatch=NotOlderThan&resourceVersion=" + listed.ResourceVersion} {
			code, body := fetch(t, client, "GET", server+namespaces+path, "")
			assert.Equal(t, http.StatusOK, code, "%s: %s", server+namespaces+path, body)
		}
		openStream(t, client, server+namespaces+"?watch=1&resourceVersion="+listed.ResourceVersion)
		// More than one connection to kube-apiserver carries.
		for range 100 {
			_, end := readAdded(openStream(t, client, server+namespaces+"?watch=1&resourceVersion=0"), count)
			require.NoError(t, end)
		}
	}
	code, _ := fetch(t, client, "GET", cache.HTTP+namespaces, "")
	assert.Equal(t, http.StatusTooManyRequests, code, "a consistent list")
	_, end := readAdded(watch, count+1)
	assert.Equal(t, io.EOF, end)
	assert.Greater(t, time.Since(began), 21*time.Second, "the watch ended before its time")
}

func TestGatewayHidesKubeAPIServersGoaways(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, "--goaway-chance=0.02")
	cache := plane.StartCaches(1)[0]
	var writers sync.WaitGroup
	for i := range 16 {
		client := clientOver(t, plane, httpProtocols[i%2])
		writers.Go(func() {
			for n := range 100 {
				object := fmt.Sprintf(`{"metadata":{"name":"c%d-%d"},"data":{"k":%q}}`, i, n, strings.Repeat("x", n*3000))
				code, body := fetch(t, client, "POST", cache.HTTP+defaultConfigMaps+"?dryRun=All", object, "Content-Type", "application/json")
				assert.Equal(t, http.StatusCreated, code, "%.300s", body)
				code, body = fetch(t, client, "GET", cache.HTTP+defaultConfigMaps+"/absent", "")
				assert.Equal(t, http.StatusNotFound, code, body)
			}
		})
	}
	writers.Wait()
}

func TestGatewayFailsReadinessAndFinishesItsWritesBeforeItStops(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	cache, client := plane.StartCaches(1)[0], clientOver(t, plane, "h2")
	underReview := make(chan bool, len(httpProtocols))
	webhook := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var review admissionv1.AdmissionReview
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&review))
		review.Response = &admissionv1.AdmissionResponse{UID: review.Request.UID, Allowed: !*review.Request.DryRun}
		if review.Response.Allowed {
			underReview <- true
			time.Sleep(20 * time.Second)
		}
		assert.NoError(t, json.NewEncoder(w).Encode(review))
	}))
	defer webhook.Close()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: webhook.Certificate().Raw})
	kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))(fmt.Sprintf(`{"apiVersion":"admissionregistration.k8s.io/v1","kind":"ValidatingWebhookConfiguration",
		"metadata":{"name":"slow"},"webhooks":[{"name":"slow.example.com","sideEffects":"None","admissionReviewVersions":["v1"],"timeoutSeconds":30,
		"clientConfig":{"url":%q,"caBundle":%q},"rules":[{"apiGroups":[""],"apiVersions":["v1"],"operations":["CREATE"],"resources":["secrets"]}]}]}`,
		webhook.URL, base64.StdEncoding.EncodeToString(authority)), "create -f -")
	create := func(client *http.Client, options string) (int, string) {
		return fetch(t, client, "POST", cache.HTTP+"/api/v1/namespaces/default/secrets"+options, `{"metadata":{"generateName":"s"}}`, "Content-Type", "application/json")
	}
	harness.Eventually(t, func() error {
		if code, _ := create(client, "?dryRun=All"); code == http.StatusCreated {
			return fmt.Errorf("the webhook is not asked")
		}
		return nil
	})

	var writers sync.WaitGroup
	for _, protocol := range httpProtocols {
		writers.Go(func() {
			code, body := create(clientOver(t, plane, protocol), "")
			assert.Equal(t, http.StatusCreated, code, body)
		})
		<-underReview
	}
	cache.Signal(syscall.SIGTERM)
	awaitStatus(t, client, cache.HTTP+"/readyz", http.StatusServiceUnavailable)
	code, body := fetch(t, clientOver(t, plane, "h2"), "GET", cache.HTTP+defaultConfigMaps, "")
	assert.Equal(t, http.StatusOK, code, body)
	writers.Wait()
	cache.AwaitExit()
}
