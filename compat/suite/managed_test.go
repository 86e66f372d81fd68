package suite

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// managedReader reads from one cache that has only the Kubernetes API.
type managedReader struct {
	t      *testing.T
	client *http.Client
	url    string
}

func (r managedReader) get(path string) (body string, isFromMemory bool) {
	harness.Eventually(r.t, func() error {
		response := sure(r.client.Get(r.url + path))
		defer response.Body.Close()
		body, isFromMemory = string(sure(io.ReadAll(response.Body))), response.Header.Get(fromMemoryHeader) != ""
		if response.StatusCode == http.StatusTooManyRequests {
			return fmt.Errorf("%s: %s", path, body)
		}
		require.Equal(r.t, http.StatusOK, response.StatusCode, body)
		return nil
	})
	return body, isFromMemory
}

// fromMemory waits for a consistent list from memory.
func (r managedReader) fromMemory(path string) (items, revision string) {
	harness.Eventually(r.t, func() error {
		body, isFromMemory := r.get(path)
		if items, revision = partsOfList(r.t, body); !isFromMemory {
			return fmt.Errorf("%s is forwarded", path)
		}
		return nil
	})
	return items, revision
}

// watch returns the function that gives each next event. It asks again after a 429, as an informer does.
func (r managedReader) watch(path, revision string) func() string {
	return eventsOf(r.openWatch(path, revision))
}

// listAndWatch returns once a list and a watch from its revision have both come from memory. A slow review gets
// a watch forwarded, and no fault at the cache would reach that one.
func (r managedReader) listAndWatch(path, query string) (next func() string, revision string) {
	harness.Eventually(r.t, func() error {
		_, revision = r.fromMemory(path)
		response := r.openWatch(path+"?"+query, revision)
		if next = eventsOf(response); response.Header.Get(fromMemoryHeader) == "" {
			// A refusal lacks that header too. It ends at once, and must not be taken for a forwarded watch.
			closing := time.AfterFunc(time.Second, func() { response.Body.Close() })
			body, _ := io.ReadAll(response.Body)
			closing.Reset(0)
			require.Equal(r.t, http.StatusOK, response.StatusCode, "%s", body)
			require.NotContains(r.t, string(body), `"ERROR"`)
			return fmt.Errorf("the watch of %s does not come from memory", path)
		}
		return nil
	})
	return next, revision
}

func (r managedReader) openWatch(path, revision string) (response *http.Response) {
	harness.Eventually(r.t, func() error {
		request := sure(http.NewRequestWithContext(harness.Context(r.t), "GET", r.url+path+"watch=true&resourceVersion="+revision, nil))
		if response = sure(r.client.Do(request)); response.StatusCode == http.StatusTooManyRequests {
			defer response.Body.Close()
			return fmt.Errorf("%s: %s", path, sure(io.ReadAll(response.Body)))
		}
		return nil
	})
	return response
}

func eventsOf(response *http.Response) func() string {
	lines := bufio.NewReader(response.Body)
	return func() string {
		line, _ := lines.ReadString('\n')
		return line
	}
}

func partsOfList(t *testing.T, body string) (items, revision string) {
	var list struct {
		Metadata metav1.ListMeta
		Items    json.RawMessage
	}
	require.NoError(t, json.Unmarshal([]byte(body), &list))
	return string(list.Items), list.Metadata.ResourceVersion
}

func TestManagedClusterNeedsOnlyTheRightsToListAndWatch(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		cluster := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, "--watch-cache-sizes=limitranges#0").Install()
		token := cluster.NewReader()
		cluster.Kubectl("create clusterrole more --verb=list,watch --resource=secrets,*.example.com")
		cluster.Kubectl("create clusterrolebinding more --clusterrole=more --serviceaccount=tidemark:tidemark")
		client, kubeconfig := sure(rest.HTTPClientFor(cluster.TokenConfig("", token))), harness.Kubeconfig(t, cluster.URL(), cluster.Admin)
		run := func(name string, test func(*testing.T, managedReader, *harness.Server, func(stdin, args string) string)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				cache := cluster.For(t).StartCaches(1)[0]
				test(t, managedReader{t, client, cache.HTTP}, cache, kubectlFor(t, kubeconfig))
			})
		}

		run("lists equal kube-apiserver's", func(t *testing.T, reader managedReader, _ *harness.Server, kubectl func(string, string) string) {
			reader.fromMemory("/api/v1/services")
			// A list leaves this policy out, and a live event has it.
			kubectl(`{"apiVersion":"v1","kind":"Service","metadata":{"name":"outside"},
				"spec":{"type":"ExternalName","externalName":"example.com","internalTrafficPolicy":"Cluster"}}`, "create -f -")
			kubectl("", "create namespace so-that-only-a-bookmark-proves-it")
			ours, _ := reader.fromMemory("/api/v1/services")
			_, body := fetch(t, client, "GET", cluster.URL()+"/api/v1/services", "")
			theirs, _ := partsOfList(t, body)
			assert.Contains(t, ours, "outside")
			assert.Equal(t, theirs, ours)
		})

		run("what it may not hold or cannot prove is forwarded", func(t *testing.T, reader managedReader, cache *harness.Server, kubectl func(string, string) string) {
			// With no watch cache there are no bookmarks.
			reader.get("/api/v1/limitranges?resourceVersion=0")
			kubectl("", "create secret generic moves-the-revision")
			for _, path := range []string{"/api/v1/limitranges", "/api/v1/secrets", "/apis/rbac.authorization.k8s.io/v1/roles", "/api/v1/events", "/api/v1/namespaces/default"} {
				_, isFromMemory := reader.get(path)
				assert.False(t, isFromMemory, path)
			}
			files := cluster.Certificates
			status := harness.MustRun(t, "", harness.TidemarkProgram(), "status", "--cache-urls", cache.HTTP, "--ca", files.CA, "--cert", files.Cert, "--key", files.Key)
			assert.Regexp(t, `roles.rbac.authorization.k8s.io/v1 +not-permitted`, status)
			assert.NotContains(t, status, "PROBLEM")
		})

		run("the rights to one resource are enough", func(t *testing.T, reader managedReader, cache *harness.Server, kubectl func(string, string) string) {
			kubectl("", "create serviceaccount narrow")
			kubectl("", "create clusterrole narrow --verb=list,watch --resource=secrets")
			kubectl("", "create clusterrolebinding narrow --clusterrole=narrow --serviceaccount=default:narrow")
			kubectl("", "create clusterrole check-reviews --verb=get --resource=apiservices --resource-name=v1.")
			kubectl("", "create clusterrolebinding check-reviews --clusterrole=check-reviews --serviceaccount=default:narrow")
			cache.Crash()
			cache.Argv[slices.Index(cache.Argv, "--kubeconfig")+1] = harness.TokenKubeconfig(t, cluster.Balancer, cluster.File("ca.crt"), kubectl("", "create token narrow"))
			cache.Argv = append(cache.Argv, "--cache-secrets")
			cache.Launch().Await()
			reader.fromMemory("/api/v1/secrets")
			kubectl("", "create secret generic asked-for")
			items, _ := reader.fromMemory("/api/v1/secrets")
			assert.Contains(t, items, "asked-for")
			_, isFromMemory := reader.get("/api/v1/pods")
			assert.False(t, isFromMemory)
		})

		run("a cache that could check no review does not start", func(t *testing.T, _ managedReader, cache *harness.Server, _ func(string, string) string) {
			cache.Crash()
			cache.Argv[slices.Index(cache.Argv, "--kubeconfig")+1] = kubeconfig
			cache.Launch().AwaitOutput("needs a user with a token")
		})

		run("callers keep their own rights", func(t *testing.T, _ managedReader, cache *harness.Server, kubectl func(string, string) string) {
			kubectl("", "create serviceaccount writer")
			kubectl("", "create role writer --verb=create,list --resource=serviceaccounts")
			kubectl("", "create rolebinding writer --role=writer --serviceaccount=default:writer")
			writer := sure(rest.HTTPClientFor(cluster.TokenConfig("", kubectl("", "create token writer"))))
			const path = "/api/v1/namespaces/default/serviceaccounts"
			code, body := fetch(t, client, "POST", cache.HTTP+path, `{"metadata":{"name":"made"}}`)
			assert.Equal(t, http.StatusForbidden, code)
			assert.Contains(t, body, "system:serviceaccount:default:reader")
			code, body = fetch(t, writer, "POST", cache.HTTP+path, `{"metadata":{"name":"made"}}`)
			assert.Equal(t, http.StatusCreated, code, body)
			items, _ := managedReader{t, writer, cache.HTTP}.fromMemory(path)
			assert.Contains(t, items, "made")

			kubectl("", "delete rolebinding writer")
			require.Eventually(t, func() bool { return statusOf(writer, cluster.URL()+path) == http.StatusForbidden }, harness.Patience, 1e7)
			assert.Equal(t, http.StatusForbidden, statusOf(writer, cache.HTTP+path+"?resourceVersion=0"))
			assert.Equal(t, http.StatusUnauthorized, statusOf(sure(rest.HTTPClientFor(cluster.TokenConfig("", "forged"))), cache.HTTP+path))
			assert.Equal(t, http.StatusUnauthorized, statusOf(sure(cluster.Certificates.HTTPClient()), cache.HTTP+path))
		})

		run("a watch resumes across a restart", func(t *testing.T, reader managedReader, cache *harness.Server, kubectl func(string, string) string) {
			const path = "/api/v1/configmaps?labelSelector=color%3Dred&"
			kubectl("", "create configmap leaves")
			kubectl("", "create configmap joins")
			kubectl("", "label configmap leaves color=red")
			_, revision := reader.fromMemory(path)
			cache.Crash()
			kubectl("", "label configmap leaves color-")
			kubectl("", "label configmap joins color=red")
			cache.Launch().Await()
			next, quiet := reader.watch(path, revision), reader.watch("/api/v1/resourcequotas?", revision)
			assert.Regexp(t, `"DELETED".*"leaves".*"color":"red"`, next())
			assert.Regexp(t, `"ADDED".*"joins"`, next())
			kubectl("", "create quota first")
			assert.Regexp(t, `"ADDED".*"first"`, quiet())
		})

		run("a changed CRD makes watchers list again", func(t *testing.T, reader managedReader, cache *harness.Server, kubectl func(string, string) string) {
			const path = "/apis/example.com/v1/widgets?"
			kubectl(widgetDefinition, "create -f -")
			kubectl("", "wait --for=jsonpath={.status.acceptedNames.kind}=Widget --for=condition=Established crd/widgets.example.com")
			kubectl(`{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"one"}}`, "create -f -")
			_, revision := reader.fromMemory(path)
			next := reader.watch(path, revision)
			kubectl(strings.Replace(widgetDefinition, `"type":"object"`, `"type":"object","properties":{"size":{"type":"string","default":"large"}}`, 1), "apply -f -")
			assert.Regexp(t, `^$|"code":410`, next())
			items, later := reader.fromMemory(path)
			assert.Contains(t, items, "large")
			assert.Contains(t, reader.watch(path, revision)(), `"code":410`)
			cache.Crash()
			cache.Launch().Await()
			assert.Contains(t, reader.watch(path, revision)(), `"code":410`)
			next = reader.watch(path, later)
			kubectl("", "delete crd widgets.example.com")
			assert.Regexp(t, `"DELETED".*"one"`, next())
		})
	})
}

// The benchmark checks a record of its clients against etcd, so at a small size it is a test of the promises.
func TestManagedClusterKeepsThePromisesThroughFaults(t *testing.T) {
	t.Parallel()
	for scenario, expected := range map[string]string{"faults": "no promise broken", "outage": "listed again: 0 of 20"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			const size = " -kubernetes 1.34 -clients 20 -objects 500 -writes 100 -outage 3s -period 2s"
			bench := harness.Background(t, "bench", strings.Fields(harness.Tool("bench")+" managed -scenarios "+scenario+size)...)
			t.Cleanup(bench.Terminate)
			harness.Within(t, rolloutPatience, bench.Exited)
			assert.Contains(t, bench.Log(), "every informer's contents checked")
			assert.Contains(t, bench.Log(), expected)
		})
	}
}
