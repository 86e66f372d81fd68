package suite

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// wireCase is one request, which goes to kube-apiserver and to the cache alike.
type wireCase struct {
	method, target string
	headers        http.Header
	body           string
	// fromMemory says that the case would show nothing if the cache passed it on.
	fromMemory bool
}

func (c wireCase) String() string {
	return fmt.Sprintf("%s %.200s %.200s", c.method, c.target, fmt.Sprint(c.headers))
}

// wireAnswer is all that a client can see of an answer, less what differs between two kube-apiservers.
type wireAnswer struct {
	Status  int
	Headers http.Header
	Body    []string
}

var anyUUID = regexp.MustCompile(`^[0-9a-f-]{36}$`)

// comparableLines gives JSON one order of members and one way to escape, and keeps how many lines it had.
func comparableLines(contentType string, body []byte) []string {
	lines := strings.Split(string(body), "\n")
	if contentType != acceptJSON {
		return lines
	}
	lines = []string{fmt.Sprint(len(lines), " lines")}
	for decoder := json.NewDecoder(bytes.NewReader(body)); decoder.More(); {
		var value object
		if err := decoder.Decode(&value); err != nil {
			return append(lines, err.Error())
		}
		// The revision of a list moves with every write, and its token is opaque.
		if value["items"] != nil {
			metadata := at(value, "metadata")
			metadata["resourceVersion"], metadata["continue"] = "", metadata["continue"] != nil && metadata["continue"] != ""
		}
		sorted, _ := json.MarshalIndent(value, "", " ")
		lines = append(lines, strings.Split(presentRevision.ReplaceAllString(string(sorted), "current"), "\n")...)
	}
	return lines
}

var presentRevision = regexp.MustCompile(`current: \d+`)

func (c wireCase) send(t *testing.T, client *http.Client, server string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(harness.Context(t), c.method, server, strings.NewReader(c.body))
	require.NoError(t, err)
	// Opaque keeps the target as it is written.
	request.URL.Opaque, request.URL.RawQuery, _ = strings.Cut(c.target, "?")
	maps.Copy(request.Header, c.headers)
	return client.Transport.RoundTrip(request)
}

// ask repeats a watch whose one second ran out inside a starved kube-apiserver before it could begin. That has no answer
// to compare. The cache has no such error of its own, and isFromMemory is always that of the first try.
func (c wireCase) ask(t *testing.T, client *http.Client, server string) (answer wireAnswer, isFromMemory bool) {
	began := time.Now()
	answer, isFromMemory = c.askOnce(t, client, server)
	for range 3 {
		hasExpired := strings.Contains(strings.Join(answer.Body, ""), "context deadline exceeded")
		if isFromMemory || answer.Status == 0 || !hasExpired || !strings.Contains(c.target, "timeoutSeconds=1") || time.Since(began) < time.Second {
			break
		}
		t.Logf("%s ran out of time in kube-apiserver", c)
		began = time.Now()
		answer, _ = c.askOnce(t, client, server)
	}
	return answer, isFromMemory
}

func (c wireCase) askOnce(t *testing.T, client *http.Client, server string) (answer wireAnswer, isFromMemory bool) {
	response, err := c.send(t, client, server)
	if err != nil {
		return wireAnswer{Body: []string{err.Error()}}, false
	}
	defer response.Body.Close()
	reader := response.Body
	if response.Header.Get("Content-Encoding") == "gzip" {
		reader, err = gzip.NewReader(reader)
		require.NoError(t, err)
	}
	body, err := io.ReadAll(reader)
	assert.NoError(t, err, c)
	headers := response.Header
	isFromMemory = headers.Get(fromMemoryHeader) != ""
	headers["Audit-Id"] = []string{anyUUID.ReplaceAllString(headers.Get("Audit-Id"), "a UUID")}
	headers["Date"] = []string{fmt.Sprint(len(headers.Get("Date")), " characters")}
	// The cache takes no seat in flow control. How a body is framed and packed is each server's choice.
	for _, name := range []string{fromMemoryHeader, "X-Kubernetes-Pf-Flowschema-Uid", "X-Kubernetes-Pf-Prioritylevel-Uid", "Content-Length", "Content-Encoding", "Vary"} {
		headers.Del(name)
	}
	return wireAnswer{response.StatusCode, headers, comparableLines(headers.Get("Content-Type"), body)}, isFromMemory
}

const wireMaps = "/api/v1/namespaces/wire/configmaps"

// wireCases makes the requests. revision is one at which all the objects were there.
func wireCases(revision string) (cases []wireCase) {
	get := func(fromMemory bool, target string, headers ...string) {
		c := wireCase{method: "GET", target: target, headers: http.Header{}, fromMemory: fromMemory}
		for pair := range slices.Chunk(headers, 2) {
			c.headers.Add(pair[0], pair[1])
		}
		cases = append(cases, c)
	}
	const metadata, metadataList = ";as=PartialObjectMetadata;g=meta.k8s.io;v=v1", ";as=PartialObjectMetadataList;g=meta.k8s.io;v=v1"
	exact, watch := "?resourceVersionMatch=Exact&resourceVersion="+revision, "?watch=1&timeoutSeconds=1&fieldSelector=metadata.name=one"
	for _, target := range []string{wireMaps + exact, wireMaps + "/one", wireMaps + "/absent", wireMaps + watch,
		"/apis/example.com/v1/wires" + exact, "/apis/example.com/v1/wires/one", "/apis/example.com/v1/wires/absent", "/apis/example.com/v1/wires" + watch} {
		for _, accept := range []string{"", "*/*", acceptJSON, acceptJSON + ", */*", acceptProtobuf + ", */*", acceptProtobuf + "," + acceptJSON} {
			get(true, target, "Accept", accept)
		}
		for _, accept := range []string{
			acceptProtobuf, "application/yaml," + acceptJSON, "application/cbor," + acceptJSON, "text/html", "application/*", "APPLICATION/JSON", "*",
			"*/*," + acceptProtobuf, acceptJSON + ";q=0.5," + acceptProtobuf, acceptJSON + ";q=0", acceptJSON + ";pretty=1", acceptJSON + ";stream=watch",
			acceptJSON + ";stream=other", acceptJSON + ";charset=utf-8", acceptJSON + ";sv=1," + acceptProtobuf, acceptJSON + ";g=meta.k8s.io",
			acceptJSON + metadata, acceptJSON + metadataList, acceptJSON + metadata + "," + acceptJSON, acceptJSON + metadataList + "," + acceptJSON,
			acceptProtobuf + metadata + "," + acceptJSON, acceptProtobuf + metadataList + "," + acceptJSON,
			acceptJSON + metadata + "beta1," + acceptJSON, acceptJSON + metadataList + "beta1," + acceptJSON,
		} {
			get(false, target, "Accept", accept)
		}
		for _, agent := range []string{"curl/8.5.0", "Wget/1.21", "Mozilla/5.0 (X11)"} {
			get(true, target, "User-Agent", agent)
			get(false, target, "User-Agent", agent, "Accept-Encoding", "gzip")
		}
		get(true, target, "Audit-Id", "chosen by the client")
		get(true, target, "Accept-Encoding", "gzip")
		get(true, target, "If-None-Match", "*", "Range", "bytes=0-1", "Odd", "caf\xe9")
		get(false, target, "Origin", "https://console.example.com")
		get(false, target, "Origin", "https://other.example.com")
	}
	for _, options := range []string{
		"limit=1", "limit=1&labelSelector=a", "limit=2&resourceVersion=0", "limit=100", "limit=0", "limit=-1", "limit=x", "limit=%2B1", "limit=", "continue=x", "continue=",
		"resourceVersion=x", "resourceVersion=-1", "resourceVersion=00", "resourceVersion=", "resourceVersion=999999999", "resourceVersion=99999999999999999999",
		"resourceVersion=0&resourceVersionMatch=Exact", "resourceVersionMatch=NotOlderThan", "resourceVersion=999999999&resourceVersionMatch=NotOlderThan",
		"resourceVersion=00&resourceVersionMatch=Exact", "timeout=1m", "timeout=5", "timeout=.s", "timeoutSeconds=", "timeoutSeconds=-1", "pretty=true", "pretty=false", "unknown=1",
		"includeObject=Object", "includeObject=x", "sendInitialEvents=true", "sendInitialEvents=", "allowWatchBookmarks=true", "watch=false", "watch=0&watch=1",
		"labelSelector=a+in+(b,c)", "labelSelector=a+in+()", "labelSelector=a%3D", "labelSelector=!a,", "labelSelector=n%3E1", "labelSelector=n%3Ex", "labelSelector=a=b;c",
		"labelSelector=%ff", "labelSelector=é", "labelSelector=a%3D-b", "labelSelector=a/b/c", "labelSelector=" + strings.Repeat("a", 64), "labelSelector=" + strings.Repeat("a,", 9000) + "a",
		"fieldSelector=metadata.name!=one", "fieldSelector=metadata.name=", "fieldSelector=,", "fieldSelector=x=y", "fieldSelector=metadata.name", "fieldSelector=metadata.namespace=other",
		"fieldSelector=metadata.name={a|b}", "fieldSelector=metadata.name=a%5C,b", "fieldSelector=metadata.name=a/b",
	} {
		get(false, wireMaps+"?"+options)
		get(false, wireMaps+"/one?"+options)
	}
	for _, options := range []string{
		"resourceVersion=0", "resourceVersion=" + revision, "resourceVersion=x", "limit=1", "continue=x", "resourceVersionMatch=Exact&resourceVersion=" + revision,
		"sendInitialEvents=true", "sendInitialEvents=true&resourceVersionMatch=NotOlderThan", "sendInitialEvents=false&resourceVersionMatch=NotOlderThan",
		"sendInitialEvents=false&resourceVersionMatch=NotOlderThan&resourceVersion=0", "allowWatchBookmarks=false", "timeout=1h",
	} {
		get(false, wireMaps+watch+"&"+options)
		get(false, wireMaps+watch+"&"+options, "Impersonate-User", "someone", "Impersonate-Group", "system:masters")
	}
	for _, target := range []string{
		wireMaps + "/", wireMaps + "/one/", wireMaps + "/%6fne", wireMaps + "/a%2Fb", wireMaps + "/..", wireMaps + "/UPPER", wireMaps + "/a:b", wireMaps + "/é", wireMaps + "/a\"b",
		wireMaps + "/" + strings.Repeat("n", 300), wireMaps + "/one/status", "/api/v1/namespaces/absent/configmaps", "/api/v1/namespaces/absent/configmaps/one",
		"/api/v1/namespaces/NO_SUCH/configmaps", "/api/v1/namespaces/absent", "/api/v1/configmaps/one", "/api/v1/namespaces/wire/nodes", "/api/v2/configmaps",
		"/api/v1/watch/namespaces/wire/configmaps/one?timeoutSeconds=1", "/version", "/api/v1", "/livez", "/readyz", "/healthz", "/readyz?verbose", "/livez/ping",
	} {
		get(false, target)
	}
	for _, method := range []string{"HEAD", "OPTIONS", "TRACE", "get"} {
		cases = append(cases, wireCase{method: method, target: wireMaps + "/one", headers: http.Header{"Origin": {"https://console.example.com"}}})
	}
	get(true, wireMaps+"/one", "Large", strings.Repeat("x", 900_000))
	get(true, wireMaps+"/one", slices.Repeat([]string{"Many", "x"}, 5000)...)
	get(false, wireMaps+"/one", append([]string{"Impersonate-User", "someone"}, slices.Repeat([]string{"Impersonate-Group", "system:masters"}, 5000)...)...)
	get(false, "/version", "Large", strings.Repeat("x", 900_000))
	asJSON := http.Header{"Content-Type": {acceptJSON}}
	var unknownFields strings.Builder
	for i := range 95 {
		fmt.Fprintf(&unknownFields, `,"f%d":1`, i)
	}
	return append(cases,
		wireCase{method: "GET", target: wireMaps + "/one", body: "ignored", fromMemory: true},
		// Each of these is refused, so that it changes nothing.
		wireCase{method: "POST", target: wireMaps, headers: asJSON, body: `{"metadata":{"name":"one"}` + unknownFields.String() + "}"},
		wireCase{method: "POST", target: wireMaps, headers: asJSON, body: `{"metadata":{"name":"one"}}` + strings.Repeat(" ", 3_000_000)},
		wireCase{method: "POST", target: wireMaps, headers: asJSON, body: `{"metadata":{"name":"one"}}` + strings.Repeat(" ", 3_200_000)},
		wireCase{method: "POST", target: wireMaps, headers: http.Header{"Content-Type": {acceptJSON}, "Expect": {"100-continue"}}, body: `{"metadata":{"name":"one"}}`},
	)
}

func TestGatewayIsInvisibleOnTheWire(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		plane := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1,
			`--cors-allowed-origins=//console\.example\.com$`, "--strict-transport-security-directives=max-age=31536000,preload", "--http2-max-streams-per-connection=20")
		kubectl := kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))
		kubectl(`{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":"wires.example.com"},"spec":{"group":"example.com","scope":"Cluster",
			"names":{"plural":"wires","kind":"Wire"},"versions":[{"name":"v1","served":true,"storage":true,"schema":{"openAPIV3Schema":{"type":"object"}}}]}}`, "create -f -")
		kubectl("", "wait --for condition=Established crd/wires.example.com")
		kubectl(`{"apiVersion":"example.com/v1","kind":"Wire","metadata":{"name":"one","annotations":{"odd":"<é&\u2028>"}}}`, "create -f -")
		kubectl("", "create namespace wire")
		for _, name := range []string{"one", "two", "three"} {
			kubectl("", "create configmap -n wire --from-literal odd=<é&> "+name)
		}
		kubectl("", "label configmap -n wire one two a=b n=2")
		// A read of one name is rightly passed on once its review is 0.5 s late, and reviews queue behind this test's own
		// requests. So one cache needs none. The other reviews each read where kube-apiserver hides its flags.
		// An exact list from before the window is rightly passed on too, and a slow run outlasts the usual 60 s.
		flags := []string{"--gzip=always", "--window-age=1h"}
		cache, reviewing := plane.StartCaches(1, append(flags, "--authorization-mode=Node,RBAC")...)[0], plane.StartCaches(1, flags...)[0]
		for _, cache := range []*harness.Server{cache, reviewing} {
			awaitFromMemory(t, clientOver(t, plane, "h2"), cache, []string{"v1/configmaps", "v1/namespaces", "example.com/v1/wires"})
		}
		awaitLocalRules(t, clientOver(t, plane, "h2"), cache)
		// An exact list from before the cache followed its kind is passed on, and the cache's first read writes a key.
		revision := newZoo(t, plane).revision()

		compare := func(atOnce int, cases []wireCase, mustServe *harness.Server, servers ...*harness.Server) {
			var comparisons sync.WaitGroup
			turns := make(chan bool, atOnce)
			for _, protocol := range httpProtocols {
				client := clientOver(t, plane, protocol)
				for _, c := range cases {
					turns <- true
					comparisons.Go(func() {
						defer func() { <-turns }()
						theirs, _ := c.ask(t, client, plane.URL())
						for _, server := range servers {
							ours, isFromMemory := c.ask(t, client, server.HTTP)
							if difference := gocmp.Diff(theirs, ours); difference != "" {
								t.Errorf("%s over %s, reviewing: %t (-kube-apiserver +cache)\n%.900s", c, protocol, server == reviewing, cmp.Or(changedLines(difference), difference))
							}
							assert.True(t, isFromMemory || !c.fromMemory || server != mustServe, "%s was passed on, reviewing: %t", c, server == reviewing)
						}
					})
				}
			}
			comparisons.Wait()
		}
		compare(64, wireCases(revision), cache, cache, reviewing)
		// With less in the way of its reviews, the other cache answers those reads from memory too.
		compare(8, slices.DeleteFunc(wireCases(revision), func(c wireCase) bool { return !c.fromMemory }), reviewing, reviewing)

		// More endless watches than kube-apiserver takes on one connection hold up nothing.
		client := clientOver(t, plane, "h2")
		for range 50 {
			openStream(t, client, cache.HTTP+wireMaps+"?watch=1", "Origin", "https://console.example.com")
		}
	})
}

// kube-apiserver waits 32 s for a request's head, 90 s on an idle connection, and for ever for the reader of a log.
func TestGatewayIsAsPatientAsKubeAPIServer(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	log := strings.Repeat(strings.Repeat("x", 99)+"\n", 400_000)
	kubectl := kubectlFor(t, harness.Kubeconfig(t, plane.URL(), plane.Admin))
	kubectl(fmt.Sprintf(`{"apiVersion":"v1","kind":"Node","metadata":{"name":"here"},"status":{"addresses":[{"type":"InternalIP","address":"127.0.0.1"}],`+
		`"daemonEndpoints":{"kubeletEndpoint":{"Port":%d}}}}`, startKubeletWithLog(t, log)), "create -f -")
	kubectl("", "create serviceaccount default")
	kubectl(toJSON(t, newPod("default/talker", "here", "one")), "create -f -")
	cache := plane.StartCaches(1)[0]
	config, err := rest.TLSConfigFor(plane.AdminConfig(plane.URL()))
	require.NoError(t, err)

	const head, pause = "GET /version HTTP/1.1\r\nHost: x\r\n\r\n", 70 * time.Second
	var clients sync.WaitGroup
	for _, server := range []*harness.Server{plane.APIServers[0], cache} {
		for name, plan := range map[string]struct {
			before string
			pause  time.Duration
			after  string
		}{
			"a late first request": {"", 20 * time.Second, head},
			"a slow head":          {head[:20], 20 * time.Second, head[20:]},
			"an idle connection":   {head, pause, head},
		} {
			clients.Go(func() {
				connection, err := tls.Dial("tcp", server.Address(), config)
				require.NoError(t, err)
				defer connection.Close()
				fmt.Fprint(connection, plan.before)
				time.Sleep(plan.pause)
				fmt.Fprint(connection, plan.after)
				answers := bufio.NewReader(connection)
				for range strings.Count(plan.before+plan.after, "GET") {
					if response, err := http.ReadResponse(answers, nil); assert.NoError(t, err, "%s at %s", name, server.Name) {
						assert.Equal(t, http.StatusOK, response.StatusCode, "%s at %s", name, server.Name)
						response.Body.Close()
					}
				}
			})
		}
		for _, protocol := range httpProtocols {
			for _, reader := range []string{"rests", "is suspended"} {
				clients.Go(func() {
					client, gate := clientOver(t, plane, protocol), new(sync.RWMutex)
					client.Transport.(*http.Transport).DialContext = gatedDialer(gate)
					stream := openStream(t, client, server.HTTP+"/api/v1/namespaces/default/pods/talker/log")
					if reader == "is suspended" {
						// It does not even answer a ping, as after Ctrl-Z.
						gate.Lock()
						time.AfterFunc(pause, gate.Unlock)
					}
					time.Sleep(pause)
					length, err := io.Copy(io.Discard, stream)
					assert.EqualValues(t, len(log), length, "a reader that %s, at %s over %s: %v", reader, server.Name, protocol, err)
				})
			}
		}
	}
	clients.Wait()
}

func startKubeletWithLog(t *testing.T, log string) (port int) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, log) }))
	t.Cleanup(server.Close)
	return server.Listener.Addr().(*net.TCPAddr).Port
}

// gated is a connection that reads nothing while its gate is locked.
type gated struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gated) Read(space []byte) (int, error) {
	c.gate.RLock()
	c.gate.RUnlock()
	return c.Conn.Read(space)
}

func gatedDialer(gate *sync.RWMutex) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return gated{connection, gate}, err
	}
}
