package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

// The outage is too long for etcd to name its events for one client, so only kube-apiserver's replay can.
func TestGatewayReplaysAnOutageAfterAClientAskedForWhatIsCompacted(t *testing.T) {
	z, cache := startShown(t)
	const maps = inDefault + "configmaps"
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	change := func(value string) int64 {
		return revisionOf(z.write("PATCH", maps+"/s", `{"data":{"a":"`+value+`"}}`))
	}
	z.listedAt(maps)
	ancient := revisionOf(z.write("POST", maps, `{"metadata":{"name":"s"}}`))
	change("long ago")
	sure(store.Compact(t.Context(), change("at the compaction")))
	recent := change("before the outage")
	cache.Crash()
	missed := change("in the outage")
	var writers errgroup.Group
	writers.SetLimit(64)
	for range 40_000 {
		writers.Go(func() error {
			_, err := store.Put(t.Context(), "/registry/other", "")
			return err
		})
	}
	require.NoError(t, writers.Wait())
	cache.Launch().Await()
	z.listedAt(maps)
	sure(store.Put(t.Context(), "/registry/other", ""))
	resume := z.cache + maps + "?watch=1&resourceVersion="
	z.expectExpired(z.open(fmt.Sprint(resume, ancient)))
	event := z.nextEvent(json.NewDecoder(z.open(fmt.Sprint(resume, recent)).Body))
	require.Equal(t, "MODIFIED", event.Type)
	assert.Equal(t, missed, revisionOf(event.Object))
}

func TestGatewayExpiresNoWatchIfItLosesEtcdDuringItsCopy(t *testing.T) {
	t.Parallel()
	const marker, secrets = "only-the-copy-reads-this", inDefault + "secrets"
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Oldest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1))
	var isHeld atomic.Bool
	isHeld.Store(true)
	relay, reset := startResettingRelay(t, startHoldingRelay(t, etcd.Address(), marker, &isHeld))
	z.Store.Stores[0].Endpoint = "http://" + relay
	z.write("POST", inDefault+"configmaps", `{"metadata":{"name":"old"},"data":{"a":"`+marker+`","b":"`+marker+`"}}`)
	z.write("POST", inDefault+"configmaps", `{"metadata":{"name":"last"}}`)
	sure(harness.PlainEtcdClient(t, "http://"+etcd.Address()).Compact(t.Context(), sure(strconv.ParseInt(z.revision(), 10, 64))))
	z.GrantCachesTheirRights()
	cache := z.NewCaches(1)[0]
	cache.Launch().AwaitOK(z.client, "/livez")
	resume := func(revision any) *http.Response {
		return z.open(fmt.Sprint(cache.HTTP, secrets, "?watch=1&resourceVersion=", revision))
	}
	first := resume(z.revision())
	reached := revisionOf(z.write("POST", secrets, `{"metadata":{"name":"first"}}`))
	require.Equal(t, "ADDED", z.nextEvent(json.NewDecoder(first.Body)).Type)

	reset()
	require.Empty(t, string(sure(io.ReadAll(first.Body))), "the watch must end with no error")
	isHeld.Store(false)
	z.write("POST", secrets, `{"metadata":{"name":"second"}}`)
	z.awaitOK(cache.HTTP + secrets)
	assert.Equal(t, "ADDED", z.nextEvent(json.NewDecoder(resume(reached).Body)).Type)
}

// startResettingRelay returns an address that leads to server, and a way to close the connections made so far.
func startResettingRelay(t *testing.T, server string) (address string, reset func()) {
	listener, open := sure(net.Listen("tcp", "127.0.0.1:0")), make(chan net.Conn, 1000)
	t.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, from)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if upstream, err := net.Dial("tcp", server); err == nil {
				open <- client
				go pass(upstream, client)
				go pass(client, upstream)
			}
		}
	}()
	return listener.Addr().String(), func() {
		for range len(open) {
			(<-open).Close()
		}
	}
}
