package suite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

func TestGatewayResumesNothingFromBeforeAnOverrideEndedEvenAfterARestart(t *testing.T) {
	t.Parallel()
	const templates = inDefault + "podtemplates"
	override := "--etcd-servers-overrides=/podtemplates#" + harness.StartEtcd(t, 1)[0].Endpoint
	z := newZoo(t, harness.Oldest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1, override))
	cache := z.startCacheBefore(z.URL())
	z.awaitOK(z.cache + templates)
	// The other etcd may have issued this number too.
	resume := z.cache + templates + "?watch=1&timeoutSeconds=5&resourceVersion=" + z.revision()
	store := harness.EtcdClient(t, z.Store, z.Store.Endpoints()...)
	harness.Eventually(t, func() error {
		if sure(store.Get(t.Context(), defaultsKey+"-floor-podtemplates")).Count == 0 {
			return assert.AnError
		}
		return nil
	})
	cache.Crash()
	server := z.APIServers[0]
	server.Crash()
	for i, word := range server.Argv {
		server.Argv[i] = strings.Replace(word, "=/podtemplates#", "=/events#", 1)
	}
	server.Launch().Await()
	cache.Launch().Await()
	z.awaitFromMemory(templates)
	z.expectExpired(z.open(resume))
	z.expectExpired(z.open(resume + "&pretty=true"))
	z.expectExpired(z.open(z.listedAt(templates)))
	harness.MustRun(t, "", harness.Tool("tidemark"), "accept-restore", "--etcd-servers", z.Store.Endpoints()[0],
		"--etcd-cafile", z.Store.CA, "--etcd-certfile", z.Store.Cert, "--etcd-keyfile", z.Store.Key)
	z.expectExpired(z.open(resume))
	z.write("POST", templates, `{"metadata":{"name":"s"},"template":{"spec":{"containers":[{"name":"c","image":"i"}]}}}`)
	assert.Equal(t, "MODIFIED", z.outcomeOf(templates, z.open(z.listedAt(templates))))
}

func TestGatewayResumesNoCustomKindFromBeforeItsAPIServiceBecameLocal(t *testing.T) {
	z, cache := startShown(t)
	const service = "/apis/apiregistration.k8s.io/v1/apiservices/v1.shop.example"
	widgets := z.defineWidgets("")
	z.awaitOK(z.URL() + service)
	cache.Crash()
	z.write("PATCH", service, `{"metadata":{"labels":null},"spec":{"insecureSkipTLSVerify":true,"service":{"namespace":"default","name":"other"}}}`)
	resume := z.cache + widgets + "?watch=1&timeoutSeconds=5&resourceVersion=" + z.revision()
	z.write("PATCH", service, `{"spec":{"insecureSkipTLSVerify":null,"service":null}}`)
	z.awaitOK(z.URL() + widgets)
	cache.Launch().Await()
	z.awaitFromMemory(widgets)
	z.expectExpired(z.open(resume))
}

func TestGatewayForwardsNoResumeFromBeforeOtherDefaultsEnded(t *testing.T) {
	z, _ := startShown(t)
	const maps = inDefault + "configmaps"
	z.write("POST", maps, `{"metadata":{"name":"s"}}`)
	z.listedAt(maps)
	die := z.holdOtherDefaults()
	// Only kube-apiserver indents its answers.
	resume, forwarded := z.listedAt(maps), "?watch=1&pretty=true&timeoutSeconds=5&resourceVersion="
	before := z.revision()
	die()
	z.awaitExpiry(maps, resume)
	// Nobody has read secrets at this cache.
	for _, kind := range []string{maps, inDefault + "secrets"} {
		z.expectExpired(z.open(z.cache + kind + forwarded + before))
	}
	later := z.open(z.cache + maps + forwarded + z.revision())
	assert.Empty(t, later.Header.Get(fromMemoryHeader))
	assert.Equal(t, "MODIFIED", z.outcomeOf(maps, later))
}
