package fleet

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tidemark/audit/check"
	"tidemark/audit/load"
)

const pageTimeout = time.Minute

// get gives nil for a broken connection or a refusal, having waited for as long as that asks.
func (f *Fleet) get(ctx context.Context, client *http.Client, address string) (response *http.Response, code int) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if f.Token != "" {
		request.Header.Set("Authorization", "Bearer "+f.Token)
	}
	response, err := client.Do(request)
	if err != nil {
		f.count("reads with no answer", 1)
		return nil, 0
	}
	if code = response.StatusCode; code == http.StatusOK {
		f.count(map[bool]string{true: "answers forwarded", false: countFromMemory}[f.isForwarded(response)], 1)
		return response, code
	}
	body, _ := io.ReadAll(response.Body)
	response.Body.Close()
	f.count(fmt.Sprint("reads refused with ", code), 1)
	hint := number(response.Header.Get("Retry-After"))
	isDocumented := code == http.StatusTooManyRequests && hint > 0 || code == http.StatusGone || code == http.StatusGatewayTimeout
	// In front of kube-apiserver any failure may be that server's own, but every reader has its rights all along.
	if code == http.StatusUnauthorized || code == http.StatusForbidden || !isDocumented && !f.Kubernetes {
		f.fail(check.Conduct, "%s: %d %s", address, code, body)
	}
	load.Sleep(ctx, time.Duration(hint)*time.Second)
	return nil, code
}

func (f *Fleet) isForwarded(response *http.Response) bool {
	return f.Kubernetes && response.Header.Get(load.RevisionHeader) == ""
}

// page fetches one page, and gives the token of the next. The code is 200 only if it came whole.
func (f *Fleet) page(ctx context.Context, client *http.Client, address string) (got state, token string, code int) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	response, code := f.get(ctx, client, address)
	if response == nil {
		return got, "", code
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return got, "", 0
	}
	var list struct {
		Metadata struct{ ResourceVersion, Continue string }
		Items    []object
	}
	if err := decodeJSON(body, &list); err != nil {
		f.fail(check.Conduct, "%s: %v", address, err)
		return got, "", 0
	}
	got = state{revision: number(list.Metadata.ResourceVersion), isForwarded: f.isForwarded(response)}
	for i := range list.Items {
		got.versions = append(got.versions, f.judgeContents(address, &list.Items[i]))
	}
	return got, list.Metadata.Continue, code
}

// list reads and judges a whole list, which is consistent unless options name a revision. Later pages may go to other servers.
func (f *Fleet) list(ctx context.Context, rng *rand.Rand, client *http.Client, s *server, by selector, options url.Values) (whole state, ok bool) {
	const attempts = 5
	least := f.known.Load()
	if options.Has("resourceVersion") {
		least = 0
	}
	path, query := f.request(by)
	for name := range options {
		query.Set(name, options.Get(name))
	}
	whole, token, code := f.page(ctx, client, s.url+path+"?"+query.Encode())
	if code != http.StatusOK {
		return whole, false
	}
	for failures := 0; token != ""; {
		if failures > 0 || rng.IntN(4) == 0 {
			s = f.choose(rng, f.front)
		}
		query.Set("continue", token)
		got, next, code := f.page(ctx, client, s.url+path+"?"+query.Encode())
		if code != http.StatusOK {
			if failures++; failures == attempts || code == http.StatusGone {
				return whole, false
			}
			load.Sleep(ctx, 300*time.Millisecond)
			continue
		}
		if got.revision != whole.revision {
			f.fail(check.Snapshot, "%s gave a page at revision %d of a list at %d", s.url, got.revision, whole.revision)
		}
		whole.versions, token, failures = append(whole.versions, got.versions...), next, 0
	}
	f.judgeState(s.url, by, whole, least)
	return whole, true
}

// smallSelector is a node's pods, any one pod, or one of the busiest.
func (f *Fleet) smallSelector(rng *rand.Rand) selector {
	return load.Pick(rng, selecting(byNode, rng.IntN(f.Agents)), selecting(byKey, rng.IntN(f.Objects)), selecting(byKey, f.hotKey(rng.IntN(3))))
}

// prober makes consistent reads at one server, whether that is ready or not.
func (f *Fleet) prober(s *server) func(context.Context, *rand.Rand) {
	client := f.newMachine()
	return func(ctx context.Context, rng *rand.Rand) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		f.list(ctx, rng, client, s, f.smallSelector(rng), nil)
	}
}

// recentRevision is one of the last 45 s, and never one from before the fill was done.
func (f *Fleet) recentRevision(rng *rand.Rand) int64 {
	return max(f.filled, f.history.revisionAt(time.Now().Add(-time.Duration(rng.Int64N(int64(45*time.Second))))))
}

// historian lists at exactly a past revision, or at whichever a cache has.
func (f *Fleet) historian() func(context.Context, *rand.Rand) {
	client := f.newMachine()
	return func(ctx context.Context, rng *rand.Rand) {
		by := load.Pick(rng, f.smallSelector(rng), selecting(byNamespace, rng.IntN(namespaces)).withColor(rng.IntN(colors)))
		s, asked := f.choose(rng, f.front), f.recentRevision(rng)
		// kube-apiserver would scan all of etcd for a node's past pods.
		if rng.IntN(2) == 0 || f.Kubernetes && by.scope == byNode {
			f.list(ctx, rng, client, s, by, url.Values{"resourceVersion": {"0"}})
			return
		}
		exactly := url.Values{"resourceVersion": {strconv.FormatInt(asked, 10)}, "resourceVersionMatch": {"Exact"}}
		if got, ok := f.list(ctx, rng, client, s, by, exactly); ok && got.revision != asked {
			f.fail(check.Fresh, "%s gave %v at revision %d, not at %d", s.url, by, got.revision, asked)
		}
	}
}
