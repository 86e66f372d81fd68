package fleet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"tidemark/audit/check"
	"tidemark/audit/load"
	"tidemark/audit/record"
)

const (
	// writePeriod is the mean time between one writer's writes.
	writePeriod  = 200 * time.Millisecond
	writeTimeout = 3 * time.Second
	// A quarter of all writes go to hotKeys pods.
	hotKeys = 8
)

// write is the versions that one request makes, without their revision. It is all puts, or the deletion of a run of keys.
type write struct {
	versions []version
	outcome  record.Outcome
	revision int64
}

func (w *write) isDeletion() bool { return w.versions[0].token == 0 }

func (f *Fleet) writers() int {
	return int(time.Duration(f.WritesPerSecond) * writePeriod / time.Second)
}

func (s Size) hotKey(rank int) int { return (rank*7919 + 13) % s.Objects }

// changingPods is how many of a namespace's pods are written after the fill. The last tenth never is.
func (s Size) changingPods() int { return s.podsInNamespace() * 9 / 10 }

func (f *Fleet) putOf(first, count int) (w write) {
	for key := first; key < min(first+count, f.Objects); key++ {
		w.versions = append(w.versions, version{key: key, token: f.tokens.Add(1)})
	}
	return w
}

func deletionOf(first, count int) (w write) {
	for key := first; key < first+count; key++ {
		w.versions = append(w.versions, version{key: key})
	}
	return w
}

// fill writes every pod. It keeps pace with the witnesses, so that no compaction overtakes them.
func (f *Fleet) fill() error {
	const together, limit = 50, 10 * time.Minute
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var fillers errgroup.Group
	fillers.SetLimit(8)
	for first := 0; first < f.Objects; first += together {
		fillers.Go(func() error {
			for turn := first; ctx.Err() == nil; turn++ {
				isWitnessed := f.history.head.Load()+together > f.known.Load()
				if isWitnessed && f.writeOverEtcd(f.members[turn%len(f.members)], f.putOf(first, together)) {
					return nil
				}
				load.Sleep(ctx, 100*time.Millisecond)
			}
			return fmt.Errorf("the store was not filled within %v", limit)
		})
	}
	return fillers.Wait()
}

// writeSomething writes one key, or now and then several, which neither kube-apiserver nor an HTTP request does.
func (f *Fleet) writeSomething(rng *rand.Rand, client *http.Client) {
	firstOfNamespace := rng.IntN(namespaces) * f.podsInNamespace()
	key := firstOfNamespace + rng.IntN(f.changingPods())
	if rng.IntN(4) == 0 {
		key = f.hotKey(min(rng.IntN(hotKeys), rng.IntN(hotKeys)))
	}
	var w write
	switch draw, maySpan := rng.IntN(100_000), !f.Kubernetes && !f.WritesOverHTTP; {
	case draw < 3 && maySpan:
		w = deletionOf(firstOfNamespace, f.changingPods())
	case draw < 2000 && maySpan:
		w = f.putOf(key, 2+rng.IntN(3))
	case draw < 97_000:
		w = f.putOf(key, 1)
	default:
		w = deletionOf(key, 1)
	}
	if f.WritesOverHTTP {
		f.writeOverHTTP(client, f.choose(rng, f.front), w)
	} else {
		f.writeOverEtcd(f.choose(rng, f.etcdPorts), w)
	}
}

// send makes one write, notes its outcome, and tells whether it was acknowledged.
func (f *Fleet) send(s *server, w write, request func(context.Context) (record.Outcome, int64)) bool {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	known := f.known.Load()
	s.writing.Add(1)
	w.outcome, w.revision = request(ctx)
	s.writing.Add(-1)
	// The deletion of a pod that is absent makes no revision.
	if w.outcome == record.Acknowledged && (w.revision < known || w.revision == known && !w.isDeletion()) {
		f.fail(check.Fresh, "%s acknowledged a write at revision %d, but %d was known before it was sent", s.url, w.revision, known)
	}
	load.Raise(&f.known, w.revision)
	f.history.noteArrival(w.revision)
	f.count(map[record.Outcome]string{record.Acknowledged: countAcknowledged, record.Unknown: countUnknown, record.Refused: "writes refused"}[w.outcome], 1)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writes = append(f.writes, w)
	return w.outcome == record.Acknowledged
}

func (f *Fleet) writeOverEtcd(s *server, w write) bool {
	var ops []clientv3.Op
	if w.isDeletion() {
		last := w.versions[len(w.versions)-1]
		ops = append(ops, clientv3.OpDelete(f.storedKey(w.versions[0].key), clientv3.WithRange(f.storedKey(last.key)+"\x00")))
	} else {
		for _, v := range w.versions {
			encode := record.InProtobuf
			if !f.Kubernetes && v.token%3 != 0 {
				encode = inJSON
			}
			ops = append(ops, clientv3.OpPut(f.storedKey(v.key), string(encode(f.pod(v)))))
		}
	}
	return f.send(s, w, func(ctx context.Context) (record.Outcome, int64) {
		response, err := s.etcd.Txn(ctx).Then(ops...).Commit()
		switch {
		case err == nil:
			return record.Acknowledged, response.Header.Revision
		case load.IsRefusal(err):
			return record.Refused, 0
		}
		return record.Unknown, 0
	})
}

// writeOverHTTP patches a pod, or creates it if it is missing. A deletion's answer need not give its revision, so it counts as unknown.
func (f *Fleet) writeOverHTTP(client *http.Client, s *server, w write) bool {
	v := w.versions[0]
	path, _ := f.request(selecting(byKey, v.key))
	pods, body := s.url+path, inJSON(f.pod(v))
	return f.send(s, w, func(ctx context.Context) (record.Outcome, int64) {
		if w.isDeletion() {
			exchange(ctx, client, http.MethodDelete, pods+"/"+podName(v.key), "json", nil)
			return record.Unknown, 0
		}
		code, answer := exchange(ctx, client, http.MethodPatch, pods+"/"+podName(v.key), "merge-patch+json", body)
		if code == http.StatusNotFound {
			code, answer = exchange(ctx, client, http.MethodPost, pods, "json", body)
		}
		f.count(fmt.Sprint("writes over HTTP: ", code), 1)
		switch code {
		case http.StatusOK, http.StatusCreated:
			return record.Acknowledged, f.judgeContents(s.url, &answer).revision
		case 0, http.StatusGatewayTimeout:
			return record.Unknown, 0
		case http.StatusConflict, http.StatusTooManyRequests:
		default:
			f.fail(check.Conduct, "%s refused a good write with %d: %s", s.url, code, answer.Message)
		}
		return record.Refused, 0
	})
}

// exchange gives the code 0 if no whole answer came.
func exchange(ctx context.Context, client *http.Client, method, url, contentType string, body []byte) (code int, answer object) {
	request, _ := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/"+contentType)
	response, err := client.Do(request)
	if err != nil {
		return 0, answer
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, answer
	}
	_ = decodeJSON(body, &answer) // If it fails, the answer has no pod's contents.
	return response.StatusCode, answer
}

// judgeWrites demands that every acknowledged write is in the history, and that every change is one that was sent and not refused.
func (f *Fleet) judgeWrites() {
	allowed := map[version]int{}
	for _, w := range f.writes {
		for _, v := range w.versions {
			if w.outcome != record.Refused {
				allowed[v]++
			}
			if w.outcome != record.Acknowledged {
				continue
			}
			stored := f.history.snapshot(selecting(byKey, v.key), w.revision)
			if v.revision = w.revision; w.isDeletion() != (len(stored) == 0) || len(stored) > 0 && stored[0] != v {
				f.fail(check.Durable, "%+v was acknowledged, but at that revision the store has %+v", v, stored)
			}
		}
	}
	for _, c := range f.history.changesOf(group{scope: everything}) {
		sent := version{key: c.after.key, token: c.after.token}
		if allowed[sent]--; allowed[sent] < 0 {
			f.fail(check.Durable, "the store has %+v, which was refused, applied twice or never sent", c.after)
		}
	}
}
