package suite

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"tidemark/compat/internal/harness"
)

// etcd itself tells such a candidate that it leads.
func TestACampaignAtEtcdFailsIfItsLeaseEndedWhileItWaited(t *testing.T) {
	t.Parallel()
	cache := harness.StartCache(t, harness.StartEtcd(t, 1)[0].Endpoint)
	client, ctx := harness.PlainEtcdClient(t, cache.Etcd), harness.Context(t)
	campaign := func(lease clientv3.LeaseID) error {
		request := &electionpb.CampaignRequest{Name: []byte("/election"), Lease: int64(lease)}
		_, err := electionpb.NewElectionClient(client.ActiveConnection()).Campaign(ctx, request)
		return err
	}
	var leases [2]clientv3.LeaseID
	for at := range leases {
		granted, err := client.Grant(ctx, 300)
		require.NoError(t, err)
		leases[at] = granted.ID
	}
	require.NoError(t, campaign(leases[0]))
	second := make(chan error, 1)
	go func() { second <- campaign(leases[1]) }()
	harness.Eventually(t, func() error {
		line, err := client.Get(ctx, "/election/", clientv3.WithPrefix())
		if err == nil && line.Count != 2 {
			return errors.New("the second candidate does not wait yet")
		}
		return err
	})
	for _, lease := range []clientv3.LeaseID{leases[1], leases[0]} {
		_, err := client.Revoke(ctx, lease)
		require.NoError(t, err)
	}
	assert.ErrorContains(t, <-second, "session is expired")
}

func TestAWatchThatIsPassedOnToEtcdNeverLacksAPreviousValue(t *testing.T) {
	t.Parallel()
	cache := harness.StartCache(t, harness.StartEtcd(t, 1)[0].Endpoint)
	client, ctx := harness.PlainEtcdClient(t, cache.Etcd), harness.Context(t)
	var revisions []int64
	for _, value := range []string{"first", "second", "third"} {
		put, err := client.Put(ctx, "/elsewhere", value)
		require.NoError(t, err)
		revisions = append(revisions, put.Header.Revision)
	}
	_, err := client.Compact(ctx, revisions[1], clientv3.WithCompactPhysical())
	require.NoError(t, err)

	tooOld := <-client.Watch(ctx, "/elsewhere", clientv3.WithRev(revisions[1]), clientv3.WithPrevKV())
	require.Empty(t, tooOld.Events)
	require.Equal(t, revisions[2], tooOld.CompactRevision)
	whole := <-client.Watch(ctx, "/elsewhere", clientv3.WithRev(revisions[2]), clientv3.WithPrevKV())
	assert.Equal(t, "second", string(whole.Events[0].PrevKv.Value))
	assert.Len(t, (<-client.Watch(ctx, "/elsewhere", clientv3.WithRev(revisions[1]))).Events, 2)
}
