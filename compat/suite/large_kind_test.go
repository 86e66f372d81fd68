package suite

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"tidemark/compat/internal/fleet"
	"tidemark/compat/internal/harness"
)

const comparisonKey = "/registry/tidemark%compared-pods"

// sometimesDefaulted are pods of which one version in a hundred is stored without a default that kube-apiserver adds.
type sometimesDefaulted struct{ movingPods }

func (p sometimesDefaulted) Object(pod, serial int) fleet.Stored {
	object := p.movingPods.Object(pod, serial).(*corev1.Pod)
	if (pod+serial)%100 == 0 {
		object.Spec.DNSPolicy = ""
	}
	return object
}

func checksumsOfPods(t *testing.T, api kubernetes.Interface) map[string]uint32 {
	list, err := api.CoreV1().Pods("").List(harness.Context(t), metav1.ListOptions{})
	require.NoError(t, err)
	checksums := map[string]uint32{}
	for _, pod := range list.Items {
		encoded, _ := pod.Marshal()
		checksums[pod.Name] = crc32.ChecksumIEEE(encoded)
	}
	return checksums
}

func TestGatewayStartsALargeKindWithNoListAndStillServesOnlyWhatWasShown(t *testing.T) {
	z, server := startShown(t, "--request-timeout=15m")
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	pods := fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 11_000, Nodes: 30}
	writer := z.loadedWriter(sometimesDefaulted{movingPods{pods}}, pods.Seed)
	expectSamePods := func(lists int) {
		theirs, ours := checksumsOfPods(t, z.podClient(z.URL())), checksumsOfPods(t, z.podClient(z.cache))
		require.Len(t, ours, len(theirs))
		for name, checksum := range theirs {
			require.Equal(t, checksum, ours[name], name)
		}
		z.expectFromMemory("/api/v1/namespaces/team-0000/pods")
		require.Equal(t, lists, strings.Count(server.Log(), `listed a kind resource="pods"`))
	}
	var note map[string]any
	awaitNote := func() {
		after, stop := writer.Ledger.Newest(), writer.Churn(t.Context(), 100)
		harness.Eventually(t, func() error {
			found, err := store.Get(t.Context(), comparisonKey)
			if err != nil || found.Count == 0 || found.Kvs[0].ModRevision < after {
				return fmt.Errorf("there is no new note: %w", err)
			}
			return json.Unmarshal(found.Kvs[0].Value, &note)
		})
		_, err := stop()
		require.NoError(t, err)
	}
	expectSamePods(1)

	// Few changes during the outage are fetched, and many are replayed.
	for _, writes := range []int64{20, 3000} {
		awaitNote()
		assert.InDelta(t, 110, len(note["unlike"].([]any)), 60)
		server.Crash()
		z.writeMore(writer, writes)
		server.Launch().Await()
		expectSamePods(1)
	}

	server.Crash()
	note["scope"], note["unlike"] = "another "+note["scope"].(string), []string{}
	otherRelease, _ := json.Marshal(note)
	_, err := store.Put(t.Context(), comparisonKey, string(otherRelease))
	require.NoError(t, err)
	server.Launch().Await()
	expectSamePods(2)
}

func TestGatewayTakesALongPastFromTheCacheThatReplayedItOrElseReplaysItself(t *testing.T) {
	z, first := startShown(t, "--request-timeout=15m")
	caches := append(z.StartCaches(2, "--gzip=always", "--window-age=15m"), first)
	pods := movingPods{fleet.Population{Seed: uint64(time.Now().UnixNano()), Pods: 3000, Nodes: 30}}
	writer := z.loadedWriter(pods, pods.Seed)
	z.awaitOK(z.cache + inDefault + "pods")
	for _, cache := range caches {
		cache.Crash()
	}
	after := writer.Ledger.Newest()
	z.writeMore(writer, 22_000)
	z.mark("last")
	expected := eventsUntil(t, z.podClient(z.URL()), after, "last")

	stop := writer.Churn(t.Context(), 300)
	defer stop()
	takesItFromAnother := func(cache *harness.Server) bool {
		cache.Launch().Await()
		// A cache judges by the latest writes how busy a kind is.
		began := writer.Ledger.Newest()
		require.Eventually(t, func() bool { return writer.Ledger.Newest() > began+50 }, harness.Patience, 20*time.Millisecond)
		requireSameEvents(t, expected, eventsUntil(t, z.podClient(cache.HTTP), after, "last"))
		return strings.Contains(cache.Log(), "took a kind's past from another cache")
	}
	assert.False(t, takesItFromAnother(caches[0]))
	assert.True(t, takesItFromAnother(caches[1]))
	caches[0].Crash()
	assert.False(t, takesItFromAnother(caches[2]))
}
