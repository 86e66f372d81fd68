package suite

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/kubelet"
)

// restartAPIServer starts the control plane's server again, after change has altered its command line.
func (z *zoo) restartAPIServer(change func(argv []string) []string) {
	server := z.APIServers[0]
	server.Crash()
	server.Argv = change(server.Argv)
	server.Launch().Await()
	// The cache refuses what it must pass on until it has seen the server come back.
	harness.Eventually(z.t, func() error {
		if code, body := fetch(z.t, z.client, "GET", z.cache+"/version", ""); code != http.StatusOK {
			return fmt.Errorf("%d: %s", code, body)
		}
		return nil
	})
}

// A newer kube-apiserver applies newer defaults to what the older one stored, with no new revision.
func TestGatewayServesWhatAnUpgradedKubeAPIServerDoes(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1))
	z.populate()
	gateway := z.StartCaches(1)[0]
	z.cache = gateway.HTTP
	awaitFromMemory(t, z.client, gateway, mustComeFromMemory)

	z.restartAPIServer(func(argv []string) []string {
		return slices.Concat([]string{harness.Newest.Program("kube-apiserver")}, argv[1:])
	})
	// The new server writes a few objects as it starts, and has no history from before.
	awaitFromMemory(t, z.client, gateway, []string{"v1/configmaps", "v1/secrets"})
	z.startCustomHistory()
	z.builtInSince = z.customSince
	z.compareAll(discoverKinds(t, z.AdminConfig(z.URL())))
}

func TestGatewayPassesOnAKindThatLivesInAnotherEtcd(t *testing.T) {
	t.Parallel()
	other := harness.StartEtcd(t, 1)[0].Endpoint
	z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, "--etcd-servers-overrides=/pods#"+other))
	// While there are no pods, both places look the same.
	z.cache = z.StartCaches(1)[0].HTTP
	kubectl := kubectlFor(t, harness.Kubeconfig(t, z.cache, z.Admin))
	assert.Empty(t, kubectl("", "get pods -o name"))
	kubectl("", "create serviceaccount default")
	kubectl("", "run first --image a")
	assert.Equal(t, "pod/first", kubectl("", "get pods -o name"))
}

func TestGatewayFollowsAKindThatBecomesEncrypted(t *testing.T) {
	t.Parallel()
	z := newZoo(t, harness.Newest.StartControlPlane(t, harness.OnTidemark.Start(t, 1), 1))
	gateway := z.StartCaches(1)[0]
	z.cache = gateway.HTTP
	kubectl := kubectlFor(t, harness.Kubeconfig(t, z.cache, z.Admin))
	kubectl("", "create secret generic password --from-literal word=plain")
	awaitFromMemory(t, z.client, gateway, []string{"v1/secrets"})
	mounted := kubelet.Mounted(kubernetes.NewForConfigOrDie(z.AdminConfig(z.cache)), metav1.NamespaceDefault, nil, []string{"password"})[0]
	informer := cache.NewSharedInformer(mounted.Source, mounted.Example, 0)
	go informer.RunWithContext(t.Context())
	require.True(t, cache.WaitForCacheSync(harness.Context(t).Done(), informer.HasSynced))

	key := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32)))
	encryption := harness.WriteFile(t, `---
{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration,
  resources: [{resources: [secrets], providers: [{aesgcm: {keys: [{name: one, secret: `+key+`}]}}, {identity: {}}]}]}`)
	z.restartAPIServer(func(argv []string) []string { return append(argv, "--encryption-provider-config", encryption) })
	z.builtInSince = z.revision()
	kubectl("", `patch secret password -p {"stringData":{"word":"hidden"}}`)
	stored, err := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...).Get(t.Context(), "/registry/secrets/", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Contains(t, string(stored.Kvs[0].Value), "k8s:enc:aesgcm")

	assert.Equal(t, "hidden", kubectl("", "get secret password -o go-template={{.data.word|base64decode}}"))
	awaitFromMemory(t, z.client, gateway, []string{"v1/secrets"})
	assert.Equal(t, map[string]int{"v1/secrets": 1}, z.compareAll(z.kindsNamed("v1/secrets")))
	harness.Eventually(t, func() error {
		if held := informer.GetStore().List(); len(held) != 1 || held[0].(metav1.Object).GetResourceVersion() != fmt.Sprint(stored.Kvs[0].ModRevision) {
			return fmt.Errorf("an informer that was watching holds %v", held)
		}
		return nil
	})
}
