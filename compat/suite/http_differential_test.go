package suite

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

const streamingList = "watch=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true"

type object = map[string]any

// at descends into nested objects; a missing one reads as empty.
func at(value object, path ...string) object {
	for _, name := range path {
		value, _ = value[name].(object)
	}
	return value
}

// decodeAll reads a body of one JSON object, or a stream of them.
func decodeAll(body string) (values []object) {
	for decoder := json.NewDecoder(strings.NewReader(body)); ; {
		var value object
		if decoder.Decode(&value) != nil {
			return values
		}
		values = append(values, value)
	}
}

// pair is kube-apiserver and a cache, in front of the same store.
type pair struct {
	t      *testing.T
	server harness.APIServer
	cache  *harness.Server
	// first and last bound the revisions of the test's writes.
	first, last int
}

func (p *pair) write(method, path, body string) {
	contentType := map[bool]string{false: "application/json", true: "application/merge-patch+json"}[method == "PATCH"]
	code, response := fetch(p.t, p.server.Client, method, p.server.HTTP+path, body, "Content-Type", contentType)
	require.Less(p.t, code, 300, response)
	if revision, ok := at(decodeAll(response)[0], "metadata")["resourceVersion"].(string); ok {
		_, err := fmt.Sscan(revision, &p.last)
		require.NoError(p.t, err)
	}
}

// churn creates, relabels, binds, changes the status of and deletes pods through kube-apiserver.
func (p *pair) churn(r *requests) {
	// "a-b" sorts after "a" as a name, but before it as part of a key.
	namespaces := []string{"a", "a-b", "c"}
	for _, namespace := range namespaces {
		p.write("POST", "/api/v1/namespaces", toJSON(p.t, object{"metadata": object{"name": namespace}}))
	}
	for path, body := range otherKinds {
		p.write("POST", path, body)
	}
	p.write("POST", "/api/v1/namespaces/a/pods", toJSON(p.t, newPod("a/fixed", "node-1", "1")))
	p.first = p.last
	exists, bound := map[string]bool{}, map[string]bool{}
	// Fewer than 100 events, the least that kube-apiserver's window holds.
	for range 70 {
		namespace, name := pick(r, namespaces...), fmt.Sprint("p", r.IntN(5))
		id, collection := namespace+"/"+name, "/api/v1/namespaces/"+namespace+"/pods"
		step, node := fmt.Sprint(r.IntN(3)), fmt.Sprint("node-", r.IntN(2))
		switch {
		case !exists[id]:
			pod := newPod(id, sometimes(r, 2, node), step)
			pod.Annotations["padding"] = "<é \"\u2028\\\n>"
			p.write("POST", collection, toJSON(p.t, pod))
			exists[id], bound[id] = true, pod.Spec.NodeName != ""
		case r.oneIn(6):
			p.write("DELETE", collection+"/"+name+"?gracePeriodSeconds=0", "")
			exists[id] = false
		case r.oneIn(3) && !bound[id]:
			p.write("POST", collection+"/"+name+"/binding", toJSON(p.t, object{"metadata": object{"name": name}, "target": object{"name": node}}))
			bound[id] = true
		case r.oneIn(3):
			p.write("PATCH", collection+"/"+name+"/status", toJSON(p.t, object{"status": object{"podIP": "10.1.2.3", "phase": pick(r, "Running", "Failed", "Succeeded")}}))
		default:
			labels := object{"step": step, "example.com/tier": pick[any](r, nil, "", "web")}
			p.write("PATCH", collection+"/"+name, toJSON(p.t, object{"metadata": object{"labels": labels}}))
		}
	}
	p.write("PATCH", "/api/v1/namespaces/a/pods/fixed", `{"metadata":{"labels":{"last":"true"}}}`)
}

var otherKinds = map[string]string{
	"/api/v1/nodes":                                         `{"metadata":{"name":"node-1","labels":{"node-role.kubernetes.io/worker":""}},"status":{"conditions":[{"type":"Ready","status":"True"}]}}`,
	"/api/v1/namespaces/a/services":                         `{"metadata":{"name":"s"},"spec":{"selector":{"step":"1"},"ports":[{"port":80}]}}`,
	"/api/v1/namespaces/a/configmaps":                       `{"metadata":{"name":"c"},"data":{"resourceVersion":"7"}}`,
	"/apis/coordination.k8s.io/v1/namespaces/a/leases":      `{"metadata":{"name":"l"},"spec":{"holderIdentity":"me"}}`,
	"/apis/discovery.k8s.io/v1/namespaces/a/endpointslices": `{"metadata":{"name":"e"},"addressType":"IPv4","endpoints":[{"addresses":["10.1.0.1"]}],"ports":[{"port":80}]}`,
}

// answer is all of a response that must agree, with a paged list followed to its end.
type answer struct {
	Code   int
	Values []object
}

func (p *pair) ask(client *http.Client, base, target, accept string) (result answer) {
	for page := target; ; {
		code, body := fetch(p.t, client, "GET", base+page, "", "Accept", accept)
		result.Code = code
		token := ""
		for _, value := range decodeAll(body) {
			token, _ = at(value, "metadata")["continue"].(string)
			if p.normalise(value) {
				result.Values = append(result.Values, value)
			}
		}
		if token == "" {
			return result
		}
		next, err := url.Parse(target)
		require.NoError(p.t, err)
		query := next.Query()
		query.Del("resourceVersion")
		query.Del("resourceVersionMatch")
		query.Set("continue", token)
		page = next.Path + "?" + query.Encode()
	}
}

// normalise removes the differences that docs/compatibility.md lists, and reports whether to keep the value.
func (p *pair) normalise(value object) bool {
	if event, isEvent := value["type"]; isEvent {
		metadata := at(value, "object", "metadata")
		if event == "BOOKMARK" {
			p.normaliseRevision(metadata)
			// kube-apiserver fills its bookmarks out with a typed object's empty fields.
			for _, field := range []string{"spec", "status", "addressType", "endpoints", "ports"} {
				delete(at(value, "object"), field)
			}
			// When ordinary bookmarks come is up to the server.
			return metadata["annotations"] != nil
		}
		return p.normalise(at(value, "object"))
	}
	metadata := at(value, "metadata")
	switch kind := fmt.Sprint(value["kind"]); {
	case kind == "Status" && value["code"] != 404.0:
		// Clients act on the code, the reason and the cause of a 504, not on the wording.
		delete(value, "message")
		if value["code"] != 504.0 {
			delete(value, "details")
		}
	case kind == "Table":
		normaliseTable(value)
		fallthrough
	case strings.HasSuffix(kind, "List"):
		p.normaliseRevision(metadata)
		if metadata["continue"] != nil {
			metadata["continue"] = "opaque"
		}
		items, _ := value["items"].([]any)
		for _, item := range items {
			delete(item.(object), "kind")
			delete(item.(object), "apiVersion")
		}
	}
	return true
}

// normaliseRevision equates revisions after the last write, which kube-apiserver's own writes keep raising.
func (p *pair) normaliseRevision(metadata object) {
	var revision int
	if _, err := fmt.Sscan(fmt.Sprint(metadata["resourceVersion"]), &revision); err == nil && revision >= p.last {
		metadata["resourceVersion"] = "current"
	}
}

// normaliseTable keeps what kubectl prints.
func normaliseTable(value object) {
	columns, _ := value["columnDefinitions"].([]any)
	for _, column := range columns {
		delete(column.(object), "description")
	}
	rows, _ := value["rows"].([]any)
	for _, row := range rows {
		delete(row.(object), "conditions")
		row.(object)["cells"] = table(fmt.Sprintf("%q", row.(object)["cells"]))
	}
}

func (p *pair) compare(target, accept string) {
	var want answer
	var reference sync.WaitGroup
	reference.Go(func() { want = p.ask(p.server.Client, p.server.HTTP, target, accept) })
	got := p.ask(http.DefaultClient, p.cache.HTTP, target, accept)
	reference.Wait()
	if len(want.Values) == 0 && want.Code != http.StatusOK {
		p.t.Errorf("%s: kube-apiserver's %d is not JSON", target, want.Code)
	}
	sortInitialEvents(target, want.Values)
	want = withDeliberateDifferences(target, want)
	if difference := cmp.Diff(want, got); difference != "" {
		p.t.Errorf("%s, Accept: %s (-kube-apiserver +cache)\n%s", target, accept, changedLines(difference))
	}
}

func TestHTTPSideGivesKubeAPIServersAnswers(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		for name, storage := range map[string]string{"json": acceptJSON, "protobuf": acceptProtobuf} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				testHTTPSideGivesKubeAPIServersAnswers(t, release, storage)
			})
		}
	})
}

func testHTTPSideGivesKubeAPIServersAnswers(t *testing.T, release harness.Release, storage string) {
	tidemark := harness.Up(t)
	flags, hasShards := []string{"--storage-media-type=" + storage}, release == harness.Newest
	if hasShards {
		flags = append(flags, "--feature-gates=ShardedListAndWatch=true")
	}
	p := &pair{t: t, server: release.StartAPIServer(t, tidemark.Endpoints(), flags...), cache: tidemark.Cache}
	p.churn(&requests{Rand: rand.New(rand.NewPCG(*seed, 0))})
	// Brings both up to date, so that reads at "any revision" have one right answer.
	p.compare("/api/v1/pods", acceptJSON)

	// Each watch runs to its timeout, so many must run at once.
	var comparisons sync.WaitGroup
	slots := make(chan struct{}, 32)
	cases := httpCases(p.first, p.last, hasShards)
	for _, c := range cases {
		slots <- struct{}{}
		comparisons.Go(func() {
			defer func() { <-slots }()
			p.compare(c.target, c.accept)
		})
	}
	comparisons.Wait()
	t.Logf("%d requests over revisions %d to %d", len(cases), p.first, p.last)
}

// sortInitialEvents puts a watch's initial state in key order, which kube-apiserver does not promise.
func sortInitialEvents(target string, events []object) {
	if !strings.Contains(target, "watch=") || regexp.MustCompile(`resourceVersion=[1-9]`).MatchString(target) && !strings.Contains(target, "sendInitialEvents=true") {
		return
	}
	key := func(event object) string {
		metadata := at(event, "object", "metadata")
		if rows, _ := at(event, "object")["rows"].([]any); len(rows) > 0 {
			metadata = at(rows[0].(object), "object", "metadata")
		}
		return fmt.Sprint(event["type"], metadata["namespace"], "/", metadata["name"])
	}
	slices.SortStableFunc(events, func(a, b object) int { return strings.Compare(key(a), key(b)) })
}

// changedLines cuts a diff of whole pods down to a readable size.
func changedLines(difference string) (changed string) {
	for line := range strings.Lines(difference) {
		if strings.HasPrefix(line, "-") || strings.HasPrefix(line, "+") {
			changed += fmt.Sprintf("%.200s\n", strings.TrimSpace(line))
		}
	}
	return fmt.Sprintf("%.3000s", changed)
}
