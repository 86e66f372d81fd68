package suite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidemark/compat/internal/harness"
)

func TestEtcdctl(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"etcdctl", "etcdctl-3.4"} {
		t.Run(program+" on store", func(t *testing.T) {
			withAndWithoutTLS(t, func(t *testing.T, c harness.Tidemark) {
				// Given an http:// URL, 3.4's `endpoint status` sends a malformed :authority, which we refuse.
				endpoint := c.Stores[0].Endpoint
				if program == "etcdctl-3.4" {
					endpoint = strings.TrimPrefix(endpoint, "http://")
				}
				useEtcdctl(t, program, c, endpoint)
			}, "--first-revision=1")
		})
	}
	t.Run("etcdctl on cache", func(t *testing.T) {
		withAndWithoutTLS(t, func(t *testing.T, c harness.Tidemark) { useEtcdctl(t, "etcdctl", c, c.Cache.Etcd) }, "--first-revision=1")
	})
}

func useEtcdctl(t *testing.T, program string, tidemark harness.Tidemark, endpoint string) {
	command := func(args string) []string {
		argv := []string{harness.Tool(program), "--endpoints", endpoint, "--command-timeout=1m", "--dial-timeout=1m"}
		if tidemark.CA != "" {
			argv = append(argv, "--cacert", tidemark.CA, "--cert", tidemark.Cert, "--key", tidemark.Key)
		}
		return append(argv, strings.Fields(args)...)
	}
	run := func(args string) string { return harness.MustRun(t, "", command(args)...) }
	refusal := func(args string) string {
		output, err := harness.Run(t, "", command(args)...)
		assert.Error(t, err, args)
		return output
	}

	assert.Equal(t, "OK\n", run("put /registry/a 1"))
	assert.Equal(t, "OK\n/registry/a\n1\n", run("put /registry/a 2 --prev-kv"))
	assert.Equal(t, "/registry/a\n1\n", run("get /registry/a --rev 2"))
	txn := "value(\"/registry/a\") = \"2\"\n\nput /registry/b 3\n\nget /registry/a\n\n"
	assert.Equal(t, "SUCCESS\n\nOK\n", harness.MustRun(t, txn, command("txn")...))
	assert.Equal(t, "3\n2\n", run("get /registry/ --prefix --print-value-only --order DESCEND --sort-by KEY"))

	watch := harness.Background(t, "etcdctl", command("watch /registry/ --prefix --rev 4")...)
	assert.Equal(t, "1\n", run("del /registry/a"))
	watch.AwaitOutput("PUT\n/registry/b\n3\nDELETE\n/registry/a\n")

	lease := strings.Fields(run("lease grant 3600"))[1]
	run("put /registry/leased 4 --lease " + lease)
	assert.Contains(t, run("lease keep-alive --once "+lease), "keepalived with TTL(3600)")
	assert.Contains(t, run("lease timetolive --keys "+lease), "attached keys([/registry/leased])")
	assert.Equal(t, "found 1 leases\n"+lease+"\n", run("lease list"))
	run("lease revoke " + lease)
	assert.Empty(t, run("get /registry/leased"))

	// The recipes that etcd's client builds from leases, transactions and watches.
	assert.Equal(t, "held\n", run("lock /registry/lock echo held"))

	assert.Equal(t, "compacted revision 4\n", run("compaction 4"))
	assert.Contains(t, refusal("compaction 4"), "required revision has been compacted")
	assert.Contains(t, refusal("get /registry/a --rev 1000"), "required revision is a future revision")

	assert.Equal(t, 3, strings.Count(run("member list"), "started"))
	assert.Equal(t, 3, strings.Count(run("endpoint health --cluster"), "is healthy"))
	assert.Contains(t, run("endpoint status -w table"), endpoint)
	assert.Empty(t, run("alarm list"))
	assert.Contains(t, refusal("user list"), "Unimplemented")
}

func TestKeysGoWhenTheirLeaseExpires(t *testing.T) {
	t.Parallel()
	tidemark := harness.Up(t, "--first-revision=1")
	ctx, client := harness.Context(t), harness.PlainEtcdClient(t, tidemark.Cache.Etcd)
	events := client.Watch(ctx, "/registry/", clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterPut())
	session, err := concurrency.NewSession(client, concurrency.WithTTL(5))
	require.NoError(t, err)
	var last *clientv3.PutResponse
	for _, key := range []string{"/registry/b", "/registry/a"} {
		last, err = client.Put(ctx, key, "", clientv3.WithLease(session.Lease()))
		require.NoError(t, err)
	}
	session.Orphan()

	var deleted []string
	for _, event := range (<-events).Events {
		assert.Equal(t, last.Header.Revision+1, event.Kv.ModRevision)
		deleted = append(deleted, string(event.Kv.Key))
	}
	assert.Equal(t, []string{"/registry/a", "/registry/b"}, deleted)
}
