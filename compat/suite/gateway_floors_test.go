package suite

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

func TestGatewayForwardsAWatchFromAListThatFollowsAChangeOfItsCRD(t *testing.T) {
	z, _ := startShown(t)
	widgets := z.defineWidgets("")
	z.write("POST", widgets, widget("s"))
	z.awaitFromMemory(widgets)
	// Only kube-apiserver indents its answers.
	forwarded := z.cache + widgets + "?watch=1&pretty=true&resourceVersion="
	atChange := fmt.Sprint(forwarded, z.redefineWidgets(z.URL()), "&timeoutSeconds=1")
	harness.Eventually(t, func() error {
		if _, events := fetch(t, z.client, "GET", atChange, ""); !strings.Contains(events, "another form") {
			return fmt.Errorf("a watch from the moment of the change gets %q", events)
		}
		return nil
	})
	assert.Equal(t, "MODIFIED", z.outcomeOf(widgets, z.open(forwarded+z.revision())))
}

// A cache that dies before the floor has risen leaves only the date of the CRD to refuse the resume.
func TestGatewayTakesNoForwardedWatchPastAChangeOfItsCRD(t *testing.T) {
	z, _ := startShown(t)
	widgets := z.defineWidgets("")
	z.write("POST", widgets, widget("s"))
	z.awaitFromMemory(widgets)
	watch := z.open(z.cache + widgets + "?watch=1&pretty=true&resourceVersion=" + z.revision())
	require.Equal(t, http.StatusOK, watch.StatusCode)
	require.Empty(t, watch.Header.Get(fromMemoryHeader))
	z.redefineWidgets(z.URL())
	z.write("POST", widgets, widget("later"))
	for events := json.NewDecoder(watch.Body); events.More(); {
		assert.Equal(t, "ERROR", z.nextEvent(events).Type)
	}
}

// The change shows in no schema, and the cache that met the late kube-apiserver dies before that catches up.
func TestGatewayResumesNothingFromWhileAKubeAPIServerHadNotHeardOfAChangedCRD(t *testing.T) {
	t.Parallel()
	const marker = "onlythenewdefinitionhasthis"
	plain := cluster.Description{Stores: []cluster.Node{harness.StartEtcd(t, 1)[0].Node}}
	z := newZoo(t, harness.Oldest.StartControlPlane(t, plain, 2))
	var isHeld atomic.Bool
	late, etcd := z.APIServers[1], z.Store.Endpoints()[0]
	late.Crash()
	relay := startHoldingRelay(t, strings.TrimPrefix(etcd, "http://"), marker, &isHeld)
	late.Argv[slices.Index(late.Argv, "--etcd-servers="+etcd)] = "--etcd-servers=http://" + relay
	widgets := z.defineWidgets("")
	z.write("POST", widgets, widget("s"))
	late.Launch().Await()
	// kube-apiserver refuses the first reads of a custom kind, while it fills its watch cache.
	z.awaitOK(late.HTTP + widgets)
	isHeld.Store(true)
	z.write("PATCH", widgetsDefinition, `{"spec":{"names":{"categories":["`+marker+`"]}}}`)
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	z.awaitFromMemory(widgets)
	store := harness.EtcdClient(t, z.Store, etcd)
	awaitNote := func(hasLateServer bool) {
		harness.Eventually(t, func() error {
			note := sure(store.Get(t.Context(), defaultsKey+"-floor-widgets.shop.example")).Kvs
			if len(note) == 0 || decodeAll(string(note[0].Value))[0]["has_late_server"] != hasLateServer {
				return fmt.Errorf("the note is %v", note)
			}
			return nil
		})
	}
	awaitNote(true)
	code, list := fetch(t, z.client, "GET", late.HTTP+widgets, "")
	require.Equal(t, http.StatusOK, code)
	cache.Crash()
	isHeld.Store(false)
	cache.Launch().Await()
	watch := json.NewDecoder(z.open(fmt.Sprint(z.cache, widgets, "?watch=1&allowWatchBookmarks=true&resourceVersion=", revisionOf(decodeAll(list)[0]))).Body)
	// It may be served until the floor has risen, but must not get past that.
	reached := revisionOf(decodeAll(list)[0])
	for watch.More() {
		if event := z.nextEvent(watch); event.Type != "ERROR" {
			reached = revisionOf(event.Object)
		}
	}
	awaitNote(false)
	z.awaitFromMemory(widgets)
	z.expectExpired(z.open(fmt.Sprint(z.cache, widgets, "?watch=1&resourceVersion=", reached)))
}
