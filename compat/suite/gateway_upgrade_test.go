package suite

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

const (
	configMaps = inDefault + "configmaps"
	csiDrivers = "/apis/storage.k8s.io/v1/csidrivers"
)

// awaitRemoval waits until the record of defaults has had a removal after `since`, and the cache serves these kinds past it.
func (z *zoo) awaitRemoval(since int64, kinds ...string) {
	harness.Eventually(z.t, func() error {
		z.open(z.cache + kinds[0])
		if record := z.recordOfDefaults(); record.Since == since || len(record.Defaults) > 1 {
			return errors.New("the old defaults are still in the record")
		}
		return nil
	})
	for _, kind := range kinds {
		z.awaitFromMemory(kind)
	}
}

func (z *zoo) relabelled(argv []string) []string {
	_, version := fetch(z.t, z.client, "GET", z.cache+"/version", "")
	return append(argv, fmt.Sprint("--version=", decodeAll(version)[0]["gitVersion"], "-vendor.2"))
}

func TestGatewayResumesOnlyTheKindsThatANewBuildShowsAsTheOldOneDid(t *testing.T) {
	z, cache := startShown(t, "--feature-gates=MaxUnavailableStatefulSet=false")
	sets, widgets := z.createStatefulSet(), z.defineWidgets("")
	z.write("POST", configMaps, `{"metadata":{"name":"s"}}`)
	z.write("POST", inDefault+"services", `{"metadata":{"name":"s"},"spec":{"ports":[{"port":80}]}}`)
	z.write("POST", csiDrivers, `{"metadata":{"name":"s"},"spec":{}}`)
	z.write("POST", widgets, widget("s"))
	z.awaitFromMemory(widgets)
	kinds := []string{sets, configMaps, inDefault + "services", csiDrivers, widgets}
	gate := func(isOn bool) func([]string) []string {
		return func(argv []string) []string {
			return append(argv, fmt.Sprint("--feature-gates=MaxUnavailableStatefulSet=", isOn))
		}
	}
	upgrade := func(argv []string) []string {
		return slices.Concat([]string{harness.Newest.Program("kube-apiserver")}, argv[1:])
	}
	for _, round := range []struct {
		name      string
		change    func([]string) []string
		stopCache func()
		expired   []string
	}{
		{"another gate", gate(true), nil, []string{sets}},
		{"the first gate again, and a crash of the cache", gate(false), cache.Crash, kinds},
		{"another release, and a restart of the cache", upgrade, cache.Terminate, []string{csiDrivers}},
	} {
		resumes := map[string]string{}
		for _, kind := range kinds {
			resumes[kind] = z.listedAt(kind)
		}
		since, server := z.recordOfDefaults().Since, z.APIServers[0]
		server.Crash()
		if round.stopCache != nil {
			round.stopCache()
		}
		server.Argv = round.change(server.Argv)
		server.Launch().Await()
		if round.stopCache != nil {
			cache.Launch().Await()
		}
		z.awaitRemoval(since, kinds...)
		for _, kind := range kinds {
			expected := map[bool]string{true: "410", false: "MODIFIED"}[slices.Contains(round.expired, kind)]
			assert.Equal(t, expected, z.outcomeOf(kind, z.open(resumes[kind])), "%s after %s", kind, round.name)
		}
	}
}

// A client at a later revision may have got those versions from the old build, through a cache that noted nothing.
func TestGatewayExpiresOnlyTheWatchesThatSelectAVersionWhichNoCacheHasCompared(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	sets, upgraded, old := z.createStatefulSet(), z.APIServers[0], z.APIServers[1]
	z.write("POST", configMaps, `{"metadata":{"name":"s","labels":{"a":"b"}}}`)
	behind := z.startCacheBefore(old.HTTP)
	z.listedAt(sets)
	early := z.listedAt(configMaps)
	oldDefaults := z.recordOfDefaults().Defaults[0]
	upgraded.Argv = z.relabelled(upgraded.Argv)
	upgraded.Crash()
	ahead := z.startCacheBefore(upgraded.Launch().Await().HTTP)
	early = strings.Replace(early, behind.HTTP, ahead.HTTP, 1)
	// The removal waits for a holder of the test's own, and so comes after all that follows.
	store, since := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...), z.recordOfDefaults().Since
	holder := defaultsKey + "-holder-1"
	sure(store.Put(t.Context(), holder, oldDefaults))
	z.listedAt(sets)
	z.listedAt(configMaps)
	// The old cache notes each kind by itself, once it has met the new defaults in the record.
	for _, kind := range []string{"v1-configmaps", "v1-statefulsets.apps"} {
		harness.Eventually(t, func() error {
			for _, note := range sure(store.Get(t.Context(), defaultsKey+"-v1-forms-"+kind)).Kvs {
				if strings.Contains(string(note.Value), oldDefaults) {
					return nil
				}
			}
			return errors.New("there is no note of " + kind)
		})
	}
	behind.Crash()
	z.write("POST", configMaps, `{"metadata":{"name":"uncompared"}}`)
	late, ofSets := z.listedAt(configMaps), z.listedAt(sets)
	openEarly, openLate := json.NewDecoder(z.open(early).Body), z.open(late)
	assert.Equal(t, "ADDED", z.nextEvent(openEarly).Type)
	sure(store.Delete(t.Context(), holder))
	z.awaitRemoval(since, configMaps, sets)

	// Of two open watches that both hold the new config map, one is known to have got it from the new build.
	assert.Equal(t, "410", z.outcomeOf(configMaps, openLate))
	assert.Equal(t, "MODIFIED", z.nextEvent(openEarly).Type)

	for selector, expected := range map[string]string{
		"": "410",
		"&fieldSelector=metadata.name%3Duncompared": "410",
		"&fieldSelector=metadata.name%3Ds":          "MODIFIED",
		"&labelSelector=a%3Db":                      "MODIFIED",
	} {
		assert.Equal(t, expected, z.outcomeOf(configMaps, z.open(late+selector)), selector)
	}
	assert.Equal(t, "ADDED", z.outcomeOf(configMaps, z.open(early)))
	// Whether both builds select a stateful set's replaced versions alike is not known.
	assert.Equal(t, "MODIFIED", z.outcomeOf(sets, z.open(ofSets)))
	assert.Equal(t, "410", z.outcomeOf(sets, z.open(ofSets+"&labelSelector=at")))
}

func TestGatewayEndsAnUpgradeOnceTheLastOldCacheHasLostItsKubeAPIServer(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2))
	upgraded, old := z.APIServers[0], z.APIServers[1]
	z.write("POST", configMaps, `{"metadata":{"name":"s"}}`)
	behind := z.startCacheBefore(old.HTTP)
	resume, since := z.listedAt(configMaps), z.recordOfDefaults().Since
	upgraded.Argv = z.relabelled(upgraded.Argv)
	upgraded.Crash()
	ahead := z.startCacheBefore(upgraded.Launch().Await().HTTP)
	z.listedAt(configMaps)
	old.Crash()
	z.awaitRemoval(since, configMaps)
	assert.Equal(t, "MODIFIED", z.outcomeOf(configMaps, z.open(strings.Replace(resume, behind.HTTP, ahead.HTTP, 1))))
}

// Nothing would make an informer list again that had got the new build's forms, if the upgrade were taken back.
func TestGatewayForwardsListsToTheRecordedBuildWhileOneIsReady(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2, "--feature-gates=MaxUnavailableStatefulSet=false"))
	sets, upgraded := z.createStatefulSet(), z.APIServers[1]
	z.cache = z.StartCaches(1)[0].HTTP
	z.listedAt(sets)
	upgraded.Crash()
	upgraded.Argv = append(upgraded.Argv, "--feature-gates=MaxUnavailableStatefulSet=true")
	upgraded.Launch().Await()
	// A read with an origin is always forwarded.
	showsNewDefault := func(path string) bool {
		_, body := fetch(t, z.client, "GET", z.cache+path, "", "Origin", "https://example.com")
		return strings.Contains(body, `"maxUnavailable":1`)
	}
	// Gets go to both, so the new one is in use. The cache may have yet to ask either for its defaults.
	harness.Eventually(t, func() error {
		var gets, lists int
		for range 20 {
			if showsNewDefault(sets + "/s") {
				gets++
			}
			// The two take turns, and this keeps them out of step with the requests.
			showsNewDefault(sets + "/s")
			if showsNewDefault(sets) {
				lists++
			}
		}
		if gets == 0 || lists > 0 {
			return fmt.Errorf("the new build answered %d gets and %d lists", gets, lists)
		}
		return nil
	})
}

// No kind is in use here, so only forwarded lists can bring a build into the record.
func TestGatewayRecordsEveryBuildThatHasAnsweredAForwardedList(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 2, "--feature-gates=MaxUnavailableStatefulSet=false"))
	sets, first, second := z.createStatefulSet(), z.APIServers[0], z.APIServers[1]
	second.Crash()
	z.cache = z.StartCaches(1)[0].HTTP
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	awaitRecordOf := func(form string, isSettled func(defaultsRecord) bool) {
		harness.Eventually(t, func() error {
			code, body := fetch(t, z.client, "GET", z.cache+sets, "", "Origin", "https://example.com")
			if code != http.StatusOK || !strings.Contains(body, form) {
				return fmt.Errorf("the list got %d: %s", code, body)
			}
			if sure(store.Get(t.Context(), defaultsKey)).Count == 0 || !isSettled(z.recordOfDefaults()) {
				return errors.New("the record does not tell of it")
			}
			return nil
		})
	}
	awaitRecordOf(`"partition":0}`, func(record defaultsRecord) bool { return len(record.Defaults) == 1 })
	second.Argv = append(second.Argv, "--feature-gates=MaxUnavailableStatefulSet=true")
	second.Launch().Await()
	first.Crash()
	awaitRecordOf(`"maxUnavailable":1`, func(record defaultsRecord) bool { return record.Since > 0 })
}
