package suite

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

func TestGatewayResumesFromAPastThatTakesLongerToComeThanItsWindowLasts(t *testing.T) {
	t.Parallel()
	const marker, maps, age = "only-the-past-has-this", inDefault + "configmaps", 10 * time.Second
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Oldest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1))
	var isHeld atomic.Bool
	z.Store.Stores[0].Endpoint = "http://" + startHoldingRelay(t, etcd.Address(), marker, &isHeld)
	after := revisionOf(z.write("POST", maps, `{"metadata":{"name":"s"}}`))
	missed := revisionOf(z.write("PATCH", maps+"/s", `{"data":{"a":"`+marker+`","b":"`+marker+`"}}`))
	z.write("PATCH", maps+"/s", `{"data":null}`)
	z.write("PATCH", maps+"/s", `{"data":{"a":"b"}}`)
	cache := z.StartCaches(1, fmt.Sprint("--window-age=", age))[0]

	isHeld.Store(true)
	store := harness.PlainEtcdClient(t, "http://"+etcd.Address())
	go func() {
		defer isHeld.Store(false)
		for began := time.Now(); time.Since(began) < age*3/2; time.Sleep(200 * time.Millisecond) {
			_, _ = store.Put(t.Context(), "/registry/other", "")
		}
	}()
	var event shownEvent
	harness.Eventually(t, func() error {
		watch := z.open(fmt.Sprint(cache.HTTP, maps, "?watch=1&resourceVersion=", after))
		events := json.NewDecoder(watch.Body)
		if watch.StatusCode != http.StatusOK || !events.More() {
			return fmt.Errorf("the resume got %s and no event", watch.Status)
		}
		event = z.nextEvent(events)
		return nil
	})
	require.Equal(t, "MODIFIED", event.Type, event.Object)
	require.Equal(t, missed, revisionOf(event.Object))
}
