package suite

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// A balancer that ends TLS shows a front proxy's certificate, and names its caller in headers.
func TestGatewayBelievesAFrontProxyOnlyIfKubeAPIServerDoes(t *testing.T) {
	t.Parallel()
	current, retired := pki.NewAuthority("proxies"), pki.NewAuthority("retired-proxies")
	authorities := harness.WriteFile(t, string(current.Cert)+string(retired.Cert))
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, "--requestheader-client-ca-file="+authorities,
		"--requestheader-allowed-names=balancer,dismissed", "--requestheader-uid-headers=X-Remote-Uid"))
	assert.NoError(t, current.Client("front-proxy-client").Save(z.File("front-proxy-client.crt"), z.File("front-proxy-client.key")))
	z.cache = z.StartCaches(1, "--requestheader-allowed-names=balancer,invented")[0].HTTP
	kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))("", "create clusterrolebinding admins --clusterrole cluster-admin --group admins")
	// kube-apiserver goes on publishing the authority and the name that it now drops.
	assert.NoError(t, os.WriteFile(authorities, current.Cert, 0o600))
	z.restartAPIServer(func(argv []string) []string {
		argv[slices.Index(argv, "--requestheader-allowed-names=balancer,dismissed")] = "--requestheader-allowed-names=balancer"
		return argv
	})

	const whoAmI, maps = "/apis/authentication.k8s.io/v1/selfsubjectreviews", inDefault + "configmaps"
	z.awaitOK(z.cache + maps)
	named := func(group string) []string {
		return []string{"X-Remote-User", "ann", "X-Remote-Uid", "7", "X-Remote-Group", group, "X-Remote-Extra-Acme.com%2fscope", "a"}
	}
	for name, c := range map[string]struct {
		pair     pki.Pair
		headers  []string
		expected int
	}{
		"the cache's own name":  {current.Client("front-proxy-client"), named("admins"), 200},
		"another allowed name":  {current.Client("balancer"), named("admins"), 200},
		"a user without rights": {current.Client("balancer"), named("guests"), 403},
		"no user":               {current.Client("balancer"), nil, 401},
		"a dropped name":        {current.Client("dismissed"), named("admins"), 401},
		"a name never allowed":  {current.Client("invented"), named("admins"), 401},
		"a dropped authority":   {retired.Client("balancer"), named("admins"), 401},
		"an ordinary client":    {z.Authority.Client("balancer"), named("admins"), 403},
		"no certificate":        {pki.Pair{}, named("admins"), 403},
	} {
		client := sure(rest.HTTPClientFor(z.Config(z.cache, c.pair)))
		var identities []any
		for _, server := range []string{z.URL(), z.cache} {
			code, body := fetch(t, client, "GET", server+maps, "", c.headers...)
			assert.Equal(t, c.expected, code, "%s at %s: %s", name, server, body)
			_, body = fetch(t, client, "POST", server+whoAmI, `{"apiVersion":"authentication.k8s.io/v1","kind":"SelfSubjectReview"}`,
				append(c.headers, "Content-Type", acceptJSON)...)
			identities = append(identities, decodeAll(body)[0]["status"])
		}
		assert.Equal(t, identities[0], identities[1], name)
	}
	_, metrics := fetch(t, z.client, "GET", z.cache+"/metrics", "")
	assert.True(t, strings.Contains(metrics, `way="memory",why="list",resource="configmaps"} 3`), "a proxy's reads are passed on")
}
