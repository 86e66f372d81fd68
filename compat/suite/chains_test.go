package suite

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidemark/compat/internal/harness"
)

// judges is kube-apiserver, a cache in front of it, and every port of a store and of a cache on its own.
type judges struct {
	t                  *testing.T
	release            harness.Release
	apiServer, gateway string
	ports              []string
	// files holds the two files of authorities, with what they held at first.
	files   map[string][]byte
	servers *x509.CertPool
	lists   int
}

func startJudges(t *testing.T, release harness.Release) *judges {
	plane, alone := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1), harness.Up(t, "--stores", "1", "--tls")
	j := &judges{
		t: t, release: release, apiServer: plane.URL(), gateway: plane.StartCaches(1)[0].HTTP, files: map[string][]byte{}, servers: x509.NewCertPool(),
		ports: []string{alone.Endpoints()[0], alone.Cache.HTTP, alone.Cache.Etcd},
	}
	for _, file := range []string{plane.File("ca.crt"), alone.CA} {
		j.files[file] = sure(os.ReadFile(file))
		j.servers.AppendCertsFromPEM(j.files[file])
	}
	return j
}

// list makes these chains' roots the only ones that were added, and returns once every judge has read them.
func (j *judges) list(chains ...chain) {
	j.lists++
	last := sure(signLinks(plainLinks(fmt.Sprint("last of list ", j.lists), 0)))
	for file, contents := range j.files {
		contents = slices.Clone(contents)
		for _, c := range append(slices.Clone(chains), last) {
			contents = append(contents, c.listedPEM()...)
		}
		require.NoError(j.t, os.WriteFile(file+".new", contents, 0o600))
		require.NoError(j.t, os.Rename(file+".new", file))
	}
	require.EventuallyWithT(j.t, func(t *assert.CollectT) {
		client := j.client(last, tls.VersionTLS13, true)
		defer client.CloseIdleConnections()
		assert.True(t, j.compare(t, client, last))
	}, harness.Patience, 50*time.Millisecond)
}

func (j *judges) client(c chain, version uint16, http2 bool) *http.Client {
	show := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.shown, nil }
	config := &tls.Config{RootCAs: j.servers, GetClientCertificate: show, MaxVersion: version}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: http2}, Timeout: harness.Patience}
}

// whoAmI is whom server takes the client for, or nothing if it refuses the certificate.
func whoAmI(t assert.TestingT, client *http.Client, server string) string {
	response, err := client.Post(server+"/apis/authentication.k8s.io/v1/selfsubjectreviews", "application/json", strings.NewReader("{}"))
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	var review object
	assert.NoError(t, json.Unmarshal(sure(io.ReadAll(response.Body)), &review))
	if response.StatusCode == http.StatusUnauthorized {
		return ""
	}
	assert.Equal(t, http.StatusCreated, response.StatusCode, review)
	user := at(at(review, "status"), "userInfo")
	return fmt.Sprint(user["username"], user["groups"], user["extra"])
}

// compare expects kube-apiserver's verdict from all the others, and returns it.
func (j *judges) compare(t assert.TestingT, client *http.Client, c chain) (isTrusted bool) {
	user := whoAmI(t, client, j.apiServer)
	// Older releases take a few names under constraints that the newest refuses. The stricter verdict counts.
	if c.hasWeakSigner || (j.release != harness.Newest && !c.isTrustedByThisGo()) {
		user = ""
	}
	assert.Equal(t, user, whoAmI(t, client, j.gateway), "at the gateway: %q", c.description)
	for _, port := range j.ports {
		status := 0
		if response, err := client.Get(port + "/metrics"); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
			status = response.StatusCode
		}
		assert.Equal(t, user != "", status != 0 && status != http.StatusUnauthorized, "%s gave %d: %q", port, status, c.description)
	}
	return user != ""
}

// TestEveryPortTrustsExactlyTheChainsThatKubeAPIServerDoes has seeded chains judged by both.
func TestEveryPortTrustsExactlyTheChainsThatKubeAPIServerDoes(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		j, r := startJudges(t, release), &requests{Rand: rand.New(rand.NewPCG(*seed, 0))}
		var chains []chain
		// Each oddity by itself at each level, and then a random mixture. kube-apiserver publishes at most 1 MB of roots.
		for _, odd := range oddities {
			for level, place := range []string{"leaf", "intermediate", "root"} {
				links := plainLinks(fmt.Sprint(len(chains)), 1)
				odd.apply(links[level])
				if c, err := signLinks(links); err == nil {
					c.description = []string{place + ": " + odd.name}
					chains = append(chains, c)
				}
			}
		}
		for len(chains) < 1000 {
			chains = append(chains, r.drawChain(fmt.Sprint(len(chains))))
		}
		j.list(chains...)

		var trusted atomic.Int64
		var inFlight errgroup.Group
		inFlight.SetLimit(4)
		for _, c := range chains {
			client := j.client(c, pick[uint16](r, tls.VersionTLS12, tls.VersionTLS13), r.oneIn(2))
			inFlight.Go(func() error {
				defer client.CloseIdleConnections()
				if j.compare(t, client, c) {
					trusted.Add(1)
				}
				return nil
			})
		}
		_ = inFlight.Wait()
		t.Logf("seed %d: %d of %d chains were trusted", *seed, trusted.Load(), len(chains))
		assert.InDelta(t, 500, trusted.Load(), 250, "too few of one verdict for the comparison to mean much")
	})
}

// TestAChainIsJudgedAgainAtEachRequest keeps connections open while certificates begin and end, and a root is removed.
func TestAChainIsJudgedAgainAtEachRequest(t *testing.T) {
	t.Parallel()
	j := startJudges(t, harness.Newest)
	turn := time.Now().Add(20 * time.Second).Truncate(time.Second)
	var chains []chain
	add := func(description string, change func([]*link)) {
		links := plainLinks(description, 1)
		change(links)
		c := sure(signLinks(links))
		c.description = []string{description}
		chains = append(chains, c)
	}
	add("ends with the removal of its root", func([]*link) {})
	for level := range 3 {
		add(fmt.Sprint("ends at level ", level), func(links []*link) { links[level].NotAfter = turn })
		add(fmt.Sprint("begins at level ", level), func(links []*link) { links[level].NotBefore = turn })
	}
	j.list(chains...)
	var clients [][2]*http.Client
	for _, c := range chains {
		clients = append(clients, [2]*http.Client{j.client(c, tls.VersionTLS13, false), j.client(c, tls.VersionTLS13, true)})
	}
	expectTrusted := func(prefix string) {
		for i, c := range chains {
			for _, client := range clients[i] {
				assert.Equal(t, strings.HasPrefix(c.description[0], prefix), j.compare(t, client, c), c.description)
			}
		}
	}
	// Often enough that no connection is closed for being idle.
	for time.Until(turn) > 4*time.Second {
		expectTrusted("ends")
		time.Sleep(time.Second)
	}
	j.list(chains[1:]...)
	time.Sleep(time.Until(turn))
	expectTrusted("begins")
}

// Go's own encoder writes none of these names, so they are put together by hand.
func TestEveryPortJudgesMalformedNamesAsKubeAPIServerDoes(t *testing.T) {
	t.Parallel()
	const email, uri, address = 1, 6, 7
	name := func(tag int, text string) asn1.RawValue {
		return asn1.RawValue{Class: asn1.ClassContextSpecific, Tag: tag, Bytes: []byte(text)}
	}
	names := []asn1.RawValue{name(address, string(net.ParseIP("10.0.0.1").To16())), name(address, string(net.ParseIP("fd00::1")))}
	for _, text := range []string{
		"https://good.example/", `https://bad.example\@good.example/`, "https://a b@good.example/", "https://a@b:c@good.example:1/", "https://%zz@good.example",
		"1a://good.example/", "a_b://good.example/", "a+1://good.example", "://good.example", "//good.example", "///good.example", "a/b://good.example", "*",
		"https://good.example/?a#%zz", "https://good.example/?%zz#%20", "https://good.example/%zz", "https://good.example#\x01", "https://good.example?\x01", "urn:%zz",
		"https://a[.good.example/", "https://a].good.example/", "https://a].good.example:1/", "https://a<.good.example", "https://a|.good.example",
		"https://good.example:x", "https://good.example:", "https://good.example:1:2", "a://good.example:1:2", "a://good.example:1,bad.example:2", "a://good.example:x]",
		"https://[fd00::1]:1", "https://[10.0.0.1]", "https://[good.example]", "https://[fd00::1]x", "https://[fd00::1", "https://good.example.", "https://",
		"https://a%25.good.example", "https://b%25.good.example", "https://%61.good.example", "https://%c3%a9.good.example", "https://a%2.good.example",
		"https://[fe80::1%25e0]", "https://[fe80::1%25]", "https://[fe80::1%25%41%5b]]:1", "https://[fe80::1%25%20]", "https://[fe80::1%25%7c]", "https://[fe80::1%25[]", "https://[fe80::1%e0]",
	} {
		names = append(names, name(uri, text))
	}
	for _, local := range []string{`"a b"`, `"a@b"`, `""`, `a\ b`, `"a\"b"`, `"a"b`, `"a`, "\"a\tb\"", "\"a\\\tb\"", "\"a\\\nb\"", `a\..b`, `"a..b"`, `a b`, `"barred"`, `b\arred`} {
		names = append(names, name(email, local+"@good.example"), name(email, local+"@bad.example"))
	}
	j := startJudges(t, harness.Newest)
	var chains []chain
	for _, name := range names {
		for _, isConstrained := range []bool{false, true} {
			links := plainLinks(fmt.Sprint(len(chains)), 0)
			links[0].ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: sure(asn1.Marshal([]asn1.RawValue{name}))}}
			if _, ipv6, _ := net.ParseCIDR("::/0"); isConstrained {
				links[1].PermittedURIDomains, links[1].PermittedIPRanges = []string{"good.example"}, []*net.IPNet{ipv6}
				links[1].ExcludedURIDomains = []string{"b%.good.example"}
				links[1].PermittedEmailAddresses, links[1].ExcludedEmailAddresses = []string{"good.example"}, []string{"barred@good.example"}
			}
			c := sure(signLinks(links))
			c.description = []string{string(name.Bytes), fmt.Sprint("constrained: ", isConstrained)}
			chains = append(chains, c)
		}
	}
	j.list(chains...)
	for _, c := range chains {
		j.compare(t, j.client(c, tls.VersionTLS13, false), c)
	}
}
