package clients

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// httpWatcher is a client that starts from a streamed state, and resumes on any cache as docs/http-api.md says.
func (r *run) httpWatcher(number int, patient bool) func(context.Context, *rand.Rand) {
	rng := rand.New(rand.NewPCG(r.Seed, uint64(1000+number)))
	filter := Filter{Span: Pods}
	if number >= 2 {
		filter = randomFilter(rng, []Span{Pods, Pods, hotNamespace(rng), Quiet, Leased, keyIn(rng, Hot).Span(), hotNamespace(rng)}[number%7])
	}
	at := r.newPosition(fmt.Sprintf("HTTP watcher %d", number))
	return func(ctx context.Context, rng *rand.Rand) {
		w := Watch{Filter: filter, After: at.Load()}
		seconds := 1 + rng.IntN(8)
		if patient {
			seconds = int(patientWatch.Seconds())
		}
		limit := time.Duration(seconds+10) * time.Second
		if !patient && !r.settling.Load() {
			w.After = load.Pick(rng, w.After, w.After, w.After, w.After, 0, r.pastRevision(rng))
			limit = load.Pick(rng, limit, limit, time.Duration(rng.IntN(2000))*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		r.watchHTTP(ctx, rng, w, seconds, at, number%6 == 1)
	}
}

// watchHTTP makes one request, to any cache unless w names one.
func (r *run) watchHTTP(ctx context.Context, rng *rand.Rand, w Watch, seconds int, at *position, slow bool) {
	path, query := scope(w.Filter)
	query.Set("watch", "true")
	query.Set("allowWatchBookmarks", "true")
	query.Set("timeoutSeconds", strconv.Itoa(seconds))
	if w.After > 0 {
		query.Set("resourceVersion", strconv.FormatInt(w.After, 10))
	} else if rng.IntN(4) > 0 {
		query.Set("sendInitialEvents", "true")
		query.Set("resourceVersionMatch", "NotOlderThan")
		query.Set("resourceVersion", load.Pick(rng, "", "0", strconv.FormatInt(r.pastRevision(rng), 10)))
	}
	w.Exchange = Exchange{Server: cmp.Or(w.Server, load.Pick(rng, r.CacheHTTP...)), HTTP: true, Call: r.now()}
	response := r.send(ctx, load.Pick(rng, r.httpClients...), "HTTP watch", w.Server+path+"?"+query.Encode())
	if response == nil {
		return
	}
	defer response.Body.Close()
	r.follow(&w, response, at, func() {
		if slow {
			r.dawdle(ctx, rng)
		}
	})
	if w.After > 0 {
		keep(r, &r.record.Watches, w)
	}
}

// follow reads a stream to its end, keeping at on the last revision that it has all of. After 0 means that a state comes first.
func (r *run) follow(w *Watch, response *http.Response, at *position, pause func()) {
	body := bufio.NewReader(response.Body)
	var state []Item
	var stateBytes int
	last, safe := w.After, w.After
	for {
		pause()
		line, err := body.ReadBytes('\n')
		if err != nil {
			r.noteIfGarbled(w.Server, err)
			if w.Clean = err == io.EOF; w.Clean {
				at.Store(last)
				if len(line) > 0 {
					r.breach("%s ended a watch cleanly inside a line", w.Server)
				}
				if response.ProtoMajor == 1 && !response.Close {
					r.breach("%s did not say that it closes an HTTP/1.1 connection after a watch", w.Server)
				}
			}
			r.count(fmt.Sprintf("HTTP watch ended, cleanly %t", w.Clean))
			return
		}
		var event struct {
			Type   string
			Object struct {
				Object
				Code    int
				Message string
			}
		}
		if err := json.Unmarshal(line, &event); err != nil {
			r.breach("%s sent a line that is no event: %v", w.Server, err)
			return
		}
		object := event.Object
		revision := revisionOf(object.Metadata.ResourceVersion)
		closing := object.Metadata.Annotations["k8s.io/initial-events-end"] == "true"
		switch {
		case event.Type == "ERROR":
			r.count(fmt.Sprintf("HTTP watch ended with %d", object.Code))
			if object.Code == http.StatusGone {
				w.TooOld = r.now()
				at.Store(0)
			} else if object.Code != http.StatusTooManyRequests && object.Code != http.StatusGatewayTimeout {
				r.breach("%s ended a watch with %d %s", w.Server, object.Code, object.Message)
			}
			return
		case w.After == 0 && event.Type == "ADDED":
			state, stateBytes = append(state, r.objectItem(object.Object)), stateBytes+len(line)
			continue
		case w.After == 0 && event.Type == "BOOKMARK" && closing:
			r.count("streamed states")
			r.countGzipped("states", response, stateBytes)
			w.After, w.Return, safe = revision, r.now(), revision
			keep(r, &r.record.Reads, Read{Exchange: w.Exchange, Filter: w.Filter, Freshness: Consistent, Revision: revision, Items: state, Count: -1})
		case w.After == 0 || closing:
			r.breach("%s sent %s out of place, at revision %d", w.Server, event.Type, revision)
			return
		case event.Type == "BOOKMARK":
			w.Messages, safe = append(w.Messages, Message{At: r.now(), Progress: revision}), revision
		default:
			w.Messages = append(w.Messages, Message{At: r.now(), Events: []Event{{Type: event.Type, Item: r.objectItem(object.Object)}}})
			safe = max(safe, revision-1)
		}
		last = revision
		at.Store(safe)
	}
}
