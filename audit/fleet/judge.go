package fleet

import (
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	"tidemark/audit/check"
	"tidemark/audit/load"
)

// The entries of the tally from which the verdict is made.
const (
	countAcknowledged = "writes acknowledged"
	countUnknown      = "writes of unknown outcome"
	countStates       = "states checked"
	countObjects      = "objects in states"
	countEvents       = "events checked"
	countBookmarks    = "bookmarks checked"
	countResumes      = "resumes"
	countTooOld       = "watches too old"
	countFromMemory   = "answers from memory"
)

func (f *Fleet) fail(promise check.Promise, format string, arguments ...any) {
	violation := fmt.Sprintf(format, arguments...)
	f.Log.Printf("%s is broken: %s", promise, violation)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.violations[promise] = append(f.violations[promise], violation)
}

func (f *Fleet) count(what string, more int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tally[what] += more
}

func (f *Fleet) counted(what string) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.tally[what]
}

// witnessed waits until the history has a revision that a client was shown. If it never does, Run reports that.
func (f *Fleet) witnessed(revision int64) bool {
	load.Raise(&f.awaited, revision)
	if f.history.head.Load() >= revision {
		return true
	}
	select {
	case <-f.history.reaching(revision):
		return true
	case <-f.witnesses.Ctx.Done():
		return false
	}
}

// judgeContents gives the version that a server sent over HTTP.
func (f *Fleet) judgeContents(url string, o *object) version {
	v, isSound := f.versionOf(o)
	if !isSound {
		f.fail(check.Snapshot, "%s sent a pod that nobody wrote: %.400s", url, fmt.Sprintf("%+v", *o))
	} else if f.Kubernetes && o.Spec.DNSPolicy != string(corev1.DNSClusterFirst) {
		f.fail(check.Shown, "%s sent %+v without kube-apiserver's defaults", url, v)
	}
	return v
}

// state is a whole list, or the initial state of a watch.
type state struct {
	revision int64
	versions []version
	// isForwarded marks kube-apiserver's own, which may come in any order.
	isForwarded bool
}

// judgeState demands that a state is the store's snapshot at its revision, and that this is no lower than least.
func (f *Fleet) judgeState(url string, by selector, got state, least int64) {
	if got.revision < least {
		f.fail(check.Fresh, "%s gave %v at revision %d, but %d was known before it was asked", url, by, got.revision, least)
	}
	if !f.witnessed(got.revision) {
		return
	}
	load.Raise(&f.known, got.revision)
	f.count(countStates, 1)
	f.count(countObjects, len(got.versions))
	if got.isForwarded {
		slices.SortFunc(got.versions, compareKeys)
	}
	if have, want := got.versions, f.history.snapshot(by, got.revision); !slices.Equal(have, want) {
		for len(have) > 0 && len(want) > 0 && have[0] == want[0] {
			have, want = have[1:], want[1:]
		}
		f.fail(check.Snapshot, "%s gave %v at revision %d with %+v where %+v belongs", url, by, got.revision, have[:min(1, len(have))], want[:min(1, len(want))])
	}
}

// judgeEvent moves a watcher past an event, if that is the one that it was owed.
func (f *Fleet) judgeEvent(url string, w *watcher, got event) bool {
	if !f.witnessed(got.revision) {
		return false
	}
	if want, _ := f.history.owed(w.selector, &w.position); got != want {
		f.fail(check.Stream, "%s sent %+v to a watcher of %v at revision %d, but next is %+v", url, got, w.selector, w.revision, want)
		w.forget()
		return false
	}
	load.Raise(&f.known, got.revision)
	f.count(countEvents, 1)
	w.moveTo(position{got.revision, w.passed + 1})
	return true
}

// judgeBookmark moves a watcher to a bookmark, if that skips no event and does not go back.
func (f *Fleet) judgeBookmark(url string, w *watcher, revision int64) bool {
	// A cache that sends a client on repeats the client's own revision, even if it has only part of that.
	if revision == w.revision {
		return true
	}
	if !f.witnessed(revision) {
		return false
	}
	if next, exists := f.history.owed(w.selector, &w.position); revision < w.revision || exists && next.revision <= revision {
		f.fail(check.Stream, "%s sent the bookmark %d to a watcher of %v at revision %d, whose next event is %+v", url, revision, w.selector, w.revision, next)
		w.forget()
		return false
	}
	f.count(countBookmarks, 1)
	w.moveTo(position{revision, w.passed})
	return true
}

// judgeTooOld makes a watcher list again, and demands that its position was old or no point to resume from.
func (f *Fleet) judgeTooOld(url string, w *watcher, isHTTP bool, message string) {
	defer w.forget()
	f.count(countTooOld, 1)
	if w.revision == 0 || isHTTP && f.history.splits(w.selector, w.revision) {
		return
	}
	age := f.history.age(w.revision).Round(time.Millisecond)
	report := fmt.Sprintf("%s called revision %d of %v ago too old for %v: %s", url, w.revision, age, w.selector, message)
	if age < f.Resumable {
		f.fail(check.Resumes, "%s", report)
	} else {
		f.Log.Println(report)
	}
}

func (f *Fleet) verdict() check.Verdict {
	v := check.Verdict{
		Violations: f.violations, Revisions: int(f.history.head.Load() - f.history.base), Acknowledged: f.counted(countAcknowledged),
		Unknown: f.counted(countUnknown), Reads: f.counted(countStates), Events: f.counted(countEvents), Progress: f.counted(countBookmarks),
	}
	v.Fleet.Watchers, v.Fleet.Objects, v.Fleet.Resumes, v.Fleet.TooOld = len(f.watchers), f.counted(countObjects), f.counted(countResumes), f.counted(countTooOld)
	if slices.Sort(f.writeRates); len(f.writeRates) > 0 {
		v.Fleet.MedianWrites = f.writeRates[len(f.writeRates)/2]
	}
	if len(f.writeRates) == 0 || slices.Max(f.writeRates) < f.WritesPerSecond/20 {
		f.fail(check.Conclusive, "in no second of the faults was a twentieth of the offered writes acknowledged")
	}
	if min(v.Reads, v.Events, v.Progress, v.Fleet.Resumes, f.counted(countFromMemory)) == 0 {
		f.fail(check.Conclusive, "the run lacks reads, events, bookmarks, resumes or answers from memory")
	}
	return v
}
