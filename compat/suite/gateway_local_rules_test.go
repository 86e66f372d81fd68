package suite

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

// hideFlags keeps kube-apiserver from showing its authorizers, so that a cache reviews each read unless it is told them.
const hideFlags = "--feature-gates=ComponentFlagz=false"

// startDenyingWebhook serves an authorizer that denies ann everything, and returns its kubeconfig.
func startDenyingWebhook(t *testing.T) string {
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var review struct{ Spec struct{ User string } }
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&review))
		w.Header().Set("Content-Type", acceptJSON)
		fmt.Fprintf(w, `{"apiVersion":"authorization.k8s.io/v1","kind":"SubjectAccessReview","status":{"allowed":false,"denied":%t}}`, review.Spec.User == "ann")
	}))
	t.Cleanup(webhook.Close)
	return harness.WriteFile(t, fmt.Sprintf(`{"apiVersion":"v1","kind":"Config","current-context":"c",
		"contexts":[{"name":"c","context":{"cluster":"c"}}],"clusters":[{"name":"c","cluster":{"server":%q}}]}`, webhook.URL))
}

// isDecidedLocally says whether this administrator's read needs no review.
func isDecidedLocally(t *testing.T, client *http.Client, cache *harness.Server) bool {
	decisions := func() string {
		_, metrics := fetch(t, client, "GET", cache.HTTP+"/metrics", "")
		_, rest, _ := strings.Cut(metrics, "\ntidemark_gateway_local_decisions_total ")
		return strings.Fields(rest)[0]
	}
	before := decisions()
	awaitFromMemory(t, client, cache, []string{"v1/secrets"})
	return decisions() != before
}

func awaitLocalRules(t *testing.T, client *http.Client, cache *harness.Server) {
	harness.Eventually(t, func() error {
		if !isDecidedLocally(t, client, cache) {
			return fmt.Errorf("%v reviews each read", cache.Argv)
		}
		return nil
	})
}

func TestGatewayAppliesTheRulesItselfExactlyWhileKubeAPIServersFlagsProveThem(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1))
	caches := slices.Concat(z.StartCaches(1), z.StartCaches(1, "--authorization-mode=Node,RBAC"))
	z.cache = caches[0].HTTP
	kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))("", "create clusterrolebinding readers --clusterrole cluster-admin --user ann --user bob")
	ann, bob := sure(z.Identity("ann").HTTPClient()), sure(z.Identity("bob").HTTPClient())
	const secrets = inDefault + "secrets"
	restartWith := func(flags ...string) {
		z.restartAPIServer(func(argv []string) []string {
			return append(slices.DeleteFunc(argv, func(flag string) bool { return strings.HasPrefix(flag, "--authorization-") }), flags...)
		})
	}
	expectLocal := func() {
		for _, cache := range caches {
			awaitLocalRules(t, bob, cache)
			assert.Equal(t, http.StatusOK, statusOf(ann, cache.HTTP+secrets))
		}
	}
	expectRefused := func(deciding string) {
		caches[1].AwaitOutput("runs with " + deciding)
		caches[1].Await()
		assert.Contains(t, harness.MustRun(t, "", harness.TidemarkProgram(), "status", "--cache-urls", caches[1].HTTP,
			"--ca", z.Admin.CA, "--cert", z.Admin.Cert, "--key", z.Admin.Key), "--authorization-mode is refused")
		for _, cache := range caches {
			assert.False(t, isDecidedLocally(t, bob, cache), "%v with %s", cache.Argv, deciding)
		}
	}
	webhook := []string{"--authorization-webhook-version=v1", "--authorization-webhook-config-file=" + startDenyingWebhook(t)}
	expectLocal()

	restartWith(append(webhook, "--authorization-mode=Webhook,Node,RBAC")...)
	expectRefused("--authorization-mode=Webhook,Node,RBAC")
	for _, server := range []string{z.URL(), caches[0].HTTP, caches[1].HTTP} {
		assert.Equal(t, http.StatusForbidden, statusOf(ann, server+secrets), server)
	}

	// kube-apiserver never asks the webhook about what RBAC has allowed.
	restartWith(append(webhook, "--authorization-mode=Node,RBAC,Webhook")...)
	expectLocal()

	restartWith("--authorization-config=" + harness.WriteFile(t, `---
{apiVersion: apiserver.config.k8s.io/v1, kind: AuthorizationConfiguration, authorizers: [{type: Node, name: node}, {type: RBAC, name: rbac}]}`))
	expectRefused("--authorization-config")
}
