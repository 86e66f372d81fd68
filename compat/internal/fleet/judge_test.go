package fleet

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/tools/cache"
)

func podAt(revision int64) *corev1.Pod {
	return &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "a", ResourceVersion: fmt.Sprint(revision)}}
}

// readerThatSaw has a key that was written at 1 and 2, deleted at 3 and written at 4. Write N and delivery N came at second N.
func readerThatSaw(t *testing.T, holds *corev1.Pod, revisions ...int64) *Reader {
	ledger := &Ledger{}
	ledger.Put(podAt(1))
	ledger.Put(podAt(2))
	ledger.Delete("a", 3)
	ledger.Put(podAt(4))
	for i := range ledger.entries {
		ledger.entries[i].At = time.Unix(int64(i+1), 0)
	}
	r := &Reader{ledger: ledger, keys: []string{"a"}, informer: cache.NewSharedIndexInformer(nil, holds, 0, nil)}
	require.NoError(t, r.informer.GetStore().Add(holds))
	for i, revision := range revisions {
		r.deliveries = append(r.deliveries, delivery{time.Unix(int64(i+1), 0), "a", revision})
	}
	return r
}

func TestCheckFindsEachKindOfWrongAnswer(t *testing.T) {
	altered := podAt(4)
	altered.Spec.NodeName = "elsewhere"
	assert.NoError(t, readerThatSaw(t, podAt(4), 2, 0, 4).Check())
	assert.Error(t, readerThatSaw(t, altered, 2, 0, 4).Check(), "wrong contents")
	assert.Error(t, readerThatSaw(t, podAt(2), 1, 2).Check(), "stale")
	assert.Error(t, readerThatSaw(t, podAt(4), 1, 0, 4).Check(), "a gap")
	assert.Error(t, readerThatSaw(t, podAt(4), 2, 2, 0, 4).Check(), "a duplicate")

	stray := readerThatSaw(t, podAt(4), 4)
	stray.deliver("b", 4)
	assert.Error(t, stray.Check(), "a key that it did not select")

	relisted := func(r *Reader) *Reader { r.loads = make([]time.Time, 2); return r }
	assert.NoError(t, relisted(readerThatSaw(t, podAt(4), 1, 1, 4)).Check())
	assert.Error(t, relisted(readerThatSaw(t, podAt(4), 2, 1, 4)).Check(), "going back")
}

func TestAfterAnUpgradeOnlyTheNewFormPassesUnlessTheOldStaysValid(t *testing.T) {
	newForm, neither := podAt(4), podAt(4)
	newForm.Spec.SchedulerName, neither.Spec.NodeName = "default", "elsewhere"
	check := func(holds *corev1.Pod, oldStaysValid bool) error {
		r := readerThatSaw(t, holds, 4)
		assert.False(t, r.ledger.ChangeForm(podAt(4), oldStaysValid), "the same form")
		assert.False(t, r.ledger.ChangeForm(podAt(5), oldStaysValid), "a revision that was not written")
		assert.True(t, r.ledger.ChangeForm(newForm, oldStaysValid))
		return r.Check()
	}
	assert.NoError(t, check(newForm, false))
	assert.Error(t, check(podAt(4), false))
	assert.NoError(t, check(newForm, true))
	assert.NoError(t, check(podAt(4), true))
	assert.Error(t, check(neither, true))
}

func TestCheckCallsAReaderBehindOnlyIfNothingIsWrong(t *testing.T) {
	assert.ErrorIs(t, readerThatSaw(t, podAt(2), 1, 2).Check(), ErrBehind)
	assert.ErrorIs(t, readerThatSaw(t, podAt(4), 1, 2).Check(), ErrBehind, "only the handler is")
	altered := podAt(2)
	altered.Spec.NodeName = "elsewhere"
	stray := readerThatSaw(t, podAt(2), 1, 2)
	stray.deliver("b", 4)
	for name, reader := range map[string]*Reader{"contents": readerThatSaw(t, altered, 1, 2), "a gap": readerThatSaw(t, podAt(4), 1, 0), "a stray": stray} {
		require.Error(t, reader.Check(), name)
		assert.NotErrorIs(t, reader.Check(), ErrBehind, name)
	}
}

func TestADelayCountsFromTheWriteAndNotForAVersionThatComesAgain(t *testing.T) {
	r := readerThatSaw(t, podAt(2), 1, 2, 2)
	for i := range r.deliveries {
		r.deliveries[i].at = time.Now().Add(time.Duration(i) * time.Hour)
	}
	longest, _ := r.LongestDelay(time.Time{})
	assert.Equal(t, time.Hour, longest.Round(time.Hour))
	longest, _ = r.LongestDelay(time.Now())
	assert.Zero(t, longest)
}

func TestFreshnessNeedsAnOpenWatchAndEveryEarlierChange(t *testing.T) {
	second := func(n int64) time.Time { return time.Unix(n, 0) }
	for name, c := range map[string]struct {
		watch watch
		want  time.Time
	}{
		"waits for the floor":   {watch{asked: second(2), opened: second(1)}, second(2)},
		"waits for a deletion":  {watch{asked: second(3), opened: second(1)}, second(3)},
		"waits for the watch":   {watch{asked: second(2), opened: second(9)}, second(9)},
		"never got there":       {watch{asked: second(4), opened: second(1)}, time.Time{}},
		"the watch ended first": {watch{asked: second(3), opened: second(1), ended: second(2)}, time.Time{}},
		"the watch failed":      {watch{asked: second(2), opened: second(9), ended: second(9).Add(time.Millisecond)}, time.Time{}},
	} {
		r := readerThatSaw(t, podAt(2), 1, 2, 0)
		r.watches = []watch{c.watch}
		at, _ := r.FreshAt(second(0), second(60))
		assert.Equal(t, c.want, at, name)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestAWriteDuringAHeldDialIsOneThatTheClientMustReach(t *testing.T) {
	r := &Reader{ledger: &Ledger{}}
	held := observer{roundTripper(func(request *http.Request) (*http.Response, error) {
		r.ledger.Put(podAt(7))
		httptrace.ContextClientTrace(request.Context()).WroteHeaders()
		return &http.Response{StatusCode: http.StatusOK}, nil
	})}
	_, err := held.RoundTrip(httptest.NewRequestWithContext(context.WithValue(t.Context(), readerKey{}, r), "GET", "/?watch=1", nil))
	require.NoError(t, err)
	assert.EqualValues(t, 7, r.ledger.newestAt(r.watches[0].asked))
}
