package suite

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// TestGatewayRefusesAReadAsSoonAsKubeAPIServerDoes revokes rights that are in constant use. The caches hear from
// etcd later than kube-apiserver does, so rules that they have not proven fresh would still say yes.
func TestGatewayRefusesAReadAsSoonAsKubeAPIServerDoes(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	plane := harness.Newest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1, hideFlags)
	plane.Store.Stores[0].Endpoint = "http://" + startSlowRelay(t, etcd.Address(), 100*time.Millisecond)
	caches := slices.Concat(plane.StartCaches(1), plane.StartCaches(1, "--authorization-mode", "Node,RBAC"))
	kubectl := kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))
	kubectl("", "create secret generic key")
	kubectl("", "create serviceaccount robot")
	kubectl("", "create rolebinding robot --clusterrole cluster-admin --serviceaccount default:robot")
	kubectl("", "create rolebinding ann --clusterrole cluster-admin --user ann")
	kubectl("", "create rolebinding bob --clusterrole cluster-admin --user bob")
	kubectl("{apiVersion: v1, kind: Pod, metadata: {name: p}, spec: {nodeName: one, serviceAccountName: robot,"+
		" imagePullSecrets: [{name: key}], containers: [{name: a, image: a}]}}", "create -f -")

	client := func(pair pki.Pair, token string) *http.Client {
		config := plane.Config(plane.URL(), pair)
		config.BearerToken = token
		client, err := rest.HTTPClientFor(config)
		require.NoError(t, err)
		return client
	}
	const secrets = "/api/v1/namespaces/default/secrets"
	const named = secrets + "?fieldSelector=metadata.name=key"
	reads := []string{
		secrets + "/key", secrets + "/key?resourceVersion=0", named, named + "&resourceVersion=0",
		named + "&resourceVersion=1&resourceVersionMatch=NotOlderThan", named + "&watch=1", named + "&watch=1&resourceVersion=0",
	}
	// Every read at every cache, all begun at once.
	expectAll := func(t assert.TestingT, client *http.Client, expected int) {
		var all sync.WaitGroup
		for _, cache := range caches {
			for _, read := range reads {
				all.Go(func() { assert.Equal(t, expected, statusOf(client, cache.HTTP+read), "%s at %v", read, cache.Argv) })
			}
		}
		all.Wait()
	}
	bob := client(plane.Authority.Client("bob"), "")
	for _, cache := range caches {
		awaitFromMemory(t, bob, cache, []string{"v1/namespaces/default/secrets"})
	}

	for _, revocation := range []struct {
		command string
		holder  *http.Client
		refusal int
	}{
		{"delete rolebinding ann", client(plane.Authority.Client("ann"), ""), http.StatusForbidden},
		{"delete pod p --force", client(plane.Authority.Client("system:node:one", "system:nodes"), ""), http.StatusForbidden},
		{"delete serviceaccount robot", client(pki.Pair{}, kubectl("", "create token robot")), http.StatusUnauthorized},
	} {
		t.Run(revocation.command, func(t *testing.T) {
			if revocation.refusal == http.StatusUnauthorized {
				// kube-apiserver trusts a token for ten seconds from now. The caches first ask well into them.
				require.Equal(t, http.StatusOK, statusOf(revocation.holder, plane.URL()+reads[0]))
				time.Sleep(2 * time.Second)
			}
			require.EventuallyWithT(t, func(t *assert.CollectT) { expectAll(t, revocation.holder, http.StatusOK) }, harness.Patience, 10*time.Millisecond)
			kubectl("", revocation.command+" --wait=false")
			var inUse sync.WaitGroup
			defer inUse.Wait()
			require.Eventually(t, func() bool {
				for _, cache := range caches {
					inUse.Go(func() { statusOf(revocation.holder, cache.HTTP+reads[1]) })
				}
				return statusOf(revocation.holder, plane.URL()+reads[1]) == revocation.refusal
			}, harness.Patience, 10*time.Millisecond)
			expectAll(t, revocation.holder, revocation.refusal)
		})
	}

	t.Run("a review takes the place of rules that cannot be proven", func(t *testing.T) {
		etcd.Signal(syscall.SIGSTOP)
		defer etcd.Signal(syscall.SIGCONT)
		// The second round begins after the cache has given up on its proofs.
		for range 2 {
			assert.Equal(t, http.StatusOK, statusOf(bob, caches[1].HTTP+secrets+"?resourceVersion=0"))
			assert.Equal(t, http.StatusForbidden, statusOf(client(plane.Authority.Client("ann"), ""), caches[1].HTTP+secrets+"?resourceVersion=0"))
		}
	})
}

// statusOf is the status of a GET, or 0 if there was no answer. It does not wait for the body.
func statusOf(client *http.Client, url string) int {
	response, err := client.Get(url)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// startSlowRelay returns an address that leads to server, whose bytes take delay to come back.
func startSlowRelay(t *testing.T, server string, delay time.Duration) string {
	return startRelay(t, server, func([]byte) { time.Sleep(delay) })
}

// startRelay returns an address that leads to server, and calls wait before it passes on any of that server's bytes.
func startRelay(t *testing.T, server string, wait func([]byte)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		upstream, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		go func() {
			defer upstream.Close()
			_, _ = io.Copy(upstream, client)
		}()
		buffer := make([]byte, 1<<20)
		for count, err := upstream.Read(buffer); err == nil; count, err = upstream.Read(buffer) {
			wait(buffer[:count])
			_, _ = client.Write(buffer[:count])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}

// The new history uses the lost revisions again, so only the cache's own notes tell the two apart.
func TestGatewayKeepsNoRightResumeOrPageAcrossARestoreOfEtcd(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Newest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1))
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	const maps = inDefault + "configmaps"
	create := func(count int) {
		for range count {
			z.write("POST", maps, `{"metadata":{"generateName":"c"}}`)
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "snapshot", "save", backup)
	kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))("", "create rolebinding ann --clusterrole cluster-admin --user ann")
	create(100)
	ann := sure(rest.HTTPClientFor(z.Config(z.URL(), z.Authority.Client("ann"))))
	awaitFromMemory(t, ann, cache, []string{"v1/namespaces/default/configmaps"})
	resume := z.listedAt(maps)
	_, first := fetch(t, z.client, "GET", z.cache+maps+"?limit=1", "")

	z.APIServers[0].Crash()
	restoreEtcd(t, etcd, backup)
	z.APIServers[0].Launch().Await()
	cache.AwaitOutput("starting over")
	// The new history passes the old before any read has the cache look at its bindings.
	create(120)
	z.write("POST", maps, `{"metadata":{"name":"s"}}`)
	z.awaitOK(z.cache + maps)
	z.awaitFromMemory(maps)

	assert.Equal(t, http.StatusForbidden, statusOf(ann, z.cache+maps))
	assert.Equal(t, "410", z.outcomeOf(maps, z.open(resume)))
	code, next := fetch(t, z.client, "GET", fmt.Sprint(z.cache, maps, "?limit=1&continue=", at(decodeAll(first)[0], "metadata")["continue"]), "")
	assert.Equal(t, http.StatusGone, code, next)
}

// The cache is paused until the new history has passed the old, so it knows of no revision that both have used.
func TestGatewayPassesOnOnlyTheNewHistorysResumesAndPagesAfterARestoreOfEtcd(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Newest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1))
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	const maps, events = inDefault + "configmaps", inDefault + "events"
	create := func(count int) {
		for range count {
			z.write("POST", maps, `{"metadata":{"generateName":"c"}}`)
			z.write("POST", events, `{"metadata":{"generateName":"e"},"involvedObject":{"namespace":"default"}}`)
		}
	}
	// The unknown option has the second page passed on.
	begin := func(kind string) (nextPage, resume string) {
		_, first := fetch(t, z.client, "GET", z.cache+kind+"?limit=1&continue=", "")
		list := decodeAll(first)[0]
		return fmt.Sprint(z.cache, kind, "?unknown=1&limit=1&continue=", at(list, "metadata")["continue"]),
			fmt.Sprint(z.cache, kind, "?watch=1&timeoutSeconds=1&resourceVersion=", revisionOf(list))
	}
	backup := filepath.Join(t.TempDir(), "backup")
	harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "snapshot", "save", backup)
	create(20)
	z.awaitFromMemory(maps)
	ourPage, _ := begin(maps)
	theirPage, resume := begin(events)

	cache.Signal(syscall.SIGSTOP)
	z.APIServers[0].Crash()
	restoreEtcd(t, etcd, backup)
	z.APIServers[0].Launch().Await()
	create(60)
	cache.Signal(syscall.SIGCONT)
	cache.AwaitOutput("starting over")
	z.awaitOK(z.cache + maps)
	z.awaitFromMemory(maps)
	for _, old := range []string{ourPage, theirPage} {
		assert.Equal(t, http.StatusGone, statusOf(z.client, old), old)
	}
	_, refusal := fetch(t, z.client, "GET", resume, "")
	assert.Regexp(t, `^\{"type":"ERROR",.*"code":410`, refusal)

	acceptRestore(t, etcd)
	cache.AwaitOutput("served from revisions again")
	create(1)
	ourPage, _ = begin(maps)
	theirPage, resume = begin(events)
	for _, recent := range []string{ourPage, theirPage, resume} {
		code, answer := fetch(t, z.client, "GET", recent, "")
		assert.Equal(t, http.StatusOK, code, recent)
		assert.NotContains(t, answer, `"code":410`, recent)
	}
}
