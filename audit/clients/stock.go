package clients

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-logr/logr"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	corev1client "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
	"k8s.io/klog/v2"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// stockClients covers each encoding with each selection, once as an informer and once as its reflector alone.
const stockClients = 12

func init() { klog.SetLogger(logr.Discard()) }

// stockClient runs client-go as it comes, which resumes from the last revision that it saw. Each step is one
// life of the client, because client-go waits ever longer after each failure, and would soon do little else.
func (r *run) stockClient(number int) func(context.Context, *rand.Rand) {
	encoding := []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf}[number%2]
	filter := []Filter{{Span: Pods}, {Span: Pods, Node: "n1"}, {Span: Under("/registry/pods/ns2/")}}[number/2%3]
	at := r.newPosition(fmt.Sprintf("stock client %d", number))
	return func(ctx context.Context, rng *rand.Rand) {
		ctx, cancel := r.oneLife(ctx, rng)
		defer cancel()
		source := r.listWatch(rng, r.newBalancer(rng), filter, encoding)
		if number < stockClients/2 {
			r.sampleInformer(ctx, source, filter, at)
		} else {
			r.logReflector(ctx, source, filter, at)
		}
	}
}

// oneLife ends after 5 to 15 s, unless the faults are over by then.
func (r *run) oneLife(ctx context.Context, rng *rand.Rand) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(time.Duration(5+rng.IntN(10))*time.Second, func() {
		if !r.settling.Load() {
			cancel()
		}
	})
	return ctx, cancel
}

func (r *run) logReflector(ctx context.Context, source cache.ListerWatcher, filter Filter, at *position) {
	at.Store(0)
	log := &reflectorLog{run: r, at: at, watch: Watch{Exchange: Exchange{Server: at.name, HTTP: true, Call: r.now()}, Filter: filter, Stock: true}}
	cache.NewReflector(source, &corev1.Pod{}, log, 0).RunWithContext(ctx)
	log.close()
}

// load.RoundTripper makes a function an http.RoundTripper.
// inspecting counts a stock client's answers, and demands the encoding that it asked for.
func (r *run) inspecting(way http.RoundTripper, asked string) load.RoundTripper {
	return func(request *http.Request) (*http.Response, error) {
		response, err := way.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		encoding := response.Header.Get("Content-Type")
		r.count(fmt.Sprintf("stock clients' requests, watch %t: %d in %s over %s, gzip %t",
			request.URL.Query().Has("watch"), response.StatusCode, encoding, response.Proto, response.Uncompressed))
		if response.StatusCode == http.StatusOK && !strings.HasPrefix(encoding, asked) {
			r.breach("%s asked for %s, and got %s", request.URL, asked, encoding)
		}
		r.noteWay(request, response)
		response.Body = inspectedBody{response.Body, func(err error) { r.noteIfGarbled(request.URL.String(), err) }}
		return response, nil
	}
}

// inspectedBody reports its errors, since client-go takes damaged gzip for one more broken connection.
type inspectedBody struct {
	io.ReadCloser
	report func(error)
}

func (b inspectedBody) Read(into []byte) (int, error) {
	count, err := b.ReadCloser.Read(into)
	if err != nil {
		b.report(err)
	}
	return count, err
}

// undecodable matches what client-go says of bytes that are no event. It then lists again, which would hide them.
var undecodable = regexp.MustCompile(`unable to decode an event.*(invalid character|json:|proto:|unable to decode watch event|got invalid watch event type)`)

// noStreamedLists makes client-go list and then watch, as it did by default before Kubernetes 1.35.
type noStreamedLists bool

func (n noStreamedLists) IsWatchListSemanticsUnSupported() bool { return bool(n) }

func (r *run) listWatch(rng *rand.Rand, way http.RoundTripper, filter Filter, encoding string) cache.ListerWatcher {
	client := corev1client.NewForConfigOrDie(&rest.Config{
		Host: r.CacheHTTP[0], Transport: r.inspecting(way, encoding), ContentConfig: rest.ContentConfig{ContentType: encoding},
	})
	namespace, name := filter.From.Place()
	if filter.Span == Pods {
		namespace = metav1.NamespaceAll
	}
	_, query := scope(filter)
	if filter.Len() == 1 {
		query.Set("fieldSelector", "metadata.name="+name)
	}
	source := cache.NewFilteredListWatchFromClient(client.RESTClient(), "pods", namespace, func(options *metav1.ListOptions) {
		options.FieldSelector, options.LabelSelector, options.ShardSelector = query.Get("fieldSelector"), query.Get("labelSelector"), query.Get("shardSelector")
	})
	open := source.WatchFuncWithContext
	source.WatchFuncWithContext = func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
		events, err := open(ctx, options)
		if err != nil {
			return nil, err
		}
		return watch.Filter(events, func(event watch.Event) (watch.Event, bool) {
			if status, ok := event.Object.(*metav1.Status); ok && undecodable.MatchString(status.Message) {
				r.breach("a stock watch of %+v: %s", filter, status.Message)
			}
			return event, true
		}), nil
	}
	return cache.ToListWatcherWithWatchListSemantics(source, noStreamedLists(rng.IntN(2) == 0))
}

// sampleInformer records an informer's contents whenever they have moved on, up to 40 times a second.
func (r *run) sampleInformer(ctx context.Context, source cache.ListerWatcher, filter Filter, at *position) {
	at.Store(0)
	read := Read{Exchange: Exchange{Server: at.name, HTTP: true, Call: r.now()}, Filter: filter, Count: -1, Held: true}
	informer := cache.NewSharedIndexInformer(source, &corev1.Pod{}, 0, nil)
	go informer.RunWithContext(ctx)
	checked := map[any]Item{}
	for store := informer.GetStore(); ctx.Err() == nil; load.Sleep(ctx, 25*time.Millisecond) {
		version, pods := store.LastStoreSyncResourceVersion(), store.List()
		if version != store.LastStoreSyncResourceVersion() || revisionOf(version) == at.Load() {
			continue
		}
		read.Return, read.Revision, read.Items = r.now(), revisionOf(version), nil
		items := map[any]Item{}
		for _, pod := range pods {
			if items[pod] = checked[pod]; items[pod].Value == 0 {
				items[pod] = r.podItem(pod)
			}
			read.Items = append(read.Items, items[pod])
		}
		checked = items
		r.keepHeld(read, at)
	}
}

// keepHeld records contents that came in no order, and that must not be older than the client's last.
func (r *run) keepHeld(read Read, at *position) {
	slices.SortFunc(read.Items, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
	read.Freshness, read.Asked = AtLeast, at.Swap(read.Revision)
	keep(r, &r.record.Reads, read)
}

func (r *run) podItem(object any) Item {
	pod := *object.(*corev1.Pod)
	key, known := KeyNamed("/registry/pods/" + pod.Namespace + "/" + pod.Name)
	if !known {
		r.breach("got a pod that nobody wrote: %s/%s", pod.Namespace, pod.Name)
		return Item{Value: Garbled}
	}
	item := Item{Key: key, Value: ValueOf(&pod), Mod: revisionOf(pod.ResourceVersion)}
	if r.Gateway != nil {
		r.noteServed(item, pod)
	} else if pod.TypeMeta, pod.ResourceVersion = (metav1.TypeMeta{}), ""; !equality.Semantic.DeepEqual(&pod, item.Value.Object(key).Pod()) {
		item.Value = Garbled
	}
	return item
}

// reflectorLog stands where an informer has its queue. It records every list, and all between two lists as one
// watch, so that a change which is lost between two connections shows even if the key is overwritten at once.
type reflectorLog struct {
	*run
	at    *position
	watch Watch
}

func (l *reflectorLog) Add(pod any) error    { return l.event("ADDED", pod) }
func (l *reflectorLog) Update(pod any) error { return l.event("MODIFIED", pod) }
func (l *reflectorLog) Delete(pod any) error { return l.event("DELETED", pod) }
func (l *reflectorLog) Resync() error        { return nil }

func (l *reflectorLog) event(kind string, pod any) error {
	item := l.podItem(pod)
	l.watch.Messages = append(l.watch.Messages, Message{At: l.now(), Events: []Event{{Type: kind, Item: item}}})
	l.at.Store(item.Mod)
	return nil
}

func (l *reflectorLog) Bookmark(version string) error {
	l.watch.Messages = append(l.watch.Messages, Message{At: l.now(), Progress: revisionOf(version)})
	l.at.Store(revisionOf(version))
	return nil
}

func (l *reflectorLog) Replace(pods []any, version string) error {
	l.close()
	l.count("stock clients' lists")
	l.watch.After, l.watch.Return, l.watch.Messages = revisionOf(version), l.now(), nil
	read := Read{Exchange: l.watch.Exchange, Filter: l.watch.Filter, Revision: l.watch.After, Count: -1}
	for _, pod := range pods {
		read.Items = append(read.Items, l.podItem(pod))
	}
	l.keepHeld(read, l.at)
	return nil
}

func (l *reflectorLog) close() {
	if l.watch.After > 0 {
		keep(l.run, &l.record.Watches, l.watch)
	}
}
