package suite

import (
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

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

const widgetsDefinition = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"

// An informer lists again with its last revision and no limit, and then takes any later state.
func TestGatewayAnswersAnInformersRelistFromMemoryAfterARestart(t *testing.T) {
	z, cache := startShown(t)
	maps, since := inDefault+"configmaps", z.revision()
	z.write("POST", maps, `{"metadata":{"name":"later"}}`)
	cache.Crash()
	cache.Launch().Await()
	z.expectFromMemory(maps + "?resourceVersion=" + since)
	exact, _ := z.answerOf(z.cache + maps + "?limit=500&resourceVersion=" + since)
	assert.Empty(t, exact["items"], "with a limit it is exact")
}

// Every kubelet gets its lease once. To follow leases for that would bring every heartbeat to every cache.
func TestGatewayDoesNotFollowLeasesForAGet(t *testing.T) {
	z, _ := startShown(t)
	leases := "/apis/coordination.k8s.io/v1/namespaces/default/leases"
	z.write("POST", leases, `{"metadata":{"name":"node"}}`)
	z.awaitFromMemory("/api/v1/namespaces")
	_, isFromMemory := z.answerOf(z.cache + leases + "/node")
	assert.False(t, isFromMemory)
	z.awaitFromMemory(leases)
	z.awaitFromMemory(leases + "/node")
}

// A newer kube-apiserver's fields cannot be written as JSON here, and neither can the year 10000.
func TestGatewayPassesOnAWatchFromTheEventThatItCannotConvert(t *testing.T) {
	z, _ := startShown(t)
	leases := "/apis/coordination.k8s.io/v1/namespaces/default/leases"
	z.expectFromMemory(leases)
	since := z.revision()
	watch := func(server, accept, since string) *json.Decoder {
		return json.NewDecoder(openStream(t, z.client, server+leases+"?watch=1&resourceVersion="+since, "Accept", accept))
	}
	accepts := []string{acceptJSON, acceptJSON + "," + acceptProtobuf}
	live := []*json.Decoder{watch(z.cache, accepts[0], since), watch(z.cache, accepts[1], since)}
	plain := z.write("POST", leases, `{"metadata":{"name":"plain"}}`)
	z.write("POST", leases, `{"metadata":{"name":"odd"},"spec":{"renewTime":"9999-12-31T23:59:59.000000-01:00"}}`)
	reference := watch(z.URL(), acceptJSON, since)
	first, second := z.nextEvent(reference), z.nextEvent(reference)

	for i, accept := range accepts {
		assert.Equal(t, first, z.nextEvent(live[i]), accept)
		var more json.RawMessage
		assert.ErrorIs(t, live[i].Decode(&more), io.EOF, "it should end cleanly, and sends %s", more)
		assert.Equal(t, second, z.nextEvent(watch(z.cache, accept, fmt.Sprint(revisionOf(plain)))), accept)
		_, theirs := fetch(t, z.client, "GET", z.URL()+leases+"/odd", "", "Accept", accept)
		_, ours := fetch(t, z.client, "GET", z.cache+leases+"/odd", "", "Accept", accept)
		assert.Equal(t, theirs, ours, accept)
	}
	z.expectFromMemory(leases + "/plain")
}

// Nobody can resume once the kind is gone, so an informer would keep whatever it was not told about.
func TestGatewaySendsEveryDeletionBeforeItEndsTheWatchOfADeletedKind(t *testing.T) {
	z, _ := startShown(t)
	widgets, count := z.defineWidgets(""), 150
	for i := range count {
		z.write("POST", widgets, strings.Replace(widget(fmt.Sprint("w", i)), `"generation":1`,
			fmt.Sprintf(`"annotations":{"a":%q}`, strings.Repeat("x", 200_000)), 1))
	}
	z.awaitOK(z.cache + widgets + "/w0")
	watch := json.NewDecoder(openStream(t, clientOver(t, z.ControlPlane, "h2"), z.cache+widgets+"?watch=1&resourceVersion="+z.revision()))
	z.write("DELETE", widgetsDefinition, "")
	harness.Eventually(t, func() error {
		if _, status := fetch(t, z.client, "GET", z.cache+"/tidemark/status", ""); strings.Contains(status, "widgets") {
			return fmt.Errorf("the kind is still there")
		}
		return nil
	})
	deleted := 0
	for event := new(struct{ Type string }); watch.Decode(event) == nil; deleted++ {
		require.Equal(t, "DELETED", event.Type)
	}
	assert.Equal(t, count, deleted)
}

// kube-apiserver takes the name after "namespaces" for a namespace, in every group.
func TestGatewayAnswersAsKubeAPIServerForACustomKindCalledNamespaces(t *testing.T) {
	z, _ := startShown(t)
	z.write("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", `{"metadata":{"name":"namespaces.bus.example"},
		"spec":{"group":"bus.example","scope":"Cluster","names":{"plural":"namespaces","kind":"Namespace"},
		"versions":[{"name":"v1","served":true,"storage":true,"schema":{"openAPIV3Schema":{"type":"object"}}}]}}`)
	path := "/apis/bus.example/v1/namespaces"
	z.awaitOK(z.URL() + path)
	z.write("POST", path, `{"apiVersion":"bus.example/v1","kind":"Namespace","metadata":{"name":"n"}}`)
	z.expectFromMemory(path)
	assert.Equal(t, z.open(z.URL()+path+"/n").StatusCode, z.open(z.cache+path+"/n").StatusCode)
}

// HTTP/2 counts 32 bytes more for each header, and kube-apiserver closes a connection that carries
// too many. A stream that it cannot parse it resets, with no answer.
func TestGatewayLetsNoOddHeadBreakOtherCallersRequests(t *testing.T) {
	z, _ := startShown(t)
	events := inDefault + "events"
	watch := json.NewDecoder(z.open(z.cache + events + "?watch=1&resourceVersion=" + z.revision()).Body)
	client := clientOver(t, z.ControlPlane, "http/1.1")
	for _, c := range []wireCase{
		{method: "GET", target: "/version", headers: http.Header{"Many": slices.Repeat([]string{strings.Repeat("x", 165)}, 5_900)}},
		{method: "GET", target: inDefault + "configmaps/50%"},
	} {
		theirs, _ := c.ask(t, client, z.URL())
		ours, _ := c.ask(t, client, z.cache)
		assert.Equal(t, theirs.Status, ours.Status, c)
		assert.Equal(t, theirs.Body, ours.Body, c)
	}
	// The HTTP library aborts on more headers than this, if their names collide.
	tooMany, _ := wireCase{method: "GET", target: "/version", headers: http.Header{"Many": slices.Repeat([]string{"x"}, 6_001)}}.ask(t, client, z.cache)
	assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, tooMany.Status)
	z.write("POST", events, `{"metadata":{"name":"e"},"involvedObject":{"namespace":"default"}}`)
	assert.Equal(t, "ADDED", z.nextEvent(watch).Type)
}

// kube-apiserver can tell the cache that a kind is gone before etcd has told it of the last deletions.
func TestGatewaySendsTheDeletionsOfADeletedKindEvenIfItHearsLateFromEtcd(t *testing.T) {
	t.Parallel()
	const delay = 150 * time.Millisecond
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Oldest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1))
	z.Store.Stores[0].Endpoint = "http://" + startSlowRelay(t, etcd.Address(), delay)
	z.cache = z.StartCaches(1)[0].HTTP
	for round := range time.Duration(4) {
		widgets := z.defineWidgets("")
		z.write("POST", widgets, widget("last"))
		z.awaitOK(z.cache + inDefault + "configmaps")
		z.expectFromMemory(widgets)
		watch := json.NewDecoder(z.open(z.cache + widgets + "?watch=1&resourceVersion=" + z.revision()).Body)
		// This has the cache ask kube-apiserver for its kinds, at some point of the deletion.
		z.write("PATCH", widgetsDefinition, `{"metadata":{"labels":{"a":"b"}}}`)
		time.Sleep(delay + round*delay/2)
		z.write("DELETE", widgetsDefinition, "")
		assert.Equal(t, "DELETED", z.nextEvent(watch).Type)
		require.ErrorIs(t, watch.Decode(new(object)), io.EOF)
	}
}

// A 410 would make every kubelet list again, at the worst time.
func TestGatewayKeepsItsWatchersWhileKubeAPIServerIsTooBusyToShowAService(t *testing.T) {
	z, _ := startShown(t)
	services, flow := inDefault+"services", "/apis/flowcontrol.apiserver.k8s.io/v1/"
	z.expectFromMemory(services)
	watch := json.NewDecoder(z.open(z.cache + services + "?watch=1&resourceVersion=" + z.revision()).Body)
	z.write("POST", flow+"prioritylevelconfigurations", `{"metadata":{"name":"full"},"spec":{"type":"Limited",
		"limited":{"nominalConcurrencyShares":0,"borrowingLimitPercent":0,"limitResponse":{"type":"Reject"}}}}`)
	z.write("POST", flow+"flowschemas", `{"metadata":{"name":"full"},"spec":{"matchingPrecedence":2,"priorityLevelConfiguration":{"name":"full"},
		"rules":[{"subjects":[{"kind":"User","user":{"name":"tidemark"}},{"kind":"User","user":{"name":"hog"}}],
		"resourceRules":[{"apiGroups":[""],"resources":["services"],"verbs":["*"],"clusterScope":true,"namespaces":["*"]}]}]}}`)
	kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))("", "create clusterrolebinding hog --clusterrole cluster-admin --user hog")
	harness.Eventually(t, func() error {
		// A write whose body never comes takes the level's only seat.
		never, _ := io.Pipe()
		hog, _ := http.NewRequestWithContext(t.Context(), "POST", z.URL()+services, never)
		hog.Header.Set("Impersonate-User", "hog")
		go z.client.Do(hog)
		if code, _ := fetch(t, z.client, "GET", z.URL()+services, "", "Impersonate-User", "tidemark"); code != http.StatusTooManyRequests {
			return fmt.Errorf("the cache's lists still get %d", code)
		}
		return nil
	})
	z.write("POST", services, `{"metadata":{"name":"late"},"spec":{"ports":[{"port":80}]}}`)
	time.Sleep(15 * time.Second)
	z.write("DELETE", flow+"flowschemas/full", "")
	assert.Equal(t, "ADDED", z.nextEvent(watch).Type)
}

// Objects change at the same revision, so only a new list shows an informer what they now are.
func TestGatewayHasInformersListAgainAfterTheirCRDChanges(t *testing.T) {
	z, cache := startShown(t)
	widgets := z.defineWidgets("")
	z.write("POST", widgets, strings.TrimSuffix(widget("w"), "}")+`,"spec":{}}`)
	z.expectFromMemory(widgets)
	resume := widgets + "?watch=1&timeoutSeconds=5&resourceVersion=" + z.revision()
	watches := []*http.Response{z.open(z.URL() + widgets + "?watch=1"), z.open(z.cache + widgets + "?watch=1")}
	code, answer := fetch(t, z.client, "PATCH", z.URL()+widgetsDefinition, `[{"op":"add","value":{"type":"integer","default":7},
		"path":"/spec/versions/0/schema/openAPIV3Schema/properties/spec/properties/size"}]`, "Content-Type", "application/json-patch+json")
	require.Equal(t, http.StatusOK, code, answer)
	for _, watch := range watches {
		_, err := io.ReadAll(watch.Body)
		require.NoError(t, err)
	}
	expectExpired := func(server string) {
		z.awaitOK(server + widgets)
		_, events := fetch(t, z.client, "GET", server+resume, "")
		assert.Contains(t, events, `"code":410`, server)
	}
	expectExpired(z.URL())
	expectExpired(z.cache)
	cache.Crash()
	cache.Launch().Await()
	expectExpired(z.cache)

	z.expectFromMemory(widgets)
	_, list := fetch(t, z.client, "GET", z.cache+widgets, "")
	watch := z.open(fmt.Sprint(z.cache, widgets, "?watch=1&resourceVersion=", revisionOf(decodeAll(list)[0])))
	z.write("DELETE", widgets+"/w", "")
	assert.Equal(t, "DELETED", z.nextEvent(json.NewDecoder(watch.Body)).Type)
}
