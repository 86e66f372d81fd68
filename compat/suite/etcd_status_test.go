package suite

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tidemark/compat/internal/harness"
)

func TestStatusJudgesEtcdThroughACachesEtcdPort(t *testing.T) {
	t.Parallel()
	etcd := harness.StartEtcd(t, 1)[0]
	status := []string{harness.TidemarkProgram(), "status", "--endpoints", harness.StartCache(t, etcd.Endpoint).Etcd}
	harness.Eventually(t, func() error {
		_, err := harness.Run(t, "", status...)
		return err
	})
	etcd.Crash()
	_, err := harness.Run(t, "", status...)
	assert.Error(t, err)
}

func TestStatusFindsAllOfEtcdFromOneMemberAndFailsOnlyIfOneIsDown(t *testing.T) {
	t.Parallel()
	members := harness.StartEtcd(t, 3)
	status := []string{harness.TidemarkProgram(), "status", "--endpoints", members[0].Endpoint}
	var report string
	harness.Eventually(t, func() (err error) {
		report, err = harness.Run(t, "", status...)
		return err
	})
	assert.NotContains(t, report, "PROBLEM")
	for _, member := range members {
		assert.Contains(t, report, member.Endpoint)
	}
	cache := harness.StartCache(t, members[0].Endpoint)
	members[2].Crash()
	report, err := harness.Run(t, "", status...)
	assert.Error(t, err)
	assert.Contains(t, report, "PROBLEM  etcd-3: unreachable")

	// The cache stands for etcd once the two others have a leader.
	harness.Eventually(t, func() error {
		_, err := harness.Run(t, "", harness.TidemarkProgram(), "status", "--endpoints", cache.Etcd)
		return err
	})
	report, err = harness.Run(t, "", harness.TidemarkProgram(), "status", "--endpoints", members[0].Endpoint+","+cache.Etcd)
	assert.Error(t, err)
	assert.Contains(t, report, "PROBLEM  etcd-3: unreachable")
}
