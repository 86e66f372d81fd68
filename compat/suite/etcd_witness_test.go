package suite

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

// The floor and the unwitnessed revisions give 410 too, but never ask for the operator.
const needsOperator = "accept-restore"

func compactAll(t *testing.T, client *clientv3.Client) {
	head := sure(client.Get(harness.Context(t), "any")).Header.Revision
	sure(client.Compact(harness.Context(t), head, clientv3.WithCompactPhysical()))
}

// In each case etcd has passed the cache's revision again by the time the cache is back.
func TestARestartedCacheNoticesThatEtcdHasLostWhatItSaw(t *testing.T) {
	t.Parallel()
	type history func(store podWriter, name string)
	onePod := func(store podWriter, name string) { store.put("default/"+name, "node-1", "one") }
	for name, it := range map[string]struct {
		write               history
		startsLate, compact bool
	}{
		"the last event": {write: onePod},
		"a pod that came and went before equal events": {write: func(store podWriter, name string) {
			onePod(store, name)
			sure(store.Delete(harness.Context(store.t), podPrefix+"default/"+name))
			for n := range 100 {
				onePod(store, fmt.Sprint("same", n))
			}
		}},
		"a write from before its start": {write: onePod, startsLate: true},
		"a write that is compacted": {compact: true, write: func(store podWriter, name string) {
			store.put("default/kept", "node-1", name)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			client, cache := harness.PlainEtcdClient(t, etcd.Endpoint), harness.StartCache(t, etcd.Endpoint)
			store := podWriter{t, client}
			if it.startsLate {
				cache.Crash()
			}
			rollBack := copyRunningDisk(t, etcd, client)
			it.write(store, "lost")
			if it.startsLate {
				cache.Launch().Await()
			}
			held := awaitWitness(t, cache)
			cache.Crash()
			rollBack()
			it.write(store, "other")
			for range 3 {
				onePod(store, "later")
			}
			if it.compact {
				compactAll(t, client)
			}

			later := harness.StartCache(t, etcd.Endpoint)
			assertResumeGets(t, cache.Launch().Await(), held, needsOperator)
			awaitResume(t, later, store, needsOperator)
			cache.Crash()
			acceptRestore(t, etcd)
			awaitResume(t, cache.Launch().Await(), store, `"next"`)
		})
	}
}

// copyRunningDisk is copyDisks without the first restart, after which caches would write a note.
func copyRunningDisk(t *testing.T, etcd *harness.Server, client *clientv3.Client) (rollBack func()) {
	sure(client.Put(harness.Context(t), "/synced", ""))
	copied := filepath.Join(t.TempDir(), "copy")
	etcd.Signal(syscall.SIGSTOP)
	harness.MustRun(t, "", "cp", "-a", "--sparse=always", etcd.DataDir, copied)
	etcd.Signal(syscall.SIGCONT)
	return func() {
		etcd.Crash()
		require.NoError(t, os.RemoveAll(etcd.DataDir))
		require.NoError(t, os.Rename(copied, etcd.DataDir))
		etcd.Launch().Await()
	}
}

// clearDefaultWitness does so before the test too, since an interrupted run leaves one that speaks of another etcd.
func clearDefaultWitness(t *testing.T, cache *harness.Server) {
	remove := func() { os.Remove(fmt.Sprintf("/var/tmp/tidemark-%d/witness-%s", os.Geteuid(), cache.Address())) }
	remove()
	t.Cleanup(remove)
}

func witnessOf(cache *harness.Server) string {
	return filepath.Join(cache.StateDir(), "witness-"+cache.Address())
}

// awaitWitness lists, and returns the list's revision once the cache's witness has reached it.
func awaitWitness(t *testing.T, cache *harness.Server) (revision int64) {
	harness.Eventually(t, func() error {
		_, listedAt := listed(t, cache)
		revision = sure(strconv.ParseInt(listedAt, 10, 64))
		written, _ := os.ReadFile(witnessOf(cache))
		if end := fmt.Sprintf(`"end":{"revision":%d,`, revision); !strings.Contains(string(written), end) {
			return fmt.Errorf("the witness lacks %s", end)
		}
		return nil
	})
	return revision
}

func TestAPowerCutOfEtcdAndItsCacheNeedsNoOperator(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	client, cache := harness.PlainEtcdClient(t, etcd.Endpoint), harness.StartCache(t, etcd.Endpoint)
	store := podWriter{t, client}
	for _, meanwhile := range []func(){
		func() {},
		func() { compactAll(t, client) },
		func() { store.put("default/a", "node-1", "later"); compactAll(t, client) },
		func() { require.NoError(t, os.WriteFile(witnessOf(cache), []byte("tidemark-witness 1 torn"), 0o600)) },
	} {
		store.put("default/a", "node-1", "one")
		store.put("default/b", "node-1", "one")
		sure(client.Delete(harness.Context(t), podPrefix, clientv3.WithPrefix()))
		awaitWitness(t, cache)
		cache.Crash()
		etcd.Crash()
		etcd.Launch().Await()
		meanwhile()
		awaitResume(t, cache.Launch().Await(), store, `"next"`)
	}
	assert.NotContains(t, cache.Log(), needsOperator)
}

// etcd takes its cluster id from its addresses, so one that is founded anew there has the same.
func TestEveryStateDirectoryRemembersAnEtcdThatWasEmptied(t *testing.T) {
	t.Parallel()
	for answer, launcher := range map[string][]string{"gone back": nil, "another etcd": {"env", "-i"}} {
		t.Run(answer, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.NewCache(t, etcd.Endpoint)
			cache.Argv = append(launcher, cache.Argv...)
			clearDefaultWitness(t, cache)
			awaitResume(t, cache.Launch().Await(), store, `"next"`)
			cache.Crash()
			etcd.Crash()
			require.NoError(t, os.RemoveAll(etcd.DataDir))
			etcd.Launch().Await()
			awaitResume(t, cache.Launch().Await(), store, answer)
			acceptRestore(t, etcd)
			awaitResume(t, cache, store, `"next"`)
		})
	}
}

func TestTheDefaultStateDirectoryKnowsItsEtcdByNotesOfTheLastRelease(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	client, cache := harness.PlainEtcdClient(t, etcd.Endpoint), harness.NewCache(t, etcd.Endpoint)
	store := podWriter{t, client}
	// That release writes the same note, but for two fields.
	rewriteAsReleased := func() {
		note := sure(client.Get(harness.Context(t), "tidemark_etcd_history")).Kvs[0]
		sure(client.Put(harness.Context(t), string(note.Key), regexp.MustCompile(`,"root":.*`).ReplaceAllString(string(note.Value), "}")))
	}
	harness.StartCache(t, etcd.Endpoint).Crash()
	rewriteAsReleased()
	rollBack := copyDisks(t, etcd)
	cache.Argv = append([]string{"env", "-i"}, cache.Argv...)
	clearDefaultWitness(t, cache)
	awaitResume(t, cache.Launch().Await(), store, `"next"`)
	cache.Crash()
	rollBack()
	sure(client.Put(harness.Context(t), "tidemark_etcd_history", "{}"))
	awaitResume(t, cache.Launch().Await(), store, "gone back")
}

func TestAFullOrStalledDiskStopsNoCache(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(cache *harness.Server){
		// Writes beyond this limit fail, as on a full disk. The log needs the room below it.
		"full": func(cache *harness.Server) {
			cache.Argv = append([]string{"bash", "-c", `trap "" XFSZ; ulimit -f 8; exec "$@"`, "-"}, cache.Argv...)
		},
		// Nobody writes to this pipe, so a read never returns.
		"stalled": func(cache *harness.Server) { require.NoError(t, syscall.Mkfifo(witnessOf(cache), 0o600)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.NewCache(t, etcd.Endpoint)
			spoil(cache)
			cache.Launch().Await().AwaitOutput("cannot keep its witness")
			awaitResume(t, cache, store, `"next"`)
			_, metrics := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/metrics", "")
			assert.Contains(t, metrics, "tidemark_cache_witness_failing 1")
			_, status := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/tidemark/status", "")
			assert.Contains(t, status, "cannot keep its witness")
		})
	}
}

func TestACacheWithNoDirectoryForItsWitnessStartsOnlyIfToldSo(t *testing.T) {
	t.Parallel()
	cache := harness.NewCache(t, harness.StartEtcd(t, 1)[0].Endpoint)
	cache.Argv = append(cache.Argv, "--state-dir", harness.WriteFile(t, "")+"/below-a-file")
	refusal, err := harness.Run(t, "", cache.Argv...)
	require.Error(t, err)
	assert.Contains(t, refusal, "--stateless")
	cache.Argv = append(cache.Argv, "--stateless")
	cache.Launch().Await()
}
