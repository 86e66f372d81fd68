package suite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

func TestAFullEtcdStaysReadOnlyAfterItsImport(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"etcd", "etcd-3.5", "etcd-3.4"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			etcd := harness.NewEtcd(t, program, 1)[0]
			etcd.Argv = append(etcd.Argv, "--quota-backend-bytes=500000")
			client, ctx := harness.PlainEtcdClient(t, etcd.Launch().Endpoint), harness.Context(t)
			_, err := client.Put(ctx, "key", "value")
			require.NoError(t, err)
			_, seat := newStore(t, harness.NewCache(t).HTTP)
			harness.MustRun(t, "", importFrom(etcd, seat)...)

			_, err = client.Put(ctx, "large", strings.Repeat("x", 1_000_000))
			require.ErrorContains(t, err, "space exceeded")
			_, err = client.Delete(ctx, "key")
			require.ErrorContains(t, err, "corrupt cluster")
		})
	}
}
