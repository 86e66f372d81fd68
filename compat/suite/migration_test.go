package suite

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/clientcmd"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
)

// serveAt starts server, and returns a client once it is ready.
func serveAt(t *testing.T, server *harness.Server) *clientv3.Client {
	return harness.PlainEtcdClient(t, server.Launch().Await().Endpoint)
}

// movedTo gives an etcd or a store that is not running another client address.
func movedTo(server *harness.Server, endpoint string) *harness.Server {
	host := func(url string) string { return strings.TrimPrefix(url, "http://") }
	for i, argument := range server.Argv {
		server.Argv[i] = strings.ReplaceAll(argument, host(server.Endpoint), host(endpoint))
	}
	server.Endpoint = endpoint
	return server
}

// newStore describes a store of one member, and returns the flags that `import` needs for it too.
func newStore(t *testing.T, endpoint string) (*harness.Server, []string) {
	seat := []string{"--name=a", "--members=a=" + endpoint, "--data-dir=" + filepath.Join(t.TempDir(), "store")}
	store := harness.NewCache(t)
	store.Node = cluster.Node{Name: "store", Endpoint: endpoint, Argv: slices.Concat(
		[]string{harness.Tool("tidemark"), "store", "--listen=" + strings.TrimPrefix(endpoint, "http://")}, seat)}
	return store, seat
}

func importFrom(etcd *harness.Server, seat []string) []string {
	return slices.Concat([]string{harness.Tool("tidemark"), "import", "--etcd-servers=" + etcd.Endpoint}, seat)
}

func allKeys(t *testing.T, client *clientv3.Client) *clientv3.GetResponse {
	all, err := client.Get(harness.Context(t), "\x00", clientv3.WithFromKey())
	require.NoError(t, err)
	return all
}

// exportTo follows the documented way back, and leaves etcd running with the store's data.
func exportTo(t *testing.T, etcd, store *harness.Server) {
	export := []string{harness.Tool("tidemark"), "export", "--no-locks-under=leased", "--endpoints=" + store.Endpoint, "--etcd-servers=" + etcd.Endpoint}
	etcd.Launch().Await()
	refusal, err := harness.Run(t, "", export...)
	require.Error(t, err, "an etcd that counts from 1 would reuse revisions")
	advice := regexp.MustCompile(`--mark-compacted --bump-revision \d+`).FindString(refusal)
	require.NotEmpty(t, advice, refusal)

	snapshot := filepath.Join(t.TempDir(), "empty.db")
	harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "snapshot", "save", snapshot)
	etcd.Stop(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(etcd.DataDir))
	restore := append([]string{harness.Tool("etcdutl"), "snapshot", "restore", snapshot}, strings.Fields(advice)...)
	for _, flag := range etcd.Argv {
		if regexp.MustCompile(`^--(name|data-dir|initial-)`).MatchString(flag) {
			restore = append(restore, flag)
		}
	}
	harness.MustRun(t, "", restore...)
	etcd.Launch().Await()
	assert.Contains(t, harness.MustRun(t, "", export...), "exported and verified")

	refusal, err = harness.Run(t, "", export...)
	require.Error(t, err)
	assert.Contains(t, refusal, "must be empty")
}

// requireReadOnly checks that the source of a move refuses writes until its alarm is disarmed.
func requireReadOnly(t *testing.T, source *harness.Server, lease clientv3.LeaseID, refusal string) {
	source.Stop(syscall.SIGKILL)
	client, ctx := harness.PlainEtcdClient(t, source.Launch().Endpoint), harness.Context(t)
	allKeys(t, client)
	_, err := client.Put(ctx, "late", "")
	require.ErrorContains(t, err, refusal)
	_, err = client.Delete(ctx, "twice")
	require.ErrorContains(t, err, refusal)
	_, err = client.Revoke(ctx, lease)
	require.ErrorContains(t, err, refusal)
	harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", source.Endpoint, "alarm", "disarm")
	_, err = client.Put(ctx, "late", "")
	require.NoError(t, err)
}

func TestImportAndExportKeepEveryKeyAndLease(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"etcd", "etcd-3.4"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			etcd := harness.NewEtcd(t, program, 1)[0]
			client := harness.PlainEtcdClient(t, etcd.Launch().Endpoint)
			ctx := harness.Context(t)
			held, err := client.Grant(ctx, 600)
			require.NoError(t, err)
			unused, err := client.Grant(ctx, 900)
			require.NoError(t, err)
			podWriter{t, client}.fill(2_500)
			for _, op := range []clientv3.Op{
				clientv3.OpPut("\x00", "lowest"), clientv3.OpPut("\xff\xff", "\x00\xfe"), clientv3.OpPut(podPrefix+"default/empty", ""),
				clientv3.OpPut("twice", "1"), clientv3.OpPut("twice", "2"), clientv3.OpPut("gone", ""), clientv3.OpDelete("gone"),
				clientv3.OpPut("large", strings.Repeat("x", 1_400_000)), clientv3.OpPut("leased", "", clientv3.WithLease(held.ID)),
			} {
				_, err := client.Do(ctx, op)
				require.NoError(t, err)
			}
			original := allKeys(t, client)
			requireLeases := func(client *clientv3.Client) {
				for id, ttl := range map[clientv3.LeaseID]int64{held.ID: 600, unused.ID: 900} {
					lease, err := client.TimeToLive(harness.Context(t), id)
					require.NoError(t, err)
					assert.Equal(t, ttl, lease.GrantedTTL)
				}
			}

			store, seat := newStore(t, harness.NewCache(t).HTTP)
			report := harness.MustRun(t, "", importFrom(etcd, seat)...)
			assert.Contains(t, report, "copying: 2506 of 2506 keys")
			assert.Contains(t, report, "verified 2506 keys and 2 leases")
			requireReadOnly(t, etcd, held.ID, "corrupt cluster")
			ours := serveAt(t, store)
			imported := allKeys(t, ours)
			require.Len(t, imported.Kvs, len(original.Kvs))
			for i, pair := range original.Kvs {
				require.True(t, pair.String() == imported.Kvs[i].String(), "%q differs", pair.Key)
			}
			assert.Greater(t, imported.Header.Revision, original.Header.Revision)
			requireLeases(ours)

			next := harness.NewEtcd(t, "etcd", 1)[0]
			exportTo(t, next, store)
			requireReadOnly(t, store, held.ID, "read-only")
			theirs := harness.PlainEtcdClient(t, next.Endpoint)
			note, err := theirs.Delete(harness.Context(t), "tidemark_etcd_history")
			require.NoError(t, err)
			require.EqualValues(t, 1, note.Deleted, "caches learn from it that the bump was checked")
			exported := allKeys(t, theirs)
			require.Len(t, exported.Kvs, len(original.Kvs))
			for i, pair := range exported.Kvs {
				was := original.Kvs[i]
				require.True(t, slices.Equal(was.Key, pair.Key) && slices.Equal(was.Value, pair.Value) && was.Lease == pair.Lease, "%q differs", was.Key)
				require.Greater(t, pair.ModRevision, imported.Header.Revision)
			}
			requireLeases(theirs)

			for _, move := range []struct {
				to   *clientv3.Client
				from *clientv3.GetResponse
			}{{ours, original}, {theirs, imported}} {
				resumed := <-move.to.Watch(harness.Context(t), "/", clientv3.WithPrefix(), clientv3.WithRev(move.from.Header.Revision+1))
				assert.NotZero(t, resumed.CompactRevision, "a watch from before the move is too old")
			}
		})
	}
}

func TestImportFailsWhileEtcdTakesWritesButNotWhileLeasesEnd(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	client := harness.PlainEtcdClient(t, etcd.Endpoint)
	podWriter{t, client}.fill(5_000)

	// during runs an import, with act repeated from before its start until its end.
	during := func(act func(round int) error) (string, error) {
		stop, stopped := make(chan struct{}), make(chan error)
		go func() {
			for round := 0; ; round++ {
				select {
				case <-stop:
					stopped <- nil
					return
				default:
				}
				if err := act(round); err != nil {
					<-stop
					stopped <- err
					return
				}
			}
		}()
		_, seat := newStore(t, "http://127.0.0.1:1")
		report, err := harness.Run(t, "", importFrom(etcd, seat)...)
		close(stop)
		require.NoError(t, <-stopped)
		if err != nil {
			// A member refuses a directory that has this mark and no `member` file.
			directory := strings.TrimPrefix(seat[2], "--data-dir=")
			assert.FileExists(t, filepath.Join(directory, "unfinished-restore"))
			assert.NoFileExists(t, filepath.Join(directory, "member"))
		}
		return report, err
	}

	report, err := during(func(round int) error { _, err := client.Put(t.Context(), "busy", fmt.Sprint(round)); return err })
	require.Error(t, err, report)
	assert.Contains(t, report, "busy changed during the copy")

	for i := range 3 {
		lease, err := client.Grant(t.Context(), 6)
		require.NoError(t, err)
		_, err = client.Put(t.Context(), fmt.Sprint("event/", i), "", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
	}
	// The import's copy has the leased keys, and reaches it only after they have expired.
	var expiredMeanwhile atomic.Bool
	etcd = &harness.Server{Node: cluster.Node{Endpoint: holdingAt(t, etcd.Endpoint, "event/0", func() {
		for t.Context().Err() == nil {
			events, err := client.Get(t.Context(), "event/", clientv3.WithPrefix(), clientv3.WithCountOnly())
			if err == nil && events.Count == 0 {
				expiredMeanwhile.Store(true)
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	})}}
	report, err = during(func(int) error {
		// A running cache answers the end of a lease with this write.
		_, err := client.Put(t.Context(), "tidemark_advance_key", "")
		if errors.Is(err, rpctypes.ErrCorrupt) {
			return nil // The import has reached its last steps.
		}
		return err
	})
	require.NoError(t, err, report)
	assert.True(t, expiredMeanwhile.Load(), "the import never read a leased key")
	assert.Contains(t, report, " and 0 leases")
}

// holdingAt returns a way to endpoint that calls hold before it hands on bytes that contain marker.
// It also reads no more until then, so hold must be quicker than the client's keepalive.
func holdingAt(t *testing.T, endpoint, marker string, hold func()) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		if err != nil {
			return
		}
		go func() { io.Copy(far, near); far.Close() }()
		piece, tail := make([]byte, 1<<16), ""
		for {
			n, err := far.Read(piece)
			if err != nil {
				return
			}
			seen := tail + string(piece[:n])
			if strings.Contains(seen, marker) {
				hold()
			}
			tail = seen[max(0, len(seen)-len(marker)+1):]
			near.Write(piece[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return "http://" + listener.Addr().String()
}

// kube-apiserver and a stock informer run throughout. Each source is cut off from its writers by
// restarting it on another port, and the copy then takes over the address that they know.
func TestKubeAPIServerComesOutRightAfterMovingInAndOut(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	public, private := etcd.Endpoint, harness.NewCache(t).HTTP
	server := harness.StartAPIServer(t, []string{public}, "--storage-media-type=application/vnd.kubernetes.protobuf", "--etcd-compaction-interval=2s")
	kubectl := func(args string) (string, error) {
		return harness.Run(t, "", harness.Kubectl(t, server.Kubeconfig, strings.Fields(args)...)...)
	}
	harness.Eventually(t, func() error { _, err := kubectl("create namespace demo"); return err })
	configMaps := server.HTTP + "/api/v1/namespaces/demo/configmaps"

	config, err := clientcmd.BuildConfigFromFlags("", server.Kubeconfig)
	require.NoError(t, err)
	factory := informers.NewSharedInformerFactory(kubernetes.NewForConfigOrDie(config), 0)
	followed := factory.Core().V1().ConfigMaps().Lister().ConfigMaps("demo")
	factory.Start(t.Context().Done())

	var names []string
	// useAs creates an object, changes the oldest, and expects both from every kind of read.
	useAs := func(name string) {
		names = append(names, name)
		harness.Eventually(t, func() error {
			// A conflict means that an earlier attempt did succeed.
			code, body := fetch(t, server.Client, "POST", configMaps, toJSON(t, object{"metadata": object{"name": name}}), "Content-Type", acceptJSON)
			if code != http.StatusCreated && code != http.StatusConflict {
				return errors.New(body)
			}
			return nil
		})
		harness.Eventually(t, func() error {
			_, err := kubectl("label --overwrite -n demo configmap " + names[0] + " last=" + name)
			return err
		})
		// Version 0 is answered from kube-apiserver's own cache, which must have followed the move.
		for _, query := range []string{"?resourceVersion=0", "", "?limit=100"} {
			harness.Eventually(t, func() error {
				_, body := fetch(t, server.Client, "GET", configMaps+query, "")
				if strings.Count(body, `"uid"`) != len(names) || !strings.Contains(body, `"last":"`+name) {
					return fmt.Errorf("%q after %s gave %s", query, name, body)
				}
				return nil
			})
		}
		harness.Eventually(t, func() error {
			held, err := followed.List(labels.Everything())
			oldest, missing := followed.Get(names[0])
			if err != nil || missing != nil || len(held) != len(names) || oldest.Labels["last"] != name {
				return fmt.Errorf("after %s the informer holds %v", name, held)
			}
			return nil
		})
		// kube-apiserver remembers where it last compacted, and must go on from the new revisions.
		storage := harness.PlainEtcdClient(t, public)
		now := allKeys(t, storage).Header.Revision
		harness.Eventually(t, func() error {
			if _, err := storage.Get(t.Context(), "none", clientv3.WithRev(now)); !errors.Is(err, rpctypes.ErrCompacted) {
				return fmt.Errorf("after %s, revision %d is not compacted: %v", name, now, err)
			}
			return nil
		})
	}
	useAs("a-etcd")
	version := func() string {
		version, err := kubectl("get namespace demo -o jsonpath={.metadata.uid}/{.metadata.resourceVersion}")
		require.NoError(t, err, version)
		return version
	}
	before := version()

	etcd.Stop(syscall.SIGKILL)
	movedTo(etcd, private).Launch().Await()
	store, seat := newStore(t, public)
	harness.MustRun(t, "", importFrom(etcd, seat)...)
	etcd.Stop(syscall.SIGKILL)
	store.Launch().Await()
	useAs("b-store")
	assert.Equal(t, before, version(), "an import keeps each object's resourceVersion")

	store.Stop(syscall.SIGTERM)
	movedTo(store, private).Launch().Await()
	next := harness.NewEtcd(t, "etcd", 1)[0]
	exportTo(t, next, store)
	next.Stop(syscall.SIGTERM)
	movedTo(next, public).Launch().Await()
	useAs("c-etcd")
	uid, _, _ := strings.Cut(before, "/")
	assert.True(t, strings.HasPrefix(version(), uid))
}

// An etcd with a raised --max-request-bytes can hold what a default one would refuse.
func TestImportTakesOnlyWhatCanBeWrittenAgain(t *testing.T) {
	t.Parallel()
	etcd := harness.NewEtcd(t, "etcd", 1)[0]
	etcd.Argv = append(etcd.Argv, "--max-request-bytes=10485760")
	connect := func(server *harness.Server) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{server.Launch().Await().Endpoint}, MaxCallSendMsgSize: 10 << 20})
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	source, ctx := connect(etcd), harness.Context(t)
	const kubernetesLargest = 2 << 20
	longKey := strings.Repeat("k", 64<<10+1)
	for key, size := range map[string]int{"large": 1_800_000, "huge": 3<<20 + 1, longKey: 0} {
		_, err := source.Put(ctx, key, strings.Repeat("x", size))
		require.NoError(t, err)
	}
	store, seat := newStore(t, harness.NewEtcd(t, "etcd", 1)[0].Endpoint)
	for _, key := range []string{"huge", longKey} {
		refusal, err := harness.Run(t, "", importFrom(etcd, seat)...)
		require.Error(t, err)
		assert.Contains(t, refusal, fmt.Sprintf("%.100s", key))
		_, err = source.Delete(ctx, key)
		require.NoError(t, err)
	}
	harness.MustRun(t, "", importFrom(etcd, seat)...)
	_, err := connect(store).Put(ctx, "large", strings.Repeat("y", kubernetesLargest))
	require.NoError(t, err)
}
