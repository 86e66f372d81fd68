package fleet

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
)

// delivery is one call of an informer's handler.
type delivery struct {
	at  time.Time
	key string
	// revision is 0 for a deletion.
	revision int64
}

// watch is one watch request that the server accepted.
type watch struct {
	// asked is when the request left, which is after any wait for a connection.
	asked  time.Time
	opened time.Time
	// ended is zero while the watch is open.
	ended time.Time
	// from is the client's end of the connection.
	from net.Addr
}

// attempt is one request, from before its dial until its answer began or it failed.
type attempt struct {
	began, ended time.Time
	// asked is when it left, and zero if it never did.
	asked time.Time
}

// Reader is one informer with default settings, and a record of all that it did.
type Reader struct {
	ledger *Ledger
	// keys are all that its selector matches, whether they exist now or not.
	keys     []string
	informer cache.SharedIndexInformer

	mutex      sync.Mutex
	deliveries []delivery
	attempts   []attempt
	watches    []watch
	// loads holds the time of each accepted request for the whole state.
	loads []time.Time
}

// Follow starts an informer on source, whose client must come from a configuration that went through Observed.
func Follow(ctx context.Context, source cache.ListerWatcher, example runtime.Object, ledger *Ledger, keys []string) *Reader {
	// The index is the one that client-go's informer factories add.
	indexers := cache.Indexers{cache.NamespaceIndex: cache.MetaNamespaceIndexFunc}
	r := &Reader{ledger: ledger, keys: keys, informer: cache.NewSharedIndexInformer(source, example, 0, indexers)}
	set := func(object any) { r.deliver(Key(object.(Object)), revisionOf(object.(Object))) }
	// Neither call can fail for a typed informer that has not started.
	_, _ = r.informer.AddEventHandler(cache.ResourceEventHandlerFuncs{
		AddFunc:    set,
		UpdateFunc: func(_, object any) { set(object) },
		DeleteFunc: func(object any) {
			key, _ := cache.DeletionHandlingMetaNamespaceKeyFunc(object)
			r.deliver(key, 0)
		},
	})
	go r.informer.RunWithContext(context.WithValue(ctx, readerKey{}, r))
	return r
}

func (r *Reader) deliver(key string, revision int64) {
	r.note(func() { r.deliveries = append(r.deliveries, delivery{time.Now(), key, revision}) })
}

func (r *Reader) note(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// Observed makes the clients of config tell each Reader about its own requests.
func Observed(config *rest.Config) *rest.Config {
	config.Wrap(func(next http.RoundTripper) http.RoundTripper { return observer{next} })
	return config
}

type readerKey struct{}

type observer struct{ next http.RoundTripper }

func (o observer) RoundTrip(request *http.Request) (*http.Response, error) {
	r, fromReader := request.Context().Value(readerKey{}).(*Reader)
	if !fromReader {
		return o.next.RoundTrip(request)
	}
	began := time.Now()
	var asked time.Time
	var from net.Addr
	trace := &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { r.note(func() { from = info.Conn.LocalAddr() }) },
		WroteHeaders: func() { r.note(func() { asked = time.Now() }) },
	}
	response, err := o.next.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	r.note(func() { r.attempts = append(r.attempts, attempt{began, time.Now(), asked}) })
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	query := request.URL.Query()
	r.note(func() {
		if query.Has("sendInitialEvents") || !query.Has("watch") && !query.Has("continue") {
			r.loads = append(r.loads, time.Now())
		}
		if query.Has("watch") {
			index := len(r.watches)
			r.watches = append(r.watches, watch{asked: cmp.Or(asked, began), opened: time.Now(), from: from})
			ended := sync.OnceFunc(func() { r.note(func() { r.watches[index].ended = time.Now() }) })
			response.Body = observedBody{response.Body, ended}
		}
	})
	return response, nil
}

type observedBody struct {
	io.ReadCloser
	ended func()
}

func (b observedBody) Close() error {
	b.ended()
	return b.ReadCloser.Close()
}
