package suite

import (
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// flagOf points at the value of one of the server's flags.
func flagOf(server *harness.Server, flag string) *string {
	return &server.Argv[slices.Index(server.Argv, flag)+1]
}

// TestTheManualsKubeconfigHasNothingThatExpires runs a cache whose only credential is the front proxy's certificate,
// and renews that as kubeadm would.
func TestTheManualsKubeconfigHasNothingThatExpires(t *testing.T) {
	eachRelease(t, func(t *testing.T, release harness.Release) {
		plane := release.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
		cache, admin := plane.StartCaches(1)[0], sure(plane.Admin.HTTPClient())
		expiry := func(file string) string {
			_, metrics := fetch(t, admin, "GET", cache.HTTP+"/metrics", "")
			_, rest, _ := strings.Cut(metrics, fmt.Sprintf("\ntidemark_certificate_expiry_time_seconds{file=%q,position=\"1\"} ", file))
			value, _, _ := strings.Cut(rest, "\n")
			return value
		}
		ofFile := func(file string) string {
			block, _ := pem.Decode(sure(os.ReadFile(file)))
			return fmt.Sprint(sure(x509.ParseCertificate(block.Bytes)).NotAfter.Unix())
		}
		for _, flag := range []string{"--ca", "--cert", "--upstream-ca", "--upstream-cert", "--proxy-client-cert"} {
			assert.Equal(t, ofFile(*flagOf(cache, flag)), expiry(*flagOf(cache, flag)), flag)
		}
		kubeconfig := *flagOf(cache, "--kubeconfig")
		assert.Equal(t, ofFile(plane.File("ca.crt")), expiry(kubeconfig+"#certificate-authority"))
		assert.Equal(t, ofFile(plane.File("tidemark.crt")), expiry(kubeconfig+"#client-certificate"))

		manual := string(sure(os.ReadFile(harness.InRepository("deploy/kubernetes/tidemark.conf"))))
		require.NoError(t, os.WriteFile(kubeconfig, []byte(strings.ReplaceAll(manual, "/etc/kubernetes/pki/ca.crt", plane.File("ca.crt"))), 0o600))
		require.Eventually(t, func() bool { return expiry(kubeconfig+"#client-certificate") == "" }, harness.Patience, 50*time.Millisecond)

		authority := sure(tls.LoadX509KeyPair(plane.File("front-proxy-ca.crt"), plane.File("front-proxy-ca.key")))
		renew := func(end time.Time) {
			key := curveKey(elliptic.P256())
			leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "front-proxy-client"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: end}
			require.NoError(t, pki.Pair{
				Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: sure(x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, key.Public(), authority.PrivateKey))}),
				Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: sure(x509.MarshalPKCS8PrivateKey(key))}),
			}.Save(*flagOf(cache, "--proxy-client-cert"), *flagOf(cache, "--proxy-client-key")))
		}
		cache.Crash()
		end := time.Now().Add(12 * time.Second)
		renew(end)
		cache.Launch().Await()
		renew(end.Add(time.Hour))
		time.Sleep(time.Until(end.Add(time.Second)))

		assert.Equal(t, fmt.Sprint(end.Add(time.Hour).Unix()), expiry(*flagOf(cache, "--proxy-client-cert")))
		awaitFromMemory(t, admin, cache, []string{"v1/configmaps"})
		// The cache's own name goes with no caller's request.
		assert.Contains(t, whoAmI(t, admin, cache.HTTP), "kubernetes-super-admin")
		assert.Equal(t, http.StatusForbidden, statusOf(sure(rest.HTTPClientFor(plane.Config(cache.HTTP, pki.Pair{}))), cache.HTTP+"/api/v1/secrets"))
	})
}

// TestGatewayStartsWithTheKubeconfigsThatKubectlTakes also checks that no refusal quotes a key or a token.
func TestGatewayStartsWithTheKubeconfigsThatKubectlTakes(t *testing.T) {
	t.Parallel()
	const token = "the-token-of-the-cache"
	tokens := harness.WriteFile(t, token+",tidemark,1\n")
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, "--token-auth-file", tokens)
	cache := plane.StartCaches(1)[0]
	cache.Crash()
	cache.Argv = slices.Delete(cache.Argv, slices.Index(cache.Argv, "--apiservers"), slices.Index(cache.Argv, "--apiservers")+2)
	plain := fmt.Sprintf(`apiVersion: v1
kind: Config
current-context: c
clusters:
- name: c
  cluster:
    server: %s
    certificate-authority: %s
contexts:
- name: c
  context: {cluster: c, user: u}
users:
- name: u
  user:
    token: %s
`, plane.URL(), plane.File("ca.crt"), token)
	with := func(after, more string) string { return strings.Replace(plain, after, after+more, 1) }
	inJSON := harness.MustRun(t, "", harness.Kubectl(t, harness.WriteFile(t, plain), "config", "view", "--raw", "-o", "json")...)
	inUTF16 := func(order binary.ByteOrder) string {
		return string(sure(binary.Append(nil, order, utf16.Encode([]rune("\ufeff"+strings.ReplaceAll(plain, "\n", "\r\n"))))))
	}
	key := string(sure(os.ReadFile(plane.File("tidemark.key"))))
	lines, encode := strings.Split(key, "\n"), func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	withKey := func(line string) string {
		return plain + "    client-certificate: " + plane.File("tidemark.crt") + "\n    " + line + "\n"
	}
	for name, text := range map[string]string{
		"bad indentation":            withKey(" client-key-data: " + encode(key)),
		"an open quote":              withKey("client-key-data: \"" + encode(key)),
		"a key in place of path":     withKey("client-key: " + encode(key)),
		"a key on one line":          withKey("client-key-data: " + encode(strings.Join(lines[:3], " "))),
		"a key with a gap":           withKey("client-key-data: " + encode(strings.Replace(key, lines[1], lines[1]+"\n", 1))),
		"a token in place of a user": strings.Replace(plain, "user: u", "user: "+token, 1),
		"a token in place of a path": strings.Replace(plain, "token:", "tokenFile:", 1),
		"a password in the address":  with("https://", "me:"+token+"@"),
		"only a key":                 key,
	} {
		*flagOf(cache, "--kubeconfig") = harness.WriteFile(t, text)
		output, err := harness.Run(t, "", cache.Argv...)
		require.Error(t, err, name)
		t.Logf("%s: %s", name, output)
		for _, secret := range []string{token, lines[1][:16], encode(key)[:16], encode(key)[48:64], strings.Trim(fmt.Sprint([]byte(lines[1][:8])), "[]")} {
			assert.NotContains(t, strings.ReplaceAll(output+err.Error(), ",", ""), secret, name)
		}
	}

	for name, text := range map[string]string{
		"unused, incomplete entries": strings.NewReplacer("clusters:\n", "clusters:\n- {name: x, cluster: {}}\n",
			"contexts:\n", "contexts:\n- {name: x, context: null}\n- {name: z, context: {cluster: c}}\n", "users:\n", "users:\n- name: x\n").Replace(plain),
		"empty fields":                       with("  cluster:\n", "    proxy-url: ''\n    certificate-authority-data: ''\n    tls-server-name:\n") + "    client-key-data: ''\n    exec: null\n",
		"a second document":                  "---\n" + plain + "---\ncurrent-context: other\n",
		"a repeated key":                     "current-context: other\n" + plain,
		"a byte order mark":                  "\ufeff" + plain,
		"UTF-16, little end first":           inUTF16(binary.LittleEndian),
		"UTF-16, big end first":              inUTF16(binary.BigEndian),
		"JSON with tabs":                     strings.ReplaceAll(inJSON, "    ", "\t"),
		"a server with a last slash":         with(plane.URL(), "/"),
		"a merged anchor":                    strings.Replace(plain, "users:\n", "users:\n- {name: x, user: &x {token: "+token+"}}\n- {name: u, user: {<<: *x}}\nignored:\n", 1),
		"a token beside a missing tokenFile": plain + "    tokenFile: missing\n",
	} {
		*flagOf(cache, "--kubeconfig") = harness.WriteFile(t, text)
		t.Log(name)
		harness.MustRun(t, "", harness.Kubectl(t, *flagOf(cache, "--kubeconfig"), "get", "namespaces")...)
		cache.Launch().Await().Crash()
	}
}

// TestGatewayNamesNoObjectToThoseWhoMayNotReadIt gives the cache a damaged object to complain of.
func TestGatewayNamesNoObjectToThoseWhoMayNotReadIt(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	plane := harness.Newest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1)
	stored := `{"apiVersion":"v1","kind":"Service","metadata":{"namespace":"tenant","name":"merger-plans"}}`
	sure(harness.PlainEtcdClient(t, etcd.Endpoint).Put(t.Context(), "/registry/services/specs/tenant/merger-plans", stored))
	cache := plane.StartCaches(1)[0]
	admin, stranger := sure(plane.Admin.HTTPClient()), sure(plane.Identity("stranger").HTTPClient())
	fetch(t, admin, "GET", cache.HTTP+"/api/v1/services", "")

	for _, path := range []string{"/tidemark/status", "/metrics", "/readyz"} {
		status, text := fetch(t, stranger, "GET", cache.HTTP+path, "")
		assert.Equal(t, http.StatusOK, status, path)
		assert.NotContains(t, text, "merger-plans", path)
	}
	const withheld = "details need the right to list everything"
	for client, isWithheld := range map[*http.Client]bool{admin: false, stranger: true} {
		_, text := fetch(t, client, "GET", cache.HTTP+"/tidemark/status", "")
		assert.Equal(t, isWithheld, strings.Contains(text, withheld))
	}
}
