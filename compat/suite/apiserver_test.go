package suite

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

// fetch sends a request and reads the whole response.
func fetch(t *testing.T, client *http.Client, method, url, body string, headers ...string) (int, string) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err, url)
	return response.StatusCode, string(text)
}

// kubectlFor returns a function that runs kubectl, which must succeed, and returns what it printed.
func kubectlFor(t *testing.T, kubeconfig string) func(stdin, args string) string {
	argv := harness.Kubectl(t, kubeconfig)
	return func(stdin, args string) string {
		t.Helper()
		return strings.TrimSpace(harness.MustRun(t, stdin, slices.Concat(argv, strings.Fields(args))...))
	}
}

// eachRelease runs the test on each release of Kubernetes.
func eachRelease(t *testing.T, test func(*testing.T, harness.Release)) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

const widgetDefinition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition",
"metadata":{"name":"widgets.example.com"},
"spec":{"group":"example.com","scope":"Namespaced","names":{"plural":"widgets","kind":"Widget"},
"versions":[{"name":"v1","served":true,"storage":true,
"schema":{"openAPIV3Schema":{"type":"object","x-kubernetes-preserve-unknown-fields":true}}}]}}`

func TestKubeAPIServerRunsOnTidemark(t *testing.T) {
	eachRelease(t, testKubeAPIServerRunsOnTidemark)
}

func testKubeAPIServerRunsOnTidemark(t *testing.T, release harness.Release) {
	for name, endpoints := range map[string]func(harness.Tidemark) []string{
		"store": func(c harness.Tidemark) []string { return c.Endpoints() },
		"cache": func(c harness.Tidemark) []string { return []string{c.Cache.Etcd} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tidemark := harness.Up(t)
			server := release.StartAPIServer(t, endpoints(tidemark),
				"--storage-media-type=application/vnd.kubernetes.protobuf", "--etcd-compaction-interval=3s", "--event-ttl=5s", "--lease-reuse-duration-seconds=1")
			useAPIServer(t, server, tidemark.Writer(t))

			code, list := fetch(t, http.DefaultClient, "GET", tidemark.Cache.HTTP+"/api/v1/services", "")
			assert.Equal(t, http.StatusOK, code)
			assert.Contains(t, list, `"name":"kubernetes"`, "our HTTP side serves what kube-apiserver stores by default")

			restartUnder(t, server, append(tidemark.Members, tidemark.Cache))
		})
	}
}

// The store refuses damaged values. A cache reads no YAML, but kube-apiserver must be able to write it.
func TestTheStoreTakesEveryEncodingOfKubeAPIServer(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		for mediaType, start := range map[string]string{"json": "{", "yaml": "apiVersion: "} {
			t.Run(mediaType, func(t *testing.T) {
				tidemark := harness.Up(t)
				server := release.StartAPIServer(t, tidemark.Endpoints(), "--storage-media-type=application/"+mediaType)
				kubectl := kubectlFor(t, server.Kubeconfig)
				kubectl("", "create namespace demo")
				kubectl(toJSON(t, newPod("demo/a", "node-1", "created")), "create -f -")
				kubectl("", "label pod a -n demo more=yes")
				kubectl("", "create service clusterip web -n demo --tcp=80")
				kubectl(`{"apiVersion":"v1","kind":"Node","metadata":{"name":"node-1"}}`, "create -f -")
				kubectl(`{"apiVersion":"discovery.k8s.io/v1","kind":"EndpointSlice","metadata":{"name":"web"},"addressType":"IPv4"}`, "create -n demo -f -")

				stored := sure(tidemark.Writer(t).Get(t.Context(), podPrefix+"demo/a")).Kvs[0].Value
				assert.True(t, strings.HasPrefix(string(stored), start), "%.40q", stored)
				for _, member := range tidemark.Members {
					assert.NotContains(t, member.Log(), "refused a write")
				}
			})
		}
	})
}

// restartUnder crashes each node in turn, and expects a client of kube-apiserver to notice only delay.
func restartUnder(t *testing.T, server harness.APIServer, nodes []*harness.Server) {
	nodesURL := server.HTTP + "/api/v1/nodes"
	watch := harness.Background(t, "kubectl", harness.Kubectl(t, server.Kubeconfig, "get", "nodes", "-w", "-o", "name")...)
	seen := ""
	create := func(name string) {
		harness.Eventually(t, func() error {
			// A conflict means that an earlier attempt did succeed.
			code, body := fetch(t, server.Client, "POST", nodesURL, toJSON(t, object{"metadata": object{"name": name}}), "Content-Type", acceptJSON)
			if code != http.StatusCreated && code != http.StatusConflict {
				return errors.New(body)
			}
			return nil
		})
		seen += "node/" + name + "\n"
		watch.AwaitOutput(seen)
	}
	create("first")
	for _, node := range nodes {
		node.Stop(syscall.SIGKILL)
		node.Launch().Await()
		create("after-" + node.Name)
	}
}

func useAPIServer(t *testing.T, server harness.APIServer, store *clientv3.Client) {
	kubectl := kubectlFor(t, server.Kubeconfig)
	start, err := store.Put(t.Context(), "/start", "")
	require.NoError(t, err)
	eventually := func(args, want string) {
		harness.Eventually(t, func() error {
			if got, _ := harness.Run(t, "", harness.Kubectl(t, server.Kubeconfig, strings.Fields(args)...)...); strings.TrimSpace(got) != want {
				return fmt.Errorf("kubectl %s printed %q, not %q", args, got, want)
			}
			return nil
		})
	}
	kubectl("", "create namespace demo")
	kubectl(toJSON(t, newPod("demo/a", "", "created")), "create -f -")
	watch := harness.Background(t, "kubectl", harness.Kubectl(t, server.Kubeconfig, "get", "pods", "-A", "-w", "--output-watch-events",
		"-o", `jsonpath={.type} {.object.metadata.labels.step}{"\n"}`)...)
	watch.AwaitOutput("ADDED created\n")
	kubectl("", `patch pod a -n demo -p {"metadata":{"labels":{"step":"patched"}}}`)
	kubectl("", "delete pod a -n demo")
	watch.AwaitOutput("DELETED patched\n")
	assert.Contains(t, watch.Log(), "ADDED created\nMODIFIED patched\n")

	kubectl(widgetDefinition, "apply --server-side -f -")
	eventually("get widgets -o name", "")
	kubectl(`{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"w"},"size":3}`, "create -f -")
	assert.Equal(t, "3", kubectl("", "get widgets -o jsonpath={.items[0].size}"))

	// Services are quiet while other keys move, so only a progress notification can release these reads.
	for i := range 3 {
		kubectl("", fmt.Sprint("create configmap -n demo c", i))
		_, streamed := fetch(t, server.Client, "GET", server.HTTP+"/api/v1/services?timeoutSeconds=4&"+streamingList, "")
		assert.Contains(t, streamed, "k8s.io/initial-events-end")
		assert.Equal(t, "service/kubernetes", kubectl("", "get services -o name"))
	}
	assert.Equal(t, "configmap/c0\nconfigmap/c1\nconfigmap/c2", kubectl("", "get configmaps -n demo -o name --chunk-size 2"))
	_, metrics := fetch(t, server.Client, "GET", server.HTTP+"/metrics", "")
	assert.True(t, strings.Contains(metrics, `apiserver_watch_cache_consistent_read_total{fallback="false",group="",resource="services",success="true"}`),
		"no consistent read of services came from kube-apiserver's own cache")

	// Events are stored under a lease.
	kubectl(`{"apiVersion":"v1","kind":"Event","metadata":{"name":"e","namespace":"demo"},"involvedObject":{"namespace":"demo"}}`, "create -f -")
	eventually("get events -n demo -o name", "")

	harness.Eventually(t, func() error {
		if _, err := store.Get(t.Context(), "/registry/none", clientv3.WithRev(start.Header.Revision)); err == nil || !strings.Contains(err.Error(), "compacted") {
			return fmt.Errorf("kube-apiserver has not compacted the store: %v", err)
		}
		return nil
	})
	assert.Equal(t, "ok", kubectl("", "get --raw /readyz"))
}
