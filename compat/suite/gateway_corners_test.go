package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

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
	z.write("DELETE", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example", "")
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

// HTTP/2 counts 32 bytes more for each header, and kube-apiserver closes a connection that carries too many.
func TestGatewayLetsNoLargeHeadBreakOtherCallersRequests(t *testing.T) {
	z, _ := startShown(t)
	events := inDefault + "events"
	watch := json.NewDecoder(z.open(z.cache + events + "?watch=1&resourceVersion=" + z.revision()).Body)
	many := wireCase{method: "GET", target: "/version", headers: http.Header{"Many": slices.Repeat([]string{strings.Repeat("x", 50)}, 16_000)}}
	client := clientOver(t, z.ControlPlane, "http/1.1")
	theirs, _ := many.ask(t, client, z.URL())
	ours, _ := many.ask(t, client, z.cache)
	assert.Equal(t, theirs, ours)
	z.write("POST", events, `{"metadata":{"name":"e"},"involvedObject":{"namespace":"default"}}`)
	assert.Equal(t, "ADDED", z.nextEvent(watch).Type)
}
