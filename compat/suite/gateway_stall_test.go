package suite

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

const numberedMaps = inDefault + "configmaps"

// numberedWriter returns a function that puts so many more config maps straight into etcd: m0, m1 and so on.
func (z *zoo) numberedWriter() func(count int) {
	etcd, next := harness.EtcdClient(z.t, z.Store, z.Store.Endpoints()...), 0
	return func(count int) {
		for end := next + count; next < end; {
			var puts []clientv3.Op
			for ; next < end && len(puts) < 100; next++ {
				puts = append(puts, clientv3.OpPut(fmt.Sprint("/registry/configmaps/default/m", next),
					fmt.Sprintf(`{"apiVersion":"v1","kind":"ConfigMap","metadata":{"name":"m%d","namespace":"default"}}`, next)))
			}
			sure(etcd.Txn(z.t.Context()).Then(puts...).Commit())
		}
	}
}

// readNumbered demands the maps from m0 on, with none left out. It returns how many came before the watch
// ended or failed, or before `limit`.
func readNumbered(t *testing.T, watch io.Reader, limit int) (count int) {
	for events := json.NewDecoder(watch); count < limit; count++ {
		var event shownEvent
		if err := events.Decode(&event); err != nil {
			assert.ErrorIs(t, err, io.EOF, "the watch was left silent")
			break
		} else if event.Type == "ERROR" || !assert.Equal(t, fmt.Sprint("m", count), at(event.Object, "metadata")["name"]) {
			break
		}
	}
	return count
}

var listsOfMaps = regexp.MustCompile(`(?m)^apiserver_request_total\{.*,resource="configmaps",.*verb="LIST".*\} (\d+)$`)

// listsOfMaps counts those that the kube-apiservers have served. Each fetch of a version is one.
func (z *zoo) listsOfMaps() (count int) {
	for _, server := range z.APIServers {
		_, metrics := fetch(z.t, z.client, "GET", server.HTTP+"/metrics", "")
		for _, match := range listsOfMaps.FindAllStringSubmatch(metrics, -1) {
			count += int(revisionIn(match[1]))
		}
	}
	return count
}

func TestGatewayWatchesTheNextKubeAPIServerFromWhereTheLastOneStalled(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	z.cache = z.StartCaches(1)[0].HTTP
	const gap = 4000
	write := z.numberedWriter()
	z.awaitFromMemory(numberedMaps)
	watch := z.open(z.cache + numberedMaps + "?watch=1&resourceVersion=" + z.revision())
	write(1)
	z.expectFromMemory(numberedMaps)
	// Whichever of the two shows the kind, it is frozen in one of the rounds.
	for _, frozen := range z.APIServers {
		frozen.Signal(syscall.SIGSTOP)
		write(gap)
		z.awaitFromMemory(numberedMaps + "?limit=1")
		frozen.Signal(syscall.SIGCONT)
		frozen.Await()
	}
	assert.Equal(t, 1+2*gap, readNumbered(t, watch.Body, 1+2*gap))
	assert.Less(t, z.listsOfMaps(), gap, "the versions in between were fetched one by one")
	z.expectFromMemory(numberedMaps)
}

func TestGatewayStartsOverRatherThanStallOnALongGapAndNoWatchSkipsIt(t *testing.T) {
	z, cache := startShown(t)
	const before, gap, after = 10, 30_000, 10
	write, resume := z.numberedWriter(), z.cache+numberedMaps+"?watch=1&resourceVersion="+z.revision()
	z.awaitFromMemory(numberedMaps)
	var watchers sync.WaitGroup
	for _, url := range []string{resume, z.cache + numberedMaps + "?watch=1"} {
		watch := z.open(url)
		require.NotEmpty(t, watch.Header.Get(fromMemoryHeader))
		watchers.Go(func() { assert.GreaterOrEqual(t, readNumbered(t, watch.Body, before+gap+after), before) })
	}
	write(before)
	z.expectFromMemory(numberedMaps)
	z.APIServers[0].Crash()
	write(gap)
	harness.StartAll(z.APIServers)
	z.awaitFromMemory(numberedMaps + "?limit=1")
	write(after)
	watchers.Wait()
	z.expectFromMemory(numberedMaps)
	assert.True(t, strings.Contains(cache.Log(), "a kind's history cannot go on"), "it did not start over")
	assert.Less(t, z.listsOfMaps(), gap/2)
}

func TestGatewayWithAStalledKindGivesItsClientsAwayUnlessAllAreStalled(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1))
	write, caches := z.numberedWriter(), z.StartCaches(2)
	// A large kind has a connection to itself, so the checks of kube-apiserver's health still pass.
	write(10_100)
	var isThin [2]atomic.Bool
	var ended [2]atomic.Int32
	const watchers = 20
	for i, cache := range caches {
		cache.Crash()
		cache.Argv[slices.Index(cache.Argv, "--apiservers")+1] = startRelay(t, z.APIServers[0].Address(), func(bytes []byte) {
			// 20 KB a second.
			for left := len(bytes); left > 0 && isThin[i].Load(); left -= 200 {
				time.Sleep(10 * time.Millisecond)
			}
		})
		z.cache = cache.Launch().Await().HTTP
		z.awaitFromMemory(numberedMaps + "?limit=1")
	}
	for range watchers {
		for i, cache := range caches {
			watch := sure(clientOver(t, z.ControlPlane, "h2").Get(
				cache.HTTP + numberedMaps + "?watch=1&allowWatchBookmarks=true&fieldSelector=metadata.name=m0")).Body
			go func() {
				_, _ = io.Copy(io.Discard, watch)
				ended[i].Add(1)
			}()
		}
	}
	awaitStatus := func(cache *harness.Server, field, text string) {
		harness.Eventually(t, func() error {
			if status, _ := z.answerOf(cache.HTTP + "/tidemark/status"); !strings.Contains(fmt.Sprint(status[field]), text) {
				return fmt.Errorf("its %s is %v", field, status[field])
			}
			return nil
		})
	}

	isThin[0].Store(true)
	isThin[1].Store(true)
	write(30_000)
	for _, cache := range caches {
		awaitStatus(cache, "stalled_kind", "configmaps")
	}
	time.Sleep(5 * time.Second)
	assert.Zero(t, ended[0].Load()+ended[1].Load(), "clients were moved between caches that lag alike")

	isThin[1].Store(false)
	awaitStatus(caches[1], "stalled_kind", "<nil>")
	awaitStatus(caches[0], "sickness", "asks for 0%")
	require.Eventually(t, func() bool { return ended[0].Load() == watchers }, harness.Patience, 100*time.Millisecond)
	assert.Equal(t, http.StatusServiceUnavailable, statusOf(clientOver(t, z.ControlPlane, "h2"), caches[0].HTTP+"/readyz"))
	assert.Zero(t, ended[1].Load())

	isThin[0].Store(false)
	awaitStatus(caches[0], "stalled_kind", "<nil>")
}

// It passes every check of its health, so the cache has no reason to leave it.
func TestGatewayWatchesASecondKubeAPIServerWhileItsOwnTrails(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	write, cache := z.numberedWriter(), z.StartCaches(1)[0]
	const large, round = 10_100, 20_000
	write(large)
	var isThin [2]atomic.Bool
	var relays []string
	for i, server := range z.APIServers {
		relays = append(relays, startRelay(t, server.Address(), func(bytes []byte) {
			// 20 KB a second.
			for left := len(bytes); left > 0 && isThin[i].Load(); left -= 200 {
				time.Sleep(10 * time.Millisecond)
			}
		}))
	}
	cache.Crash()
	cache.Argv[slices.Index(cache.Argv, "--apiservers")+1] = strings.Join(relays, ",")
	z.cache = cache.Launch().Await().HTTP
	z.awaitFromMemory(numberedMaps + "?limit=1")
	// Whichever of the two shows the kind, it trails in one of the rounds.
	for i := range isThin {
		isThin[i].Store(true)
		write(round)
		z.awaitFromMemory(numberedMaps + "?limit=1")
		isThin[i].Store(false)
	}
	assert.Contains(t, cache.Log(), "the watch of a kind is late")
	z.expectFromMemory(numberedMaps)
}
