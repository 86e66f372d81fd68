package suite

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// The cache hears from etcd later than kube-apiserver does, so a token that it had not proven fresh would still count.
func TestGatewayVerifiesAServiceAccountsTokenItselfOnlyWhileKubeAPIServerAcceptsIt(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	z := newZoo(t, harness.Newest.StartControlPlane(t, cluster.Description{Stores: []cluster.Node{etcd.Node}}, 1))
	z.Store.Stores[0].Endpoint = "http://" + startSlowRelay(t, etcd.Address(), 100*time.Millisecond)
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	z.cache = z.StartCaches(1, "--audit-log-path", auditLog)[0].HTTP
	kubectl := kubectlFor(t, harness.Kubeconfig(t, z.URL(), z.Admin))
	kubectl("", "create serviceaccount robot")
	kubectl("", "create serviceaccount other")
	kubectl("", "create secret generic key")
	kubectl("", "create clusterrolebinding robots --clusterrole cluster-admin --group system:serviceaccounts:default")
	kubectl("{apiVersion: v1, kind: Node, metadata: {name: one}}", "create -f -")
	const pod = "{apiVersion: v1, kind: Pod, metadata: {name: %s, finalizers: %s}, spec: {nodeName: one, serviceAccountName: robot, containers: [{name: a, image: a}]}}"
	kubectl(fmt.Sprintf(pod, "replaced", "[]"), "create -f -")
	kubectl(fmt.Sprintf(pod, "stuck", "[example.com/stuck]"), "create -f -")

	holder := func(arguments string) *http.Client {
		config := z.Config(z.URL(), pki.Pair{})
		config.BearerToken = kubectl("", "create token "+arguments)
		return sure(rest.HTTPClientFor(config))
	}
	counts := func() (lines []string) {
		_, metrics := fetch(t, z.client, "GET", z.cache+"/metrics", "")
		for line := range strings.Lines(metrics) {
			if strings.HasPrefix(line, "tidemark_gateway_reviews_total") {
				lines = append(lines, line)
			}
		}
		return slices.Sorted(slices.Values(lines))
	}
	const read = inDefault + "configmaps"
	isAllowedWithoutReview := func(client *http.Client) bool {
		before := counts()
		return statusOf(client, z.cache+read) == http.StatusOK && slices.Equal(before, counts())
	}
	expectVerified := func(client *http.Client) {
		harness.Eventually(t, func() error {
			if !isAllowedWithoutReview(client) {
				return fmt.Errorf("the token is reviewed or refused")
			}
			return nil
		})
		_, body := fetch(t, client, "POST", z.URL()+"/apis/authentication.k8s.io/v1/selfsubjectreviews", "{}", "Content-Type", acceptJSON)
		var review object
		require.NoError(t, json.Unmarshal([]byte(body), &review))
		harness.Eventually(t, func() error {
			for line := range strings.Lines(string(sure(os.ReadFile(auditLog)))) {
				var event object
				if json.Unmarshal([]byte(line), &event) == nil && assert.ObjectsAreEqual(at(at(review, "status"), "userInfo"), at(event, "user")) {
					return nil
				}
			}
			return fmt.Errorf("no audit event names the user as kube-apiserver does: %s", body)
		})
	}
	expectRefused := func(client *http.Client) {
		awaitStatus(t, client, z.URL()+read, http.StatusUnauthorized)
		assert.Equal(t, http.StatusUnauthorized, statusOf(client, z.cache+read))
	}

	var revoked []*http.Client
	for _, each := range []struct{ token, revocation string }{
		{"robot --bound-object-kind Pod --bound-object-name replaced", "delete pod replaced --force"},
		{"robot --bound-object-kind Node --bound-object-name one", "delete node one"},
		{"other", "delete serviceaccount other"},
	} {
		client := holder(each.token)
		expectVerified(client)
		kubectl("", each.revocation)
		assert.False(t, isAllowedWithoutReview(client), each.revocation)
		revoked = append(revoked, client)
	}
	kubectl(fmt.Sprintf(pod, "replaced", "[]"), "create -f -")
	for _, client := range append(revoked, holder("robot --audience vault")) {
		expectRefused(client)
	}

	// It outlives its node, but only kube-apiserver judges it while its pod is being deleted.
	stuck := holder("robot --bound-object-kind Pod --bound-object-name stuck")
	expectVerified(stuck)
	kubectl("", "delete pod stuck --wait=false")
	assert.False(t, isAllowedWithoutReview(stuck))
	assert.Equal(t, http.StatusOK, statusOf(holder("robot --bound-object-kind Secret --bound-object-name key"), z.cache+read))

	// kubeadm's key is an RSA key.
	old := holder("robot")
	expectVerified(old)
	key := harness.WriteFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(sure(rsa.GenerateKey(rand.Reader, 2048)))})))
	z.restartAPIServer(func(argv []string) []string {
		argv = slices.DeleteFunc(argv, func(flag string) bool {
			return strings.HasPrefix(flag, "--service-account-") && strings.Contains(flag, "key-file=")
		})
		return append(argv, "--service-account-key-file="+key, "--service-account-signing-key-file="+key)
	})
	awaitStatus(t, old, z.URL()+read, http.StatusUnauthorized)
	// A refusal becomes 429 until the cache has seen the restarted kube-apiserver ready. The first other answer counts.
	var code int
	harness.Eventually(t, func() error {
		if code = statusOf(old, z.cache+read); code == http.StatusTooManyRequests {
			return fmt.Errorf("the cache has no verdict on the token")
		}
		return nil
	})
	assert.Equal(t, http.StatusUnauthorized, code)
	expectVerified(holder("robot"))
}
