package suite

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

var properRestore = []string{"--bump-revision", "1000000000", "--mark-compacted"}

func acceptRestore(t *testing.T, etcd *harness.Server) {
	harness.MustRun(t, "", harness.Tool("tidemark"), "accept-restore", "--etcd-servers", etcd.Endpoint)
}

func backUp(t *testing.T, etcd *harness.Server) string {
	backup := filepath.Join(t.TempDir(), "backup")
	harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "snapshot", "save", backup)
	return backup
}

// awaitResume waits until a watch of pods from a new list's revision gets an answer that matches this text.
// The watch's first event is of the pod "next".
func awaitResume(t *testing.T, cache *harness.Server, store podWriter, text string) {
	t.Helper()
	harness.Eventually(t, func() error {
		_, revision := listed(t, cache)
		store.put("default/next", "node-1", revision)
		_, answer := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion="+revision, "")
		if !regexp.MustCompile(text).MatchString(answer) {
			return fmt.Errorf("the watch got %s", answer)
		}
		return nil
	})
}

func TestACacheThatStartsAfterARestoreOfEtcdRefusesRevisionsUntilTheOperatorActs(t *testing.T) {
	t.Parallel()
	for name, cure := range map[string]func(*testing.T, *harness.Server){
		"an acceptance":    acceptRestore,
		"a proper restore": func(t *testing.T, etcd *harness.Server) { restoreEtcd(t, etcd, backUp(t, etcd), properRestore...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
			store.put("default/kept", "node-1", "one")
			backup := backUp(t, etcd)
			lostAt := store.put("default/lost", "node-1", "one")
			cache.Crash()
			restoreEtcd(t, etcd, backup)
			for store.put("default/new", "node-1", "one") < lostAt+3 {
			}

			chained := harness.StartCache(t, cache.Launch().Await().Etcd)
			for _, it := range []*harness.Server{cache, chained} {
				requireFresh(t, it, store)
				curl(t, fmt.Sprint(it.HTTP, "/api/v1/pods?watch=true&resourceVersion=", lostAt)).AwaitOutput(`"code":410`)
				_, err := harness.PlainEtcdClient(t, it.Etcd).Get(harness.Context(t), "/elsewhere", clientv3.WithRev(lostAt))
				assert.ErrorContains(t, err, "compacted")
				assert.Contains(t, it.Log(), "tidemark accept-restore")
			}
			cure(t, etcd)
			awaitResume(t, cache, store, `"next"`)
			awaitResume(t, chained, store, `"next"`)
		})
	}
}

// The second backup holds the note from before the bump, by which its restore looks bumped too.
func TestAnEarlierBumpDoesNotCoverALaterRestoreOfEtcd(t *testing.T) {
	t.Parallel()
	for name, it := range map[string]struct {
		compacts bool
		flags    []string
		answer   string
	}{
		"no bump":            {false, nil, `accept-restore.*"code":410|"code":410.*accept-restore`},
		"no bump, compacted": {true, nil, `accept-restore.*"code":410|"code":410.*accept-restore`},
		"a bump":             {false, properRestore, `"next"`},
		"a bump, compacted":  {true, properRestore, `"next"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := harness.StartEtcd(t, 1)[0]
			client, cache := harness.PlainEtcdClient(t, etcd.Endpoint), harness.StartCache(t, etcd.Endpoint)
			store := podWriter{t, client}
			// The key that tells then lies beyond the first page.
			for batch := range 12 {
				var puts []clientv3.Op
				for n := range 100 {
					puts = append(puts, clientv3.OpPut(fmt.Sprint("/early/", batch, "/", n), ""))
				}
				_, err := client.Txn(harness.Context(t)).Then(puts...).Commit()
				require.NoError(t, err)
			}
			cache.Crash()
			restoreEtcd(t, etcd, backUp(t, etcd), properRestore...)
			// One more than the next log has entries without a revision. With fewer, a lawful run looks the same.
			store.put("default/kept", "node-1", "one")
			if it.compacts {
				store.put("default/kept", "node-1", "two")
			}
			backup := backUp(t, etcd)
			cache.Launch().Await()
			lostAt := store.put("default/lost", "node-1", "one")
			cache.Crash()
			restoreEtcd(t, etcd, backup, it.flags...)
			newest := store.put("default/new", "node-1", "one")
			for newest < lostAt+3 {
				newest = store.put("default/new", "node-1", "one")
			}
			if it.compacts {
				_, err := client.Compact(harness.Context(t), newest)
				require.NoError(t, err)
			}
			awaitResume(t, cache.Launch().Await(), store, it.answer)
		})
	}
}

// So it is for an upgrade from 0.5.0, which kept no note.
func TestAnEtcdThatWasRestoredBeforeItsFirstCacheServesRevisionsFromItsAcceptanceOn(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}
	for range 20 {
		store.put("default/kept", "node-1", "one")
	}
	restoreEtcd(t, etcd, backUp(t, etcd))
	held := store.put("default/held", "node-1", "one")

	cache := harness.NewCache(t, etcd.Endpoint).Launch()
	cache.AwaitOutput("filled")
	awaitResume(t, cache, store, `accept-restore.*"code":429|"code":429.*accept-restore`)
	code, why := fetch(t, http.DefaultClient, "GET", cache.HTTP+"/readyz", "")
	assert.Equal(t, http.StatusServiceUnavailable, code)
	assert.Contains(t, why, "tidemark accept-restore")

	acceptRestore(t, etcd)
	curl(t, fmt.Sprint(cache.Await().HTTP, "/api/v1/pods?watch=true&resourceVersion=", held)).AwaitOutput(`"code":410`)
	awaitResume(t, cache, store, `"next"`)
}

// A cache that starts then cannot tell whether the members came back with older disks.
func TestOnlyARestartOfAllOfEtcdThatNoCacheHasSeenExpiresEarlierRevisions(t *testing.T) {
	t.Parallel()
	members := harness.StartEtcd(t, 3)
	client, cache := harness.PlainEtcdClient(t, endpointsOf(members)...), harness.StartCache(t, endpointsOf(members)...)
	store := podWriter{t, client}
	for _, it := range []struct {
		restarted []*harness.Server
		answer    string
	}{{members[:1], `"after"`}, {members, `"code":410`}} {
		held := store.put("default/held", "node-1", it.answer[1:5])
		store.put("default/after", "node-1", it.answer[1:5])
		cache.Crash()
		for _, member := range it.restarted {
			member.Stop(syscall.SIGKILL)
		}
		harness.StartAll(it.restarted)
		curl(t, fmt.Sprint(cache.Launch().Await().HTTP, "/api/v1/pods?watch=true&resourceVersion=", held)).AwaitOutput(it.answer)
		awaitResume(t, cache, store, `"next"`)
	}
}

func TestAFullEtcdCannotHideARestore(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	store, cache := podWriter{t, harness.PlainEtcdClient(t, etcd.Endpoint)}, harness.StartCache(t, etcd.Endpoint)
	for range 20 {
		store.put("default/kept", "node-1", "one")
	}
	_, held := listed(t, cache)
	cache.Crash()
	etcd.Argv = append(etcd.Argv, "--quota-backend-bytes=1")
	restoreEtcd(t, etcd, backUp(t, etcd))

	cache.Launch().Await().AwaitOutput("cannot write the note")
	curl(t, cache.HTTP+"/api/v1/pods?watch=true&resourceVersion="+held).AwaitOutput(`"code":410`)
	refusal, err := harness.Run(t, "", harness.Tool("tidemark"), "accept-restore", "--etcd-servers", etcd.Endpoint)
	require.Error(t, err)
	assert.Contains(t, refusal, "database space exceeded")
}

// A false alarm would make a whole fleet poll.
func TestRestartsOfEtcdsMembersUnderWritesPassForNoRestore(t *testing.T) {
	t.Parallel()
	members := harness.StartEtcd(t, 3)
	urls := []string{members[0].Endpoint, members[1].Endpoint, members[2].Endpoint}
	client, cache := harness.PlainEtcdClient(t, urls...), harness.StartCache(t, urls...)
	chained := harness.StartCache(t, cache.Etcd)
	go func() {
		for t.Context().Err() == nil {
			// Errors are expected while members are down. The lease is an entry with no revision.
			_, _ = client.Put(t.Context(), "/elsewhere", "")
			_, _ = client.Grant(t.Context(), 1)
		}
	}()
	for _, stopped := range [][]*harness.Server{members[:1], members[1:2], members[2:], members[:2], members} {
		for _, member := range stopped {
			member.Stop(syscall.SIGKILL)
		}
		harness.StartAll(stopped)
		listed(t, chained)
	}
	later := harness.StartCache(t, urls...)
	for _, it := range []*harness.Server{cache, chained, later} {
		listed(t, it)
		assert.NotContains(t, it.Log(), "accept-restore")
	}
}

// onNote is a writer that calls itself when it sees the key of the note on restores.
type onNote func()

func (call onNote) Write(sent []byte) (int, error) {
	if bytes.Contains(sent, []byte("tidemark_etcd_history")) {
		call()
	}
	return len(sent), nil
}

// Some stock informers give up at a 429.
func TestAResumeWaitsOutAnElectionThatFailsTheCheckForRestores(t *testing.T) {
	t.Parallel()
	members := harness.StartEtcd(t, 3)
	client := harness.PlainEtcdClient(t, members[0].Endpoint)
	held := podWriter{t, client}.put("default/held", "node-1", "one")
	podWriter{t, client}.put("default/next", "node-1", "one")
	leader := slices.IndexFunc(members, func(it *harness.Server) bool {
		status, err := client.Status(harness.Context(t), it.Endpoint)
		require.NoError(t, err)
		return status.Leader == status.Header.MemberId
	})
	// The cache reaches a follower, and the leader dies just as the cache begins its check.
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	killLeader := onNote(sync.OnceFunc(func() { members[leader].Crash() }))
	go func() {
		for {
			from, err := proxy.Accept()
			if err != nil {
				return
			}
			go func() {
				defer from.Close()
				if to, err := net.Dial("tcp", members[(leader+1)%3].Address()); err == nil {
					defer to.Close()
					go func() { _, _ = io.Copy(from, to) }()
					_, _ = io.Copy(io.MultiWriter(killLeader, to), from)
				}
			}()
		}
	}()

	cache := harness.NewCache(t, "http://"+proxy.Addr().String()).Launch()
	cache.AwaitOutput("yet to check whether etcd was restored")
	_, answer := fetch(t, http.DefaultClient, "GET", fmt.Sprint(cache.HTTP, "/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion=", held), "")
	assert.Contains(t, answer, `"next"`)
}
