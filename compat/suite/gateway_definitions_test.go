package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

const (
	widgetsDefinitionKey = "/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.shop.example"
	newDefaultOfWidgets  = `[{"op":"add","value":{"type":"integer","default":7},"path":"/spec/versions/0/schema/openAPIV3Schema/properties/spec/properties/size"}]`
)

// redefineWidgets gives them a new default at this kube-apiserver, and returns the revision of that.
func (z *zoo) redefineWidgets(server string) int64 {
	code, answer := fetch(z.t, z.client, "PATCH", server+widgetsDefinition, newDefaultOfWidgets, "Content-Type", "application/json-patch+json")
	require.Equal(z.t, http.StatusOK, code, answer)
	return revisionOf(decodeAll(answer)[0])
}

func (z *zoo) startCacheBefore(apiServer string) *harness.Server {
	cache := z.StartCaches(1)[0]
	cache.Crash()
	cache.Argv[slices.Index(cache.Argv, "--apiservers")+1] = apiServer
	z.cache = cache.Launch().Await().HTTP
	return cache
}

// awaitFromMemory outlasts the moment in which a new custom kind is still passed on.
func (z *zoo) awaitFromMemory(path string) {
	harness.Eventually(z.t, func() error {
		if z.open(z.cache+path).Header.Get(fromMemoryHeader) == "" {
			return fmt.Errorf("%s is passed on", path)
		}
		return nil
	})
}

func (z *zoo) expectExpired(watch *http.Response) {
	event := z.nextEvent(json.NewDecoder(watch.Body))
	assert.Equal(z.t, "ERROR 410", fmt.Sprint(event.Type, " ", event.Object["code"]))
}

// Another cache would resume the watch from there, and the informer would keep its objects' old form.
func TestGatewaySendsNoBookmarkPastAChangeOfACRDThatItHasNotReadYet(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	z.startCacheBefore(z.APIServers[1].HTTP)
	widgets := z.defineWidgets("")
	z.awaitFromMemory(widgets)
	watch := json.NewDecoder(z.open(z.cache + widgets + "?watch=1&allowWatchBookmarks=true&resourceVersion=" + z.revision()).Body)
	require.Equal(t, "BOOKMARK", z.nextEvent(watch).Type)
	z.APIServers[1].Signal(syscall.SIGSTOP)
	defer z.APIServers[1].Signal(syscall.SIGCONT)
	changed := z.redefineWidgets(z.APIServers[0].HTTP)
	// The watch ends with a bookmark when the cache sends its clients away.
	for watch.More() {
		assert.Less(t, revisionOf(z.nextEvent(watch).Object), changed)
	}
}

func TestGatewayRefusesAResumeAcrossACRDThatWasDeletedAndMadeAgain(t *testing.T) {
	z, cache := startShown(t)
	widgets := z.defineWidgets("")
	z.write("POST", widgets, widget("left"))
	resume := z.cache + widgets + "?watch=1&timeoutSeconds=5&resourceVersion=" + z.revision()
	cache.Crash()
	// This leaves the objects behind, as does removing the CRD's finalizer.
	_, err := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Delete(t.Context(), widgetsDefinitionKey)
	require.NoError(t, err)
	z.defineWidgets("")
	cache.Launch().Await()
	z.awaitFromMemory(widgets)
	z.expectExpired(z.open(resume))
}

func TestGatewayExpiresTheWatchOfADeletedKindWhoseLastChangesNobodyCanShow(t *testing.T) {
	z, _ := startShown(t)
	widgets, key := z.defineWidgets(""), "/registry/shop.example/widgets/default/w"
	z.write("POST", widgets, widget("w"))
	z.awaitFromMemory(widgets)
	watch := z.open(z.cache + widgets + "?watch=1&resourceVersion=" + z.revision())
	etcd := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	sure(etcd.Put(t.Context(), key, "unreadable"))
	sure(etcd.Delete(t.Context(), key))
	sure(etcd.Delete(t.Context(), widgetsDefinitionKey))
	z.expectExpired(watch)
}

func TestGatewayExpiresAPageThatWouldNotContinueItsList(t *testing.T) {
	const all = "/apis/shop.example/v1/widgets?limit=1"
	for name, disturb := range map[string]func(*zoo){
		"the CRD changes": func(z *zoo) { z.redefineWidgets(z.URL()) },
		"the cache loses its rights": func(z *zoo) {
			z.write("PATCH", "/apis/rbac.authorization.k8s.io/v1/clusterroles/tidemark", `{"rules":[
				{"apiGroups":[""],"resources":["*"],"verbs":["get"]},{"nonResourceURLs":["*"],"verbs":["get"]}]}`)
			harness.Eventually(z.t, func() error {
				// This has the cache ask kube-apiserver for its kinds.
				z.write("PATCH", "/apis/apiregistration.k8s.io/v1/apiservices/v1.apps", fmt.Sprintf(`{"metadata":{"annotations":{"at":%q}}}`, time.Now()))
				if _, status := fetch(z.t, z.client, "GET", z.cache+"/tidemark/status", ""); strings.Contains(status, `"shown"`) {
					return fmt.Errorf("some kind still comes from memory")
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			z, _ := startShown(t)
			widgets := z.defineWidgets("")
			z.write("POST", widgets, widget("a"))
			z.write("POST", widgets, widget("b"))
			z.awaitFromMemory(widgets)
			_, first := fetch(t, z.client, "GET", z.cache+all, "")
			disturb(z)
			code, next := fetch(t, z.client, "GET", fmt.Sprint(z.cache, all, "&continue=", at(decodeAll(first)[0], "metadata")["continue"]), "")
			assert.Equal(t, http.StatusGone, code, next)
		})
	}
}

func TestGatewayServesAKindWhateverKeysItsObjectsHave(t *testing.T) {
	t.Parallel()
	z, cache := startWithGadgets(t, `{"name":"v1","served":true,"storage":true,
		"schema":{"openAPIV3Schema":{"type":"object","x-kubernetes-preserve-unknown-fields":true}}}`)
	z.cache = cache.HTTP
	for _, name := range []string{"listed", "watched"} {
		z.createGadget("v1", name, `{"$serde_json::private::RawValue":"x"}`)
		z.awaitFromMemory(gadgets("v1", "default"))
		z.expectFromMemory(gadgets("v1", "default"))
	}
}

// It closes its port at once, and keeps the cache's watch open for a minute.
func TestGatewayLeavesAKubeAPIServerThatIsShuttingDownBehindABalancer(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	leaving, staying, services := z.APIServers[0], z.APIServers[1], inDefault+"services"
	staying.Crash()
	z.startCacheBefore(harness.StartBalancer(t, z.APIServers))
	z.awaitOK(z.cache + services)
	staying.Launch().Await()
	leaving.Signal(syscall.SIGTERM)
	harness.Eventually(t, func() error {
		if connection, err := harness.DialAny([]string{leaving.Address()}); err == nil {
			return fmt.Errorf("its port is still open: %v", connection.Close())
		}
		return nil
	})
	code, answer := fetch(t, z.client, "POST", staying.HTTP+services, `{"metadata":{"name":"new"},"spec":{"ports":[{"port":80}]}}`, "Content-Type", acceptJSON)
	require.Equal(t, http.StatusCreated, code, answer)
	began := time.Now()
	z.awaitOK(z.cache + services)
	assert.Less(t, time.Since(began), 40*time.Second)
}

// The old process keeps the cache's watch for a minute, and nothing that is read makes the cache ask it for more.
func TestGatewayLeavesAKubeAPIServerWhosePlaceAnotherHasTakenWhileItShutsDown(t *testing.T) {
	z, _ := startShown(t)
	const budgets = "/apis/policy/v1/poddisruptionbudgets"
	z.listedAt(budgets)
	leaving := z.APIServers[0]
	leaving.Signal(syscall.SIGTERM)
	began := time.Now()
	harness.Eventually(t, func() error {
		if connection, err := harness.DialAny([]string{leaving.Address()}); err == nil {
			return fmt.Errorf("its port is still open: %v", connection.Close())
		}
		return nil
	})
	harness.Background(t, "successor", append(slices.Clone(leaving.Argv), "--runtime-config=policy/v1=false")...)
	harness.Eventually(t, func() error {
		if code := statusOf(z.client, z.cache+budgets); code != http.StatusNotFound {
			return fmt.Errorf("a kind that is no longer served gets %d", code)
		}
		return nil
	})
	assert.Less(t, time.Since(began), 50*time.Second)
}

func TestGatewayResumesWhatEtcdStillHasAfterAClientAskedForMore(t *testing.T) {
	z, cache := startShown(t)
	maps := inDefault + "configmaps"
	write := func(name string) int64 {
		return revisionOf(z.write("POST", maps, fmt.Sprintf(`{"metadata":{"name":%q}}`, name)))
	}
	resume := func(after int64) *http.Response {
		return z.open(fmt.Sprint(z.cache, maps, "?watch=1&resourceVersion=", after))
	}
	compacted := write("a")
	write("b")
	sure(harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Compact(t.Context(), write("c")))
	write("d")
	recent := write("e")
	cache.Crash()
	write("missed")
	cache.Launch().Await()
	z.expectExpired(resume(compacted))
	assert.Equal(t, "ADDED", z.nextEvent(json.NewDecoder(resume(recent).Body)).Type)
}

// The survey that ends it would wait for a history that waits for that survey.
func TestGatewayEndsTheWatchOfAVersionThatIsNoLongerServedWithoutWaiting(t *testing.T) {
	z, _ := startShown(t)
	widgets := z.defineWidgets("")
	other := strings.Replace(widgets, "/v1/", "/v2/", 1)
	z.awaitFromMemory(other)
	watch := z.open(z.cache + other + "?watch=1&resourceVersion=" + z.revision())
	code, answer := fetch(t, z.client, "PATCH", z.URL()+widgetsDefinition,
		`[{"op":"replace","path":"/spec/versions/1/served","value":false}]`, "Content-Type", "application/json-patch+json")
	require.Equal(t, http.StatusOK, code, answer)
	assert.Empty(t, string(sure(io.ReadAll(watch.Body))))
}
