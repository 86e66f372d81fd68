package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	core "k8s.io/api/core/v1"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

const editedPods = 24

// editing has clients write over HTTP, with all caches and edges at once.
type editing struct {
	*run
	lastSeen sync.Map // By name: the Pod that the next request builds on.
}

func (r *run) recordEdits(during func()) {
	e := &editing{run: r}
	r.record.Edited = &Edited{Changes: map[int64]Change{}, EtcdRestarts: r.EtcdRestarts}
	witnesses, editors := r.crews.New(), r.crews.New()
	for _, s := range r.servers[:len(r.Stores)] {
		after := r.record.Base
		witnesses.Repeat(50*time.Millisecond, func(ctx context.Context, _ *rand.Rand) { e.witness(ctx, s, &after) })
	}
	// Each server has editors of its own, so that requests are waiting at it when it thaws or is cut off.
	for i := range writers {
		editors.Repeat(writers*time.Second/time.Duration(r.WritesPerSecond), func(_ context.Context, rng *rand.Rand) {
			e.send(load.Pick(rng, r.httpClients...), e.draw(rng, r.CacheHTTP[i%len(r.CacheHTTP)]))
		})
	}
	during()
	editors.Stop()
	await := r.awaiter()
	for _, url := range r.CacheHTTP {
		await("a write through "+url, func() bool {
			name := fmt.Sprint("last-", r.values.Add(1))
			return e.send(r.httpClients[0], Edit{Exchange: Exchange{Server: url}, Action: Create, Name: name, Text: name}) == http.StatusCreated
		})
	}
	await("the witnesses", func() bool { return r.witnessed.Load() >= r.acknowledged.Load() })
	witnesses.Stop()
}

func (e *editing) draw(rng *rand.Rand, url string) Edit {
	edit := Edit{
		Exchange: Exchange{Server: url, HTTP: true},
		Action:   load.Pick(rng, Create, Update, Update, Update, Append, Append, Append, Annotate, Annotate, Annotate, Look, load.Pick(rng, Remove, Look)),
		Name:     fmt.Sprint("pod-", rng.IntN(1+rng.IntN(editedPods))),
		Text:     fmt.Sprint(e.values.Add(1)),
	}
	seen, _ := e.lastSeen.LoadOrStore(edit.Name, Pod{Revision: 1})
	edit.If = seen.(Pod).Revision
	if edit.Action == Annotate && rng.IntN(2) == 0 {
		edit.Text = seen.(Pod).Note
	}
	return edit
}

func requestFor(edit Edit) (method, path, contentType, body string) {
	const pods, object = "/api/v1/namespaces/edited/pods", `{"metadata":{"name":%q,"resourceVersion":"%d"},"spec":{"containers":[{"name":"c","args":[%q]}]}}`
	switch path = pods + "/" + edit.Name; edit.Action {
	case Create:
		return "POST", pods, "json", fmt.Sprintf(object, edit.Name, 0, edit.Text)
	case Update:
		return "PUT", path, "json", fmt.Sprintf(object, edit.Name, edit.If, edit.Text)
	case Append:
		return "PATCH", path, "json-patch+json", fmt.Sprintf(`[{"op":"add","path":"/spec/containers/0/args/-","value":%q}]`, edit.Text)
	case Annotate:
		return "PATCH", path, "merge-patch+json", fmt.Sprintf(`{"spec":{"hostname":%q}}`, edit.Text)
	case Remove:
		return "DELETE", path, "json", fmt.Sprintf(`{"preconditions":{"resourceVersion":"%d"}}`, edit.If)
	}
	return "GET", path, "json", ""
}

// send records the edit, and gives its status code, or 0 if no whole answer came.
func (e *editing) send(client *http.Client, edit Edit) int {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	method, path, contentType, body := requestFor(edit)
	// The server mostly gives up first, and so has to say whether the write may have happened.
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprint(edit.Server, path, "?timeout=", requestTimeout*3/4), strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Content-Type", "application/"+contentType)
	edit.Call = e.now()
	var answer []byte
	response, err := client.Do(request)
	if err == nil {
		defer response.Body.Close()
		if answer, err = io.ReadAll(response.Body); err == nil {
			edit.Code = response.StatusCode
		}
	}
	edit.Return, edit.Outcome = e.now(), Acknowledged
	switch {
	case edit.Code == 0:
		edit.Outcome = Unknown
	// Whatever its code, a client may then send it again.
	case response.Header.Get("Retry-After") != "":
		edit.Outcome = Refused
	case edit.Code < http.StatusMultipleChoices && edit.Action != Remove:
		edit.Answer = e.parse(answer)
		e.lastSeen.Store(edit.Name, edit.Answer)
		load.Raise(&e.acknowledged, edit.Answer.Revision)
	case edit.Code == http.StatusGatewayTimeout:
		edit.Outcome = Unknown
	case edit.Code != http.StatusOK && edit.Code != http.StatusNotFound && edit.Code != http.StatusConflict:
		e.breach("%s %s at %s: %s", method, path, edit.Server, answer)
		edit.Outcome = Unknown
	}
	e.count(fmt.Sprintf("%s: %d", edit.Action, edit.Code))
	keep(e.run, &e.record.Edited.Edits, edit)
	return edit.Code
}

func (e *editing) parse(text []byte) Pod {
	var pod core.Pod
	if err := json.Unmarshal(text, &pod); err != nil || len(pod.Spec.Containers) != 1 {
		e.breach("no client wrote %q", text)
		return Pod{}
	}
	revision, _ := strconv.ParseInt(pod.ResourceVersion, 10, 64) // A stored one has none.
	return Pod{UID: string(pod.UID), Revision: revision, Generation: pod.Generation, Args: "," + strings.Join(pod.Spec.Containers[0].Args, ","), Note: pod.Spec.Hostname}
}

func (e *editing) witness(ctx context.Context, s *server, after *int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for message := range s.Watch(ctx, "/registry/pods/edited/", clientv3.WithPrefix(), clientv3.WithRev(*after+1)) {
		for _, event := range message.Events {
			change := Change{Name: path.Base(string(event.Kv.Key)), Seen: e.now()}
			if *after = event.Kv.ModRevision; event.Type == clientv3.EventTypePut {
				change.Pod = e.parse(event.Kv.Value)
				change.Revision = *after
			}
			e.mutex.Lock()
			first, known := e.record.Edited.Changes[*after]
			if !known {
				e.record.Edited.Changes[*after] = change
			}
			e.mutex.Unlock()
			if known && (first.Name != change.Name || first.Pod != change.Pod) {
				e.breach("revision %d is %+v at %s, and %+v at another member", *after, change, s.url, first)
			}
			load.Raise(&e.witnessed, *after)
		}
	}
}
