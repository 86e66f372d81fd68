package suite

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

func TestAnEtcdIsImportedOnlyWithRoomToStayReadOnly(t *testing.T) {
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
			refusal, err := harness.Run(t, "", importFrom(etcd, seat)...)
			require.Error(t, err)
			require.Contains(t, refusal, "at its quota")

			etcd.Stop(syscall.SIGTERM)
			etcd.Argv = append(etcd.Argv, "--quota-backend-bytes=3000000")
			etcd.Launch()
			require.Len(t, allKeys(t, client).Kvs, 1)
			harness.MustRun(t, "", harness.Tool("etcdctl"), "--endpoints", etcd.Endpoint, "alarm", "disarm")
			harness.MustRun(t, "", importFrom(etcd, seat)...)
			_, err = client.Put(ctx, "large", strings.Repeat("x", 2_000_000))
			require.Error(t, err)
			_, err = client.Delete(ctx, "key")
			require.ErrorContains(t, err, "corrupt cluster")
			listed, err := client.AlarmList(ctx)
			require.NoError(t, err)
			require.Len(t, listed.Alarms, 1, "lowering any other would lift the fence")
		})
	}
}
