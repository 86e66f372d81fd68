package clients

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

// ControlPlane describes the Kubernetes cluster that the caches stand in front of. It must hold the objects of SetUp.
type ControlPlane struct {
	APIServers []string
	// Certify gives a user's certificate, with trust in the servers'.
	Certify func(user string, groups ...string) *tls.Config
	// Token is that of the service account in SetUp.
	Token string

	admins []*kubernetes.Clientset // One for each kube-apiserver.
}

func (r *run) prepareGateway(witnesses *load.Crew) {
	r.record.Gateway = newGatewayRecord()
	r.httpClients = everyKindOfClient(r.Gateway.Certify(controller))
	for _, url := range r.Gateway.APIServers {
		r.Gateway.admins = append(r.Gateway.admins, kubernetes.NewForConfigOrDie(&rest.Config{
			Host: url, Transport: load.Transport(true, false, r.Gateway.Certify("admin", "system:masters")), QPS: -1, Timeout: requestTimeout,
		}))
	}
	witnesses.Repeat(20*time.Millisecond, r.askHowShown)
}

func (r *run) startGatewayClients(watchers, loaders *load.Crew) {
	for i := range stockClients {
		watchers.Repeat(50*time.Millisecond, r.stockClient(i))
	}
	r.startMachines(watchers)
	for range writers {
		loaders.Repeat(writers*time.Second/time.Duration(r.WritesPerSecond), r.writePod)
	}
	for _, url := range r.CacheHTTP {
		for range 4 {
			loaders.Repeat(50*time.Millisecond, func(ctx context.Context, rng *rand.Rand) {
				span := load.Pick(rng, keyIn(rng, Hot).Span(), hotNamespace(rng))
				if rng.IntN(100) == 0 {
					span = Pods
				}
				r.readPages(ctx, rng, url, randomFilter(rng, span))
			})
		}
	}
	r.startSuspects(loaders)
	if r.CompactEvery > 0 {
		loaders.Repeat(r.CompactEvery, r.compact)
	}
}

// writePod changes one key, as kube-apiserver does. It creates pods through a cache, and makes its other changes straight in the store.
func (r *run) writePod(_ context.Context, rng *rand.Rand) {
	key := keyIn(rng, Hot)
	switch n := rng.IntN(100); {
	case n < 1:
		r.write(r.anyServer(rng), Write{Then: []Op{r.put(keyIn(rng, Bulk))}})
	case n < 25:
		r.write(r.anyServer(rng), Write{Then: []Op{{Verb: Delete, Span: key.Span()}}})
	case n < 30 || n < 70 && r.lastMod[key].Load() == 0:
		r.createPod(load.Pick(rng, r.httpClients...), load.Pick(rng, r.CacheHTTP...), key)
	default:
		r.write(r.anyServer(rng), Write{Then: []Op{r.put(key)}})
	}
}

// createPod records a refusal as one that must have had no effect, so a create that a cache sends twice shows by its 409.
func (r *run) createPod(client *http.Client, server string, key Key) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	w := Write{Exchange: Exchange{Server: server, HTTP: true, Call: r.now()}, Guards: []Guard{{Key: key}}, Then: []Op{r.put(key)}, Outcome: Unknown}
	pod := w.Then[0].Value.ValidPod(key)
	body, _ := json.Marshal(pod)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server+"/api/v1/namespaces/"+pod.Namespace+"/pods", bytes.NewReader(body))
	request.Header.Set("Content-Type", runtime.ContentTypeJSON)
	answer, response := r.exchange(client, request, "create")
	if created, ok := answer.(*corev1.Pod); ok {
		w.Outcome, w.Succeeded, w.Revision, w.Results = Acknowledged, true, revisionOf(created.ResourceVersion), [][]Item{nil}
		load.Raise(&r.acknowledged, w.Revision)
	} else if response != nil && response.StatusCode/100 == 4 {
		w.Outcome = Refused
	}
	w.Return = r.now()
	keep(r, &r.record.Writes, w)
}

// exchange gives a whole answer, decoded, or nil. A failure may be kube-apiserver's own, so none is held against the cache.
func (r *run) exchange(client *http.Client, request *http.Request, what string) (runtime.Object, *http.Response) {
	response, err := client.Do(request)
	if err != nil {
		r.count(what + ": no answer")
		return nil, nil
	}
	defer response.Body.Close()
	r.count(fmt.Sprintf("%s: %d, from memory %t", what, response.StatusCode, r.noteWay(request, response)))
	body, err := io.ReadAll(response.Body)
	if err != nil {
		r.noteIfGarbled(request.URL.String(), err)
		return nil, nil
	}
	answer, _, err := scheme.Codecs.UniversalDeserializer().Decode(body, nil, nil)
	if err != nil && response.StatusCode/100 == 2 {
		r.breach("%s: %v", request.URL, err)
	}
	return answer, response
}

// noteWay tells whether a cache in front of kube-apiserver gave an answer itself, and counts those.
func (r *run) noteWay(request *http.Request, response *http.Response) bool {
	if r.Gateway == nil || response.Header.Get(load.RevisionHeader) == "" {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request.URL.Query().Has("watch") {
		r.record.Gateway.FromMemory.Watches++
	} else {
		r.record.Gateway.FromMemory.Reads++
	}
	return true
}

// fetchPods is fetch for an answer that may be kube-apiserver's, in either encoding.
func (r *run) fetchPods(ctx context.Context, client *http.Client, address string, read Read, single bool) (Read, string, bool) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	request.Header.Set("Accept", []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf}[read.Call/time.Microsecond%2])
	answer, response := r.exchange(client, request, "HTTP read, "+string(read.Freshness))
	if answer == nil {
		return read, "", false
	}
	read.Return, read.Revision, read.Items, read.Count = r.now(), revisionOf(response.Header.Get(load.RevisionHeader)), nil, -1
	read.Undated = single && read.Revision == 0
	var token string
	switch answer := answer.(type) {
	case *corev1.Pod:
		read.Items = []Item{r.podItem(answer)}
	case *corev1.PodList:
		for i := range answer.Items {
			read.Items = append(read.Items, r.podItem(&answer.Items[i]))
		}
		if passedOn := read.Revision == 0; passedOn {
			slices.SortFunc(read.Items, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
		}
		read.Revision, token, read.More = revisionOf(answer.ResourceVersion), answer.Continue, answer.Continue != ""
		if remaining := answer.RemainingItemCount; remaining != nil {
			read.Count = len(read.Items) + int(*remaining)
		}
	case *metav1.Status:
		if !single || answer.Reason != metav1.StatusReasonNotFound || !strings.HasPrefix(answer.Message, "pods ") {
			return read, "", false
		}
	}
	keep(r, &r.record.Reads, read)
	return read, token, true
}

// settleGateway demands that every cache answers from memory again. A watch that is passed on gets few
// bookmarks, so it ends with writes that concern every watcher.
func (r *run) settleGateway(await load.Awaiter) (last int64) {
	r.awaitWrites(await)
	for _, url := range r.CacheHTTP {
		await("a consistent get from the memory of "+url, func() bool {
			read, _, ok := r.list(context.Background(), r.httpClients[0], url, consistently(Hot.From.Span()))
			return ok && !read.Undated
		})
	}
	last = r.acknowledged.Load()
	for key := common.From; key < common.To; key++ {
		await("a last write", func() bool { return r.write(r.servers[0], Write{Then: []Op{r.put(key)}}) == Acknowledged })
	}
	return last
}
