package fleet

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"tidemark/audit/check"
	"tidemark/audit/load"
)

// watcher is a client that keeps up with some pods, across all its connections.
type watcher struct {
	selector
	position
	client         *http.Client
	wantsBookmarks bool
	// reached is the position's revision, for other goroutines.
	reached atomic.Int64
}

func (w *watcher) moveTo(at position) {
	w.position = at
	w.reached.Store(at.revision)
}

func (w *watcher) forget() { w.moveTo(position{}) }

// startWatchers starts the fleet. Each agent watches its node's pods, and every second one also a pod that never changes.
func (f *Fleet) startWatchers(crew *load.Crew) {
	add := func(by selector, client *http.Client) {
		w := &watcher{selector: by, client: client, wantsBookmarks: len(f.watchers)%41 != 1}
		f.watchers = append(f.watchers, w)
		crew.Repeat(time.Second, func(ctx context.Context, rng *rand.Rand) { f.keepUp(ctx, rng, w) })
	}
	for node := range f.Agents {
		machine := f.newMachine()
		if add(selecting(byNode, node), machine); f.machines%2 == 1 {
			add(selecting(byKey, (1+node/2%namespaces)*f.podsInNamespace()-1), machine)
		}
	}
	for i := range f.Agents / 80 {
		add(selecting(byKey, f.hotKey(hotKeys-1-i%2)), f.newMachine())
		if by := selecting(byNamespace, i%namespaces); i%4 == 0 {
			add(by.withColor(i/4%colors), f.newMachine())
		} else {
			add(by, f.newMachine())
		}
	}
	for color := range 2 {
		add(selecting(everything, 0), f.newMachine())
		add(selecting(everything, 0).withColor(color), f.newMachine())
	}
}

// keepUp gets a state if the watcher has none, by a list or as a stream, and then watches for as long as it can.
func (f *Fleet) keepUp(ctx context.Context, rng *rand.Rand, w *watcher) {
	s := f.choose(rng, f.front)
	if w.revision == 0 && (!w.wantsBookmarks || rng.IntN(2) == 0) {
		var options url.Values
		if w.scope == everything || rng.IntN(2) == 0 {
			options = url.Values{"limit": {"500"}}
		}
		got, ok := f.list(ctx, rng, w.client, s, w.selector, options)
		if !ok {
			return
		}
		w.moveTo(f.history.positionAfter(w.selector, got.revision))
	}
	isBroken := f.watch(ctx, w, s, time.Duration(60+rng.IntN(120))*time.Second)
	// So a cache's death brings both resumes and relists.
	if isBroken && w.scope != everything && rng.IntN(4) == 0 {
		w.forget()
	}
}

// sleeper is a client that comes back with a recent revision, and leaves again.
func (f *Fleet) sleeper() func(context.Context, *rand.Rand) {
	client := f.newMachine()
	return func(ctx context.Context, rng *rand.Rand) {
		by := load.Pick(rng, selecting(byNode, rng.IntN(f.Agents)), selecting(byKey, rng.IntN(f.Objects)), selecting(byNamespace, rng.IntN(namespaces)).withColor(rng.IntN(colors)))
		w := &watcher{selector: by, client: client, wantsBookmarks: true, position: f.history.positionAfter(by, f.recentRevision(rng))}
		f.watch(ctx, w, f.choose(rng, f.front), time.Second)
	}
}

// watch makes one request, and tells whether it was answered and its connection then broke.
func (f *Fleet) watch(ctx context.Context, w *watcher, s *server, length time.Duration) (isBroken bool) {
	ctx, cancel := context.WithTimeout(ctx, length+pageTimeout)
	defer cancel()
	path, query := f.request(w.selector)
	query.Set("watch", "true")
	query.Set("timeoutSeconds", strconv.Itoa(int(length.Seconds())))
	query.Set("allowWatchBookmarks", strconv.FormatBool(w.wantsBookmarks))
	if w.revision == 0 {
		query.Set("sendInitialEvents", "true")
		query.Set("resourceVersionMatch", "NotOlderThan")
	} else {
		query.Set("resourceVersion", strconv.FormatInt(w.revision, 10))
	}
	least := f.known.Load()
	response, code := f.get(ctx, w.client, s.url+path+"?"+query.Encode())
	if response == nil {
		if code == http.StatusGone {
			f.judgeTooOld(s.url, w, true, "as the response's status")
		}
		return false
	}
	defer response.Body.Close()
	if w.revision != 0 {
		f.count(countResumes, 1)
	}
	f.openWatches.Add(1)
	defer f.openWatches.Add(-1)
	initial := state{isForwarded: f.isForwarded(response)}
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return err != io.EOF
		}
		if !f.takeLine(s.url, w, line, &initial, least) {
			return false
		}
	}
}

// takeLine judges one line of a watch, and tells whether to read on. The initial state must be at revision least or later.
func (f *Fleet) takeLine(url string, w *watcher, line []byte, initial *state, least int64) bool {
	var e struct {
		Type   string
		Object object
	}
	if err := decodeJSON(line, &e); err != nil {
		f.fail(check.Conduct, "%s sent a line that is no event: %v", url, err)
		return false
	}
	revision, endsState := number(e.Object.Metadata.ResourceVersion), e.Object.Metadata.Annotations["k8s.io/initial-events-end"] == "true"
	switch {
	case e.Type == "ERROR" && e.Object.Code == http.StatusGone:
		f.judgeTooOld(url, w, true, e.Object.Message)
	case e.Type == "ERROR":
		f.count("watches ended with "+strconv.Itoa(e.Object.Code), 1)
	case w.revision == 0 && e.Type == "ADDED":
		initial.versions = append(initial.versions, f.judgeContents(url, &e.Object))
		return true
	case w.revision == 0 && endsState:
		f.judgeState(url, w.selector, state{revision, initial.versions, initial.isForwarded}, least)
		initial.versions = nil
		w.moveTo(f.history.positionAfter(w.selector, revision))
		return true
	case w.revision == 0 || endsState:
		f.fail(check.Conduct, "%s sent %s out of place, at revision %d", url, e.Type, revision)
	case e.Type == "BOOKMARK":
		return f.judgeBookmark(url, w, revision)
	default:
		return f.judgeEvent(url, w, event{e.Type, f.judgeContents(url, &e.Object)})
	}
	return false
}

// isUpToDate tells whether a watcher has every event through a revision. One that is promised bookmarks must have reached it.
func (f *Fleet) isUpToDate(w *watcher, revision int64) bool {
	reached := w.reached.Load()
	if reached == 0 || w.wantsBookmarks && !f.Kubernetes {
		return reached >= revision
	}
	at := f.history.positionAfter(w.selector, reached)
	next, exists := f.history.owed(w.selector, &at)
	return !exists || next.revision > revision
}
