package suite

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

const inDefault = "/api/v1/namespaces/default/"

// startShown puts a cache in front of the oldest release, over etcd.
func startShown(t *testing.T, flags ...string) (*zoo, *harness.Server) {
	t.Parallel()
	flags = append(flags, "--disable-admission-plugins=ServiceAccount")
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, flags...))
	cache := z.StartCaches(1)[0]
	z.cache = cache.HTTP
	return z, cache
}

// write goes straight to kube-apiserver, and returns the answer.
func (z *zoo) write(method, path, body string) object {
	contentType := map[bool]string{true: "application/merge-patch+json", false: acceptJSON}[method == "PATCH"]
	code, answer := fetch(z.t, z.client, method, z.URL()+path, body, "Content-Type", contentType)
	require.Less(z.t, code, 300, answer)
	return decodeAll(answer)[0]
}

// answerOf returns an object, or a list without its own metadata, and whether it came from a cache's memory.
func (z *zoo) answerOf(url string) (answer object, isFromMemory bool) {
	response := z.open(url)
	body, err := io.ReadAll(response.Body)
	require.NoError(z.t, err)
	require.Equal(z.t, http.StatusOK, response.StatusCode, "%s: %s", url, body)
	if answer = decodeAll(string(body))[0]; answer["items"] != nil {
		delete(answer, "metadata")
	}
	return answer, response.Header.Get(fromMemoryHeader) != ""
}

// expectFromMemory demands that the cache itself answers each read, and as kube-apiserver does.
func (z *zoo) expectFromMemory(paths ...string) {
	for _, path := range paths {
		ours, isFromMemory := z.answerOf(z.cache + path)
		theirs, _ := z.answerOf(z.URL() + path)
		assert.Equal(z.t, theirs, ours, path)
		assert.True(z.t, isFromMemory, "%s is passed on", path)
	}
}

func (z *zoo) awaitOK(url string) {
	harness.Eventually(z.t, func() error {
		if code, body := fetch(z.t, z.client, "GET", url, ""); code != http.StatusOK {
			return fmt.Errorf("%s: %d: %s", url, code, body)
		}
		return nil
	})
}

// defineWidgets defines a kind with a default and a scale, and returns its path. more adds to its spec.
func (z *zoo) defineWidgets(more string) string {
	version := func(name string, isStored bool) string {
		return fmt.Sprintf(`{"name":%q,"served":true,"storage":%t,
			"subresources":{"scale":{"specReplicasPath":".spec.replicas","statusReplicasPath":".status.replicas"}},
			"schema":{"openAPIV3Schema":{"type":"object","properties":{"spec":{"type":"object",
				"properties":{"replicas":{"type":"integer"},"mode":{"type":"string","default":"safe"}}}}}}}`, name, isStored)
	}
	z.write("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", `{"metadata":{"name":"widgets.shop.example"},
		"spec":{"group":"shop.example","scope":"Namespaced","names":{"plural":"widgets","kind":"Widget"},
		"versions":[`+version("v1", true)+","+version("v2", false)+`]`+more+`}}`)
	path := "/apis/shop.example/v1/namespaces/default/widgets"
	z.awaitOK(z.URL() + path)
	return path
}

func widget(name string) string {
	return fmt.Sprintf(`{"apiVersion":"shop.example/v1","kind":"Widget","metadata":{"name":%q,"namespace":"default","generation":1}}`, name)
}

type shownEvent struct {
	Type   string
	Object object
}

func (z *zoo) nextEvent(watch *json.Decoder) (event shownEvent) {
	var line json.RawMessage
	require.NoError(z.t, watch.Decode(&line))
	whole := decodeAll(string(line))[0]
	return shownEvent{fmt.Sprint(whole["type"]), at(whole, "object")}
}

func TestGatewayServesWhatKubeAPIServerChangesOnReadAtOnceAndFromMemory(t *testing.T) {
	z, _ := startShown(t)
	widgets := z.defineWidgets("")
	z.write("POST", inDefault+"limitranges", `{"metadata":{"name":"l"},"spec":{"limits":[{"type":"Container","defaultRequest":{"cpu":"100m"}}]}}`)
	z.write("POST", inDefault+"services", `{"metadata":{"name":"external"},"spec":{"ports":[{"port":80}]}}`)
	z.write("POST", widgets, widget("scaled"))
	for _, c := range []struct{ collection, name, method, target, body string }{
		{inDefault + "services", "external", "PATCH", "/external", `{"spec":{"type":"ExternalName","externalName":"a.example"}}`},
		{inDefault + "persistentvolumeclaims", "new", "POST", "",
			`{"metadata":{"name":"new"},"spec":{"accessModes":["ReadWriteOnce"],"resources":{"requests":{"storage":"1Gi"}}}}`},
		{inDefault + "pods", "limited", "POST", "",
			`{"metadata":{"name":"limited"},"spec":{"containers":[{"name":"c","image":"i"}],"resources":{"limits":{"memory":"1Gi"}}}}`},
		{"/api/v1/nodes", "n", "POST", "", `{"metadata":{"name":"n"},"status":{"capacity":{"cpu":"1"},"allocatable":{}}}`},
		{widgets, "scaled", "PATCH", "/scaled/scale", `{"spec":{"replicas":2}}`},
		{widgets, "restored", "etcd", "", strings.TrimSuffix(widget("restored"), "}") + `,"spec":{"password":"since-pruned"}}`},
	} {
		z.awaitOK(z.cache + c.collection)
		watch := z.open(z.cache + c.collection + "?watch=1&resourceVersion=" + z.revision())
		if c.method == "etcd" {
			_, err := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Put(t.Context(), "/registry/shop.example/widgets/default/"+c.name, c.body)
			require.NoError(t, err)
		} else {
			z.write(c.method, c.collection+c.target, c.body)
		}
		z.expectFromMemory(c.collection+"/"+c.name, c.collection)
		got, _ := z.answerOf(z.URL() + c.collection + "/" + c.name)
		assert.Equal(t, got, z.nextEvent(json.NewDecoder(watch.Body)).Object, c.name)
	}
	z.expectFromMemory(strings.Replace(widgets, "/v1/", "/v2/", 1))

	_, isFromMemory := z.answerOf(z.cache + "/api/v1/events")
	assert.False(t, isFromMemory, "events expire, many in one revision")
	status, _ := z.answerOf(z.cache + "/tidemark/status")
	assert.Equal(t, "0 0", fmt.Sprint(status["malformed_values"], " ", status["foreign_values"]), "a healthy definition counts as damaged")
}

func TestGatewayServesTheDefaultsOfAFeatureGateAsSoonAsKubeAPIServerIsBack(t *testing.T) {
	z, cache := startShown(t, "--feature-gates=MaxUnavailableStatefulSet=false")
	sets := z.createStatefulSet()
	z.expectFromMemory(sets)
	for _, isOn := range []bool{true, false} {
		if !isOn {
			cache.Crash()
			cache.Launch().Await()
			z.expectFromMemory(sets)
		}
		z.restartAPIServer(func(argv []string) []string {
			return append(argv, fmt.Sprint("--feature-gates=MaxUnavailableStatefulSet=", isOn))
		})
		z.expectFromMemory(sets, sets+"?resourceVersion=0", sets+"/s")
		set, _ := z.answerOf(z.cache + sets + "/s")
		assert.Equal(t, isOn, at(set, "spec", "updateStrategy", "rollingUpdate")["maxUnavailable"] != nil)
	}
}

// The secrets are encrypted, so the store's own values cannot even tell which of them a selector takes.
func TestGatewayResumesAWatchAcrossARestartOfTheCacheOfKubeAPIServerOrOfBoth(t *testing.T) {
	key := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32)))
	z, cache := startShown(t, "--encryption-provider-config", harness.WriteFile(t, `---
{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration,
  resources: [{resources: [secrets], providers: [{aesgcm: {keys: [{name: one, secret: `+key+`}]}}]}]}`))
	secrets, server := inDefault+"secrets", z.APIServers[0]
	for round, victims := range [][]*harness.Server{{cache}, {server}, {cache, server}} {
		name := func(role string) string { return fmt.Sprint(role, round) }
		label := func(role, value string) {
			z.write("PATCH", secrets+"/"+name(role), fmt.Sprintf(`{"metadata":{"labels":{"round%d":%q}}}`, round, value))
		}
		for role, value := range map[string]string{"leaves": "in", "enters": "out", "goes": "in", "stays": "in"} {
			z.write("POST", secrets, fmt.Sprintf(`{"metadata":{"name":%q},"stringData":{"word":"hidden"}}`, name(role)))
			label(role, value)
		}
		z.expectFromMemory(secrets)
		resume := fmt.Sprintf("%s?watch=1&labelSelector=round%d%%3Din&resourceVersion=%s", secrets, round, z.revision())
		reference := json.NewDecoder(z.open(z.URL() + resume).Body)
		label("leaves", "out")
		label("enters", "in")
		z.write("DELETE", secrets+"/"+name("goes"), "")
		z.write("PATCH", secrets+"/"+name("stays"), `{"stringData":{"word":"other"}}`)
		var missed []shownEvent
		for range 4 {
			missed = append(missed, z.nextEvent(reference))
		}

		for _, victim := range victims {
			victim.Crash()
		}
		harness.StartAll(victims)
		z.awaitOK(z.cache + "/version")
		resumed := z.open(z.cache + resume)
		assert.NotEmpty(t, resumed.Header.Get(fromMemoryHeader), "round %d", round)
		events := json.NewDecoder(resumed.Body)
		for _, event := range missed {
			require.Equal(t, event, z.nextEvent(events), "round %d", round)
		}
		label("leaves", "in")
		assert.Equal(t, "ADDED", z.nextEvent(events).Type)
	}
}

func TestGatewayResumesFromBeforeACompactionOnlyIfTheKindWasQuiet(t *testing.T) {
	z, cache := startShown(t)
	since := z.revision()
	z.write("POST", inDefault+"secrets", `{"metadata":{"name":"brief"}}`)
	z.write("DELETE", inDefault+"secrets/brief", "")
	last := z.write("POST", inDefault+"configmaps", `{"metadata":{"name":"last"}}`)
	_, err := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Compact(t.Context(), revisionOf(last))
	require.NoError(t, err)
	cache.Crash()
	cache.Launch().Await()

	quiet := z.open(z.cache + inDefault + "podtemplates?watch=1&resourceVersion=" + since)
	assert.NotEmpty(t, quiet.Header.Get(fromMemoryHeader))
	z.write("POST", inDefault+"podtemplates", `{"metadata":{"name":"t"},"template":{"spec":{"containers":[{"name":"c","image":"i"}]}}}`)
	assert.Equal(t, "ADDED", z.nextEvent(json.NewDecoder(quiet.Body)).Type)
	// The secrets look just as they did, but the watcher has missed two events.
	refusal := z.nextEvent(json.NewDecoder(z.open(z.cache + inDefault + "secrets?watch=1&resourceVersion=" + since).Body))
	assert.Equal(t, "ERROR 410", fmt.Sprint(refusal.Type, " ", refusal.Object["code"]))
}

func TestGatewayPassesOnAnEmptyKindIfItFollowsAnotherEtcdOrPrefix(t *testing.T) {
	z, cache := startShown(t)
	// A second cluster lies in the same etcd, so the revisions agree and there is a default namespace.
	harness.Oldest.StartControlPlane(t, z.Store, 1, "--etcd-prefix=/other")
	right := cache.Argv
	otherEtcd, other := slices.Clone(right), harness.OnEtcd.Start(t, 1)
	for flag, value := range map[string]string{"": other.Endpoints()[0], "-ca": other.CA, "-cert": other.Cert, "-key": other.Key} {
		otherEtcd[slices.Index(right, "--upstream"+flag)+1] = value
	}
	for i, argv := range [][]string{slices.Concat(right, []string{"--prefix", "/other/"}), otherEtcd} {
		cache.Crash()
		// A witness of the first etcd would be a problem of its own, and the first that `status` prints.
		cache.Argv = append(argv, "--state-dir", t.TempDir())
		cache.Launch().Await()
		kind := inDefault + []string{"resourcequotas", "limitranges"}[i]
		_, isFromMemory := z.answerOf(z.cache + kind)
		assert.False(t, isFromMemory, argv)
		status := harness.MustRun(t, "", harness.TidemarkProgram(), "status", "--cache-urls", z.cache,
			"--ca", z.Admin.CA, "--cert", z.Admin.Cert, "--key", z.Admin.Key)
		assert.Regexp(t, `^PROBLEM .* passes on .*: elsewhere`, status)
	}
}

// Its defaults could enter the record of the cluster that lies there, and their removal would end all of that cluster's watches.
func TestGatewayRecordsNoDefaultsUnderAnotherClustersPrefix(t *testing.T) {
	z, cache := startShown(t)
	harness.Oldest.StartControlPlane(t, z.Store, 1, "--etcd-prefix=/other")
	const own, last = "/other/tidemark%defaults", "/other/tidemark%defaults-end"
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	before, err := store.Get(t.Context(), own)
	require.NoError(t, err)
	writes := store.Watch(t.Context(), own, clientv3.WithPrefix(), clientv3.WithRev(before.Header.Revision+1))
	cache.Crash()
	cache.Argv = slices.Concat(cache.Argv, []string{"--prefix", "/other/", "--tenant", "/other/"})
	// The check of the prefix takes three round trips to etcd, and a holder's key only two.
	upstream := &cache.Argv[slices.Index(cache.Argv, "--upstream")+1]
	scheme, address, _ := strings.Cut(*upstream, "//")
	*upstream = scheme + "//" + startSlowRelay(t, address, 150*time.Millisecond)
	cache.Launch().Await()
	for _, kind := range []string{"resourcequotas", "limitranges", "configmaps", "secrets"} {
		_, isFromMemory := z.answerOf(z.cache + inDefault + kind)
		assert.False(t, isFromMemory, kind)
	}
	// Each kind is tried again after 1 s, and after 2 s more.
	time.Sleep(4 * time.Second)
	_, err = store.Put(t.Context(), last, "")
	require.NoError(t, err)
	assert.Equal(t, last, string((<-writes).Events[0].Kv.Key))
}

func TestGatewayServesTheOtherKindsWhileOneWaitsForItsWebhook(t *testing.T) {
	z, cache := startShown(t)
	isAsked := make(chan bool, 1000)
	webhook := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		isAsked <- true
		<-t.Context().Done()
	}))
	webhook.StartTLS()
	t.Cleanup(webhook.Close)
	authority := "-----BEGIN CERTIFICATE-----\n" + base64.StdEncoding.EncodeToString(webhook.Certificate().Raw) + "\n-----END CERTIFICATE-----\n"
	widgets := z.defineWidgets(fmt.Sprintf(`,"conversion":{"strategy":"Webhook","webhook":{"conversionReviewVersions":["v1"],
		"clientConfig":{"url":%q,"caBundle":%q}}}`, webhook.URL, base64.StdEncoding.EncodeToString([]byte(authority))))
	_, err := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Put(t.Context(), "/registry/shop.example/widgets/default/w", widget("w"))
	require.NoError(t, err)
	cache.Crash()
	cache.Launch().Await()

	go z.client.Get(z.cache + strings.Replace(widgets, "/v1/", "/v2/", 1))
	<-isAsked
	z.write("POST", inDefault+"configmaps", `{"metadata":{"name":"c"}}`)
	z.expectFromMemory(inDefault+"configmaps", widgets)
}

func TestGatewayServesAKindAgainOnceItsDamagedValueIsGone(t *testing.T) {
	z, cache := startShown(t)
	maps, etcd := inDefault+"configmaps", harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	z.write("POST", maps, `{"metadata":{"name":"sound"}}`)
	z.expectFromMemory(maps)
	_, err := etcd.Put(t.Context(), "/registry/configmaps/default/damaged", "k8s\x00damaged")
	require.NoError(t, err)
	z.write("PATCH", maps+"/sound", `{"data":{"a":"b"}}`)
	sound, _ := z.answerOf(z.cache + maps + "/sound")
	assert.Equal(t, "b", at(sound, "data")["a"])

	_, err = etcd.Delete(t.Context(), "/registry/configmaps/default/damaged")
	require.NoError(t, err)
	awaitFromMemory(t, z.client, cache, []string{"v1/namespaces/default/configmaps"})
	z.expectFromMemory(maps)
}

func TestGatewayPassesOnAGroupForAsLongAsAnAPIServiceHandsItToAnotherServer(t *testing.T) {
	z, _ := startShown(t)
	widgets := z.defineWidgets("")
	z.write("POST", widgets, widget("stored"))
	z.expectFromMemory(widgets)
	watch := z.open(z.cache + widgets + "?watch=1&resourceVersion=" + z.revision())

	other := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", acceptJSON)
		fmt.Fprint(w, `{"apiVersion":"v1","kind":"APIResourceList","groupVersion":"shop.example/v1","servedBy":"other"}`)
	}))
	t.Cleanup(other.Close)
	z.write("POST", inDefault+"services", `{"metadata":{"name":"other"},"spec":{"type":"ExternalName","externalName":"127.0.0.1"}}`)
	service := "/apis/apiregistration.k8s.io/v1/apiservices/v1.shop.example"
	z.awaitOK(z.URL() + service)
	z.write("PATCH", service, `{"metadata":{"labels":null},"spec":{"insecureSkipTLSVerify":true,
		"service":{"namespace":"default","name":"other","port":`+other.URL[strings.LastIndex(other.URL, ":")+1:]+`}}}`)
	assert.Empty(t, z.open(z.cache+widgets).Header.Get(fromMemoryHeader), "right after the write")
	_, err := io.ReadAll(watch.Body)
	assert.NoError(t, err, "the watch goes on")
	harness.Eventually(t, func() error {
		if _, body := fetch(t, z.client, "GET", z.cache+widgets, ""); !strings.Contains(body, "servedBy") {
			return fmt.Errorf("the other server is not asked: %s", body)
		}
		return nil
	})

	z.write("DELETE", service, "")
	harness.Eventually(t, func() error {
		if z.open(z.cache+widgets).Header.Get(fromMemoryHeader) == "" {
			return fmt.Errorf("%s is still passed on", widgets)
		}
		return nil
	})
	z.expectFromMemory(widgets)
}

func TestGatewayGoesOnWithAListWhoseFirstPageHasLeftItsWindow(t *testing.T) {
	eachRelease(t, goOnWithOldLists)
}

func goOnWithOldLists(t *testing.T, release harness.Release) {
	z := newZoo(t, release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1))
	z.cache = z.StartCaches(1, "--window-age=3s")[0].HTTP
	for _, name := range []string{"a", "b", "c"} {
		z.write("POST", inDefault+"secrets", fmt.Sprintf(`{"metadata":{"name":%q}}`, name))
	}
	for _, list := range []string{inDefault + "secrets?limit=1", "/api/v1/secrets?limit=1"} {
		_, body := fetch(t, z.client, "GET", z.cache+list, "")
		next := fmt.Sprint(z.cache, list, "&continue=", at(decodeAll(body)[0], "metadata")["continue"])
		prompt, isFromMemory := z.answerOf(next)
		require.True(t, isFromMemory)
		z.write("PATCH", inDefault+"secrets/b", fmt.Sprintf(`{"stringData":{"list":%q}}`, list))
		harness.Eventually(t, func() error {
			// Each page keeps its revision in the window for another --window-age.
			time.Sleep(4 * time.Second)
			late, isFromMemory := z.answerOf(next)
			if require.Equal(t, prompt, late); isFromMemory {
				return fmt.Errorf("%s is still in the window", next)
			}
			return nil
		})
	}
}

func TestGatewayServesAKindOfSeveralPagesFromMemory(t *testing.T) {
	z, _ := startShown(t)
	etcd := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	for batch := range 210 {
		var puts []clientv3.Op
		for i := range 100 {
			name := fmt.Sprint("m", batch, "-", i)
			puts = append(puts, clientv3.OpPut("/registry/configmaps/default/"+name,
				fmt.Sprintf(`{"apiVersion":"v1","kind":"ConfigMap","metadata":{"name":%q,"namespace":"default"}}`, name)))
		}
		_, err := etcd.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
	}
	// A list of one namespace is passed on if the kind takes over 0.5 s to load. A wider one has to wait.
	z.expectFromMemory("/api/v1/configmaps?fieldSelector=metadata.namespace!=kube-system", inDefault+"configmaps")
}

func TestGatewayFollowsAKindAtAnotherKubeAPIServerWhenItsOwnFreezes(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	z.cache = z.StartCaches(1)[0].HTTP
	maps := inDefault + "configmaps"
	watch := json.NewDecoder(z.open(z.cache + maps + "?watch=1&resourceVersion=" + z.revision()).Body)
	// Whichever of the two shows the kind, it is frozen in one of the rounds.
	for round, frozen := range z.APIServers {
		frozen.Signal(syscall.SIGSTOP)
		code, body := fetch(t, z.client, "POST", z.APIServers[1-round].HTTP+maps, fmt.Sprintf(`{"metadata":{"name":"c%d"}}`, round), "Content-Type", acceptJSON)
		require.Equal(t, http.StatusCreated, code, body)
		assert.Equal(t, decodeAll(body)[0], z.nextEvent(watch).Object)
		frozen.Signal(syscall.SIGCONT)
		frozen.Await()
	}
}

// Two servers can show one version differently, and each GOAWAY makes the cache dial anew.
func TestGatewayAsksOnlyOneOfTheKubeAPIServersBehindABalancer(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2, "--goaway-chance=0.02"))
	cache := z.StartCaches(1)[0]
	cache.Crash()
	cache.Argv[slices.Index(cache.Argv, "--apiservers")+1] = harness.StartBalancer(t, z.APIServers)
	z.cache = cache.Launch().Await().HTTP
	// Each write to a service costs one exact list.
	services, writes := inDefault+"services", 200
	z.awaitOK(z.cache + services)
	lists := func() (counts []int) {
		for _, server := range z.APIServers {
			_, metrics := fetch(t, z.client, "GET", server.HTTP+"/metrics", "")
			count := 0
			for _, match := range exactListsOfServices.FindAllStringSubmatch(metrics, -1) {
				count += int(revisionIn(match[1]))
			}
			counts = append(counts, count)
		}
		return counts
	}
	before := lists()
	for i := range writes {
		z.write("PATCH", services+"/kubernetes", fmt.Sprintf(`{"metadata":{"annotations":{"step":"%d"}}}`, i))
	}
	z.awaitOK(z.cache + services)
	after := lists()
	asked := []int{after[0] - before[0], after[1] - before[1]}
	assert.Zero(t, slices.Min(asked), asked)
	assert.InDelta(t, writes, slices.Max(asked), 5, asked)
}

var exactListsOfServices = regexp.MustCompile(`(?m)^apiserver_request_total\{code="200".*,resource="services",.*verb="LIST".*\} (\d+)$`)

func TestGatewayKeepsTheChangesAfterAStateThatIsReadSlowly(t *testing.T) {
	z, usual := startShown(t)
	usual.Crash()
	z.cache = z.StartCaches(1, "--window-age=1s")[0].HTTP
	// 40 MB, which is more than the buffers on the way hold.
	const count, maps = 200, inDefault + "configmaps"
	for i := range count {
		z.write("POST", maps, fmt.Sprintf(`{"metadata":{"name":"c%d"},"data":{"pad":%q}}`, i, strings.Repeat("x", 200_000)))
	}
	z.write("POST", maps, `{"metadata":{"name":"s"}}`)
	z.write("POST", inDefault+"secrets", `{"metadata":{"name":"s"}}`)
	z.awaitFromMemory(maps)
	z.awaitFromMemory(inDefault + "secrets")
	slow := openStream(t, clientOver(t, z.ControlPlane, "http/1.1"), z.cache+maps+"?watch=1")
	sure(slow.Peek(1))
	z.write("PATCH", maps+"/s", `{"data":{"a":"b"}}`)
	// Another kind shows when the window would have moved on.
	for range 2 {
		resume := z.listedAt(inDefault + "secrets")
		harness.Eventually(t, func() error {
			if outcome := z.outcomeOf(inDefault+"secrets", z.open(resume)); outcome != "410" {
				return fmt.Errorf("an old resume still gets %s", outcome)
			}
			return nil
		})
	}
	sure(readAdded(slow, count+1))
	assert.Equal(t, "MODIFIED", z.nextEvent(json.NewDecoder(slow)).Type)
}
