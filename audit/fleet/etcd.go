package fleet

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/audit/check"
	"tidemark/audit/load"
)

// rangeOf reads and judges a namespace or all pods over etcd's API, in pages of one snapshot.
func (f *Fleet) rangeOf(ctx context.Context, s *server, by selector) (revision int64, ok bool) {
	const pageSize = 5000
	least, from := f.known.Load(), prefixOf(by)
	var got state
	for more := true; more; {
		page, err := s.etcd.Get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefixOf(by))), clientv3.WithLimit(pageSize), clientv3.WithRev(got.revision))
		if err != nil {
			return 0, false
		}
		if more = page.More; got.revision == 0 {
			got.revision = page.Header.Revision
		}
		for _, kv := range page.Kvs {
			got.versions, from = append(got.versions, f.judgeStored(s.url, kv)), string(kv.Key)+"\x00"
		}
	}
	f.judgeState(s.url, by, got, least)
	return got.revision, true
}

func prefixOf(by selector) string {
	if by.scope == byNamespace {
		return podsPrefix + namespaceName(by.number) + "/"
	}
	return podsPrefix
}

// etcdWatcher takes the watch of a namespace from server to server.
func (f *Fleet) etcdWatcher(namespace int) func(context.Context, *rand.Rand) {
	w := &watcher{selector: selecting(byNamespace, namespace)}
	return func(ctx context.Context, rng *rand.Rand) {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(5+rng.IntN(30))*time.Second)
		defer cancel()
		s := load.Pick(rng, f.etcdPorts...)
		if w.revision == 0 || rng.IntN(4) == 0 {
			revision, ok := f.rangeOf(ctx, s, w.selector)
			if !ok {
				return
			}
			w.moveTo(f.history.positionAfter(w.selector, revision))
		}
		options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithRev(w.revision + 1), clientv3.WithPrevKV(), clientv3.WithProgressNotify()}
		for response := range s.etcd.Watch(ctx, prefixOf(w.selector), options...) {
			if !f.takeResponse(s.url, w, response) {
				return
			}
		}
	}
}

// takeResponse judges one response of a watch, and tells whether to read on.
func (f *Fleet) takeResponse(url string, w *watcher, response clientv3.WatchResponse) bool {
	if response.CompactRevision != 0 {
		f.judgeTooOld(url, w, false, "compacted")
	}
	if response.Err() != nil {
		return false
	}
	// A server that lags gives its own progress, which says nothing new.
	if response.IsProgressNotify() && response.Header.Revision > w.revision {
		return f.judgeBookmark(url, w, response.Header.Revision)
	}
	for _, e := range response.Events {
		got := event{"MODIFIED", f.judgeStored(url, e.Kv)}
		switch {
		case e.IsCreate():
			got.kind = "ADDED"
		case e.PrevKv == nil:
			f.fail(check.Stream, "%s sent no previous value with %+v", url, got.version)
		case e.Type == clientv3.EventTypeDelete:
			got.kind, got.token = "DELETED", f.judgeStored(url, e.PrevKv).token
		}
		if !f.judgeEvent(url, w, got) {
			return false
		}
	}
	return true
}
