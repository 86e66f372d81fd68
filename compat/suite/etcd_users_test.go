package suite

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
	"tidemark/compat/internal/pki"
)

// etcdWithUsers has the users "old" and "new", with the permissions that docs/deployment.md lists.
// Authentication is still off, and its cache, which is "old", has yet to be launched.
type etcdWithUsers struct {
	root    podWriter
	cache   *harness.Server
	etcdctl func(words string)
	// giveCache replaces the cache's certificate.
	giveCache func(user string)
}

func startEtcdWithUsers(t *testing.T) etcdWithUsers {
	members, trust := harness.StartEtcdWithTLS(t, 1)
	etcd, users, dir := members[0], pki.NewAuthority("users"), t.TempDir()
	authority, err := os.ReadFile(trust.CA)
	require.NoError(t, err)
	etcd.Crash()
	require.NoError(t, os.WriteFile(trust.CA, append(authority, users.Cert...), 0o600))
	etcd.Launch().Await()
	trust.Cert, trust.Key = filepath.Join(dir, "root.crt"), filepath.Join(dir, "root.key")
	require.NoError(t, users.Client("root").Save(trust.Cert, trust.Key))

	cert, key := filepath.Join(dir, "cache.crt"), filepath.Join(dir, "cache.key")
	it := etcdWithUsers{
		root:  podWriter{t, harness.EtcdClient(t, trust, etcd.Endpoint)},
		cache: harness.NewCache(t, etcd.Endpoint),
		etcdctl: func(words string) {
			argv := []string{harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "--cacert", trust.CA, "--cert", trust.Cert, "--key", trust.Key}
			harness.MustRun(t, "", slices.Concat(argv, strings.Fields(words))...)
		},
		giveCache: func(user string) { require.NoError(t, users.Client(user).Save(cert, key)) },
	}
	for _, user := range []string{"root", "old", "new"} {
		for _, words := range []string{
			"user add %s --no-password", "role add %s", "user grant-role %[1]s %[1]s",
			"role grant-permission %s --prefix read /registry/",
			"role grant-permission %s --prefix readwrite /registry/tidemark%%",
			"role grant-permission %s --prefix readwrite tidemark_",
		} {
			it.etcdctl(fmt.Sprintf(words, user))
		}
	}
	it.giveCache("old")
	it.cache.Argv = append(it.cache.Argv, "--insecure", "--upstream-ca", trust.CA, "--upstream-cert", cert, "--upstream-key", key)
	return it
}

func TestACacheWithAnEmptyPrefixGoesOnWhenEtcdTurnsAuthenticationOn(t *testing.T) {
	t.Parallel()
	etcd := startEtcdWithUsers(t)
	// With more than a page of other keys, the cache watches them all for misplaced objects.
	putMany(etcd.root, "/other/", "", 6, 100)
	listed(t, etcd.cache.Launch().Await())
	etcd.etcdctl("auth enable")
	etcd.root.put("default/first", "node-1", "one")
	requireFresh(t, etcd.cache, etcd.root)
}

func TestACacheShowsItsNewCertificateOnceEtcdHasDeletedItsOldUser(t *testing.T) {
	t.Parallel()
	etcd := startEtcdWithUsers(t)
	etcd.etcdctl("auth enable")
	first := etcd.root.put("default/first", "node-1", "one")
	listed(t, etcd.cache.Launch().Await())
	etcd.giveCache("new")
	etcd.etcdctl("user delete old")
	etcd.root.put("default/last", "node-1", "one")
	requireFresh(t, etcd.cache, etcd.root)
	assertResumeGets(t, etcd.cache, first, `"last"`)
}
