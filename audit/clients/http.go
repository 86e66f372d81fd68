package clients

import (
	"compress/flate"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"tidemark/audit/load"
	. "tidemark/audit/record"
)

var selectors = slices.Sorted(maps.Keys(LabelSelectors))

func everyKindOfClient(identity *tls.Config) (clients []*http.Client) {
	for i := range 4 {
		clients = append(clients, &http.Client{Transport: load.Transport(i >= 2, i%2 == 0, identity)})
	}
	return clients
}

// scope gives the path that serves a filter, and its selectors. A page's filter may begin inside its scope.
func scope(f Filter) (string, url.Values) {
	query := url.Values{}
	if f.Labels != "" {
		query.Set("labelSelector", f.Labels)
	}
	if f.Node != "" {
		query.Set("fieldSelector", "spec.nodeName="+f.Node)
	}
	if f.Shard != (Shard{}) {
		query.Set("shardSelector", fmt.Sprintf("shardRange(object.metadata.uid, '0x%016x', '0x%016x')", f.Shard.From, f.Shard.To))
	}
	namespace, name := f.From.Place()
	switch {
	case f.Span == Quiet:
		return "/api/v1/configmaps", query
	case f.Span == Pods:
		return "/api/v1/pods", query
	case f.Len() == 1:
		return "/api/v1/namespaces/" + namespace + "/pods/" + name, query
	}
	return "/api/v1/namespaces/" + namespace + "/pods", query
}

func randomFilter(rng *rand.Rand, span Span) Filter {
	f := Filter{Span: span}
	if span.Len() > 1 && rng.IntN(3) > 0 {
		f.Labels = load.Pick(rng, selectors...)
		if span != Quiet {
			f.Node = load.Pick(rng, "", "", "n0", "n1")
		}
	}
	return f
}

// send gives nil for a refusal or a broken connection, having checked that a refusal is a documented one.
func (r *run) send(ctx context.Context, client *http.Client, what, address string, allowed ...int) *http.Response {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		panic(err)
	}
	response, err := client.Do(request)
	if err != nil {
		r.count(what + ": no answer")
		return nil
	}
	code := response.StatusCode
	r.count(fmt.Sprintf("%s: %d", what, code))
	if code == http.StatusOK || code == http.StatusNotFound && slices.Contains(allowed, code) {
		r.count(fmt.Sprintf("answers over %s, gzip %t", response.Proto, response.Uncompressed))
		return response
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if hint, _ := strconv.Atoi(response.Header.Get("Retry-After")); code == http.StatusTooManyRequests && hint < 1 {
		r.breach("%s: 429 with no retry hint", address)
	} else if code != http.StatusTooManyRequests && !slices.Contains(allowed, code) {
		r.breach("%s: %d %s", address, code, body)
	}
	return nil
}

// countGzipped tallies a compressed answer that was read whole. A cache makes those from 4 MiB in another way.
func (r *run) countGzipped(what string, response *http.Response, bytes int) {
	if response.Uncompressed {
		r.count(fmt.Sprintf("gzipped %s, under 4 MiB %t", what, bytes < 4<<20))
	}
}

// noteIfGarbled tells damaged contents from a connection that merely broke.
func (r *run) noteIfGarbled(address string, err error) {
	var syntax *json.SyntaxError
	var mistyped *json.UnmarshalTypeError
	var corrupt flate.CorruptInputError
	if errors.As(err, &syntax) || errors.As(err, &mistyped) || errors.As(err, &corrupt) || errors.Is(err, gzip.ErrChecksum) {
		r.breach("%s: %v", address, err)
	}
}

func (r *run) objectItem(o Object) Item {
	collection := map[string]string{"Pod": "pods", "ConfigMap": "configmaps"}[o.Kind]
	key, known := KeyNamed("/registry/" + collection + "/" + o.Metadata.Namespace + "/" + o.Metadata.Name)
	if !known {
		r.breach("got a %q that nobody wrote: %+v", o.Kind, o.Metadata)
		return Item{Value: Garbled}
	}
	item := Item{Key: key, Value: o.Spec.Value, Mod: revisionOf(o.Metadata.ResourceVersion)}
	if o.Metadata.ResourceVersion = ""; !reflect.DeepEqual(o, item.Value.Object(key)) {
		item.Value = Garbled
	}
	return item
}

// revisionOf gives 0, which no check accepts, for a missing revision.
func revisionOf(text string) int64 {
	revision, _ := strconv.ParseInt(text, 10, 64)
	return revision
}

func (r *run) readHTTP(ctx context.Context, rng *rand.Rand, server string) {
	span := load.Pick(rng, keyIn(rng, Hot).Span(), keyIn(rng, Hot).Span(), hotNamespace(rng), hotNamespace(rng), Leased, Quiet)
	if rng.IntN(150) == 0 {
		span = Pods
	} else if rng.IntN(20) == 0 {
		span = keyIn(rng, Bulk).Span()
	}
	r.readPages(ctx, rng, server, randomFilter(rng, span))
}

// readPages makes one read of any freshness, and follows its pages.
func (r *run) readPages(ctx context.Context, rng *rand.Rand, server string, filter Filter) {
	span := filter.Span
	read := Read{Filter: filter, Freshness: load.Pick(rng, Consistent, Consistent, Consistent, Any, AtLeast, Exact)}
	if read.Freshness == Exact && span.Len() == 1 {
		read.Freshness = AtLeast
	}
	if read.Freshness == AtLeast || read.Freshness == Exact {
		read.Asked = load.Pick(rng, r.pastRevision(rng), r.acknowledged.Load()+rng.Int64N(3))
	}
	if span.Len() > 1 && read.Freshness != Any && rng.IntN(3) == 0 {
		read.Limit = 1 + span.Len()/8 + rng.IntN(span.Len()/2)
	}
	client := load.Pick(rng, r.httpClients...)
	for page, token, ok := r.list(ctx, client, server, read); ok && token != ""; {
		r.count("pages continued on any cache")
		next := page
		next.Freshness, next.Asked = Exact, page.Revision
		if len(page.Items) > 0 {
			next.From = page.Items[len(page.Items)-1].Key + 1
		}
		path, query := scope(read.Filter)
		query.Set("continue", token)
		page, token, ok = r.fetch(ctx, client, load.Pick(rng, r.CacheHTTP...), path, query, next, false)
	}
}

// list gets one object, a list or its first page, and gives the token for the next.
func (r *run) list(ctx context.Context, client *http.Client, server string, read Read) (Read, string, bool) {
	path, query := scope(read.Filter)
	single := read.Len() == 1
	if read.Freshness != Consistent {
		query.Set("resourceVersion", strconv.FormatInt(read.Asked, 10))
	}
	// A bare revision is exact with a limit, and a lower bound without.
	bare := single || read.Asked%2 == 0 && (read.Freshness == Exact) == (read.Limit > 0)
	if match := map[Freshness]string{AtLeast: "NotOlderThan", Exact: "Exact"}[read.Freshness]; match != "" && !bare {
		query.Set("resourceVersionMatch", match)
	}
	return r.fetch(ctx, client, server, path, query, read, single)
}

func (r *run) fetch(ctx context.Context, client *http.Client, server, path string, query url.Values, read Read, single bool) (Read, string, bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	if read.Limit > 0 {
		query.Set("limit", strconv.Itoa(read.Limit))
	}
	allowed := map[Freshness][]int{AtLeast: {http.StatusGatewayTimeout}, Exact: {http.StatusGatewayTimeout, http.StatusGone}}[read.Freshness]
	if single {
		allowed = append(allowed, http.StatusNotFound)
	}
	address := server + path + "?" + query.Encode()
	read.Exchange = Exchange{Server: server, HTTP: true, Call: r.now()}
	if r.Gateway != nil {
		return r.fetchPods(ctx, client, address, read, single)
	}
	response := r.send(ctx, client, "HTTP read, "+string(read.Freshness), address, allowed...)
	if response == nil {
		return read, "", false
	}
	defer response.Body.Close()
	var object Object
	var list struct {
		Kind, APIVersion string
		Metadata         struct {
			ResourceVersion, Continue string
			RemainingItemCount        *int
		}
		Items []Object
	}
	body, err := io.ReadAll(response.Body)
	if err == nil && single {
		if err = json.Unmarshal(body, &object); response.StatusCode == http.StatusOK {
			list.Items = []Object{object}
		}
	} else if err == nil {
		err = json.Unmarshal(body, &list)
	}
	if err != nil {
		r.noteIfGarbled(address, err)
		return read, "", false
	}
	r.countGzipped("lists", response, len(body))
	read.Return, read.Revision = r.now(), revisionOf(response.Header.Get(load.RevisionHeader))
	if !single && revisionOf(list.Metadata.ResourceVersion) != read.Revision {
		r.breach("%s: revision %d in the header, %q in the list", address, read.Revision, list.Metadata.ResourceVersion)
	}
	read.Items, read.More, read.Count = nil, list.Metadata.Continue != "", -1
	for _, o := range list.Items {
		if o.Kind == "" && o.APIVersion == "" {
			// As in kube-apiserver's lists, an item that was stored as protobuf leaves these to the list.
			o.Kind, o.APIVersion = strings.TrimSuffix(list.Kind, "List"), list.APIVersion
		}
		read.Items = append(read.Items, r.objectItem(o))
	}
	if remaining := list.Metadata.RemainingItemCount; remaining != nil {
		read.Count = len(read.Items) + *remaining
	}
	keep(r, &r.record.Reads, read)
	return read, list.Metadata.Continue, true
}
