package suite

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/discovery"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"

	"tidemark/compat/internal/harness"
)

const deploymentManifest = `apiVersion: apps/v1
kind: Deployment
metadata: {name: web}
spec:
  selector: {matchLabels: {app: web}}
  template:
    metadata: {labels: {app: web}}
    spec:
      containers: [%s]
`

func upWithWorkloads(t *testing.T) harness.Tidemark {
	tidemark := harness.Up(t, "--stores", "1", "--edges", "1")
	harness.MustRun(t, "", harness.TidemarkProgram(), "collections", "apply", harness.WriteFile(t, workloadKinds), "--endpoints", tidemark.Endpoints()[0])
	return tidemark
}

func TestKubectlChangesBuiltInKinds(t *testing.T) {
	t.Parallel()
	tidemark := upWithWorkloads(t)
	kubectl := func(input, args string) string {
		output := harness.MustRun(t, input, harness.Kubectl(t, tidemark.Kubeconfig, strings.Fields(args)...)...)
		assert.NotContains(t, strings.ToLower(output), "warning", args)
		return output
	}
	kubectl(fmt.Sprintf(deploymentManifest, "{name: app, image: app:1}, {name: old, image: old:1}"), "apply -f -")
	kubectl("", "set env deployment/web -c app COLOUR=blue")
	kubectl(fmt.Sprintf(deploymentManifest, "{name: new, image: new:1}, {name: app, image: app:2}"), "apply -f -")
	kubectl("", "set image deployment/web new=new:2")
	kubectl("", "rollout restart deployment/web")
	kubectl("", "scale deployment/web --replicas 3")
	kubectl("", "scale deployment/web --current-replicas 3 --replicas 4")
	assert.Equal(t, "4,new:2 app:2,blue", kubectl("", "get deployment web -o jsonpath={.spec.replicas},{..image},{..env[*].value}"))

	kubectl(`{"apiVersion":"v1","kind":"Node","metadata":{"name":"a"}}`, "create -f -")
	kubectl("", "run web --image web --overrides {\"spec\":{\"nodeName\":\"a\"}}")
	kubectl("", "taint node a slow:NoSchedule")
	harness.MustRun(t, "", harness.Kubectl(t, tidemark.Kubeconfig, "drain", "a", "--force")...)
	assert.Equal(t, "true,slow", kubectl("", "get node a -o jsonpath={.spec.unschedulable},{.spec.taints[*].key}"))
	assert.Empty(t, kubectl("", "get pods -o name"))
}

func TestAggregatedDiscoveryTakesTwoRequestsAndSaysWhatThePlainOneDoes(t *testing.T) {
	t.Parallel()
	config, err := clientcmd.BuildConfigFromFlags("", upWithWorkloads(t).Kubeconfig)
	require.NoError(t, err)
	discover := func(isPlain bool) (map[string]meta.APIResource, []*meta.APIGroup, int) {
		counter := &requestCounter{}
		client, err := discovery.NewDiscoveryClientForConfigAndClient(config, &http.Client{Transport: counter})
		require.NoError(t, err)
		client.UseLegacyDiscovery = isPlain
		groups, lists, err := client.ServerGroupsAndResources()
		require.NoError(t, err)
		resources := map[string]meta.APIResource{}
		for _, list := range lists {
			for _, resource := range list.APIResources {
				// The client copies it to subresources, but only from the aggregated form.
				if strings.Contains(resource.Name, "/") {
					resource.SingularName = ""
				}
				resources[list.GroupVersion+" "+resource.Name] = resource
			}
		}
		for _, group := range groups {
			group.TypeMeta = meta.TypeMeta{}
		}
		return resources, groups, int(counter.Load())
	}
	wantResources, wantGroups, _ := discover(true)
	resources, groups, requests := discover(false)
	assert.Equal(t, wantResources, resources)
	assert.Equal(t, wantGroups, groups)
	assert.Equal(t, 2, requests)
	assert.Equal(t, "Scale", resources["apps/v1 deployments/scale"].Kind)
}

type requestCounter struct{ atomic.Int32 }

func (c *requestCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	c.Add(1)
	return http.DefaultTransport.RoundTrip(request)
}

// The list of so many is streamed, and an edge has to ask a full cache for it.
func TestClientGoDeletesALargeCollectionAndNothingBesideIt(t *testing.T) {
	t.Parallel()
	tidemark, ctx := harness.Up(t, "--stores", "1", "--edges", "1"), harness.Context(t)
	writer := podWriter{t, tidemark.Writer(t)}
	writer.put("bulky/other", "node-1", "one")
	for _, cache := range tidemark.Caches {
		writer.fill(600)
		pods := kubernetes.NewForConfigOrDie(&rest.Config{Host: cache.HTTP}).CoreV1()
		require.NoError(t, pods.Pods("bulk").DeleteCollection(ctx, meta.DeleteOptions{}, meta.ListOptions{}))
		left, err := pods.Pods("").List(ctx, meta.ListOptions{})
		require.NoError(t, err)
		require.Len(t, left.Items, 1)
		assert.Equal(t, "other", left.Items[0].Name)
	}
}
