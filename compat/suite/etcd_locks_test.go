package suite

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidemark/compat/internal/harness"
)

// lineCall returns once the lease is first in the line called "/line".
type lineCall func(context.Context, *clientv3.Client, clientv3.LeaseID) error

func callLock(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) error {
	request := &lockpb.LockRequest{Name: []byte("/line"), Lease: int64(lease)}
	_, err := lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, request)
	return err
}

func callCampaign(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) error {
	request := &electionpb.CampaignRequest{Name: []byte("/line"), Lease: int64(lease), Value: []byte("me")}
	_, err := electionpb.NewElectionClient(client.ActiveConnection()).Campaign(ctx, request)
	return err
}

func callGoMutex(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) error {
	session, err := concurrency.NewSession(client, concurrency.WithLease(lease))
	if err != nil {
		return err
	}
	defer session.Orphan()
	return concurrency.NewMutex(session, "/line").Lock(ctx)
}

// etcdLine is the line called "/line", as a client at etcd sees it.
type etcdLine struct {
	*testing.T
	ctx    context.Context
	direct *clientv3.Client
}

func newEtcdLine(t *testing.T, member *harness.Server) etcdLine {
	return etcdLine{t, harness.Context(t), harness.PlainEtcdClient(t, member.Endpoint)}
}

func (l etcdLine) grant() clientv3.LeaseID {
	granted, err := l.direct.Grant(l.ctx, 300)
	require.NoError(l, err)
	return granted.ID
}

// hold takes the lock on a new lease.
func (l etcdLine) hold() clientv3.LeaseID {
	lease := l.grant()
	require.NoError(l, callLock(l.ctx, l.direct, lease))
	return lease
}

func (l etcdLine) release(lease clientv3.LeaseID) {
	_, err := l.direct.Delete(l.ctx, fmt.Sprintf("/line/%x", lease))
	require.NoError(l, err)
}

func (l etcdLine) begin(call lineCall, client *clientv3.Client, lease clientv3.LeaseID) (<-chan error, context.CancelFunc) {
	ctx, cancel := context.WithCancel(l.ctx)
	l.Cleanup(cancel)
	outcome := make(chan error, 1)
	go func() { outcome <- call(ctx, client, lease) }()
	return outcome, cancel
}

func (l etcdLine) check(wanted ...clientv3.LeaseID) error {
	byAge := clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)
	line, err := l.direct.Get(l.ctx, "/line/", clientv3.WithPrefix(), byAge)
	if err != nil {
		return err
	}
	var leases []clientv3.LeaseID
	for _, key := range line.Kvs {
		leases = append(leases, clientv3.LeaseID(key.Lease))
	}
	if !assert.ObjectsAreEqual(wanted, leases) {
		return fmt.Errorf("the line is %x, and not %x", leases, wanted)
	}
	return nil
}

func (l etcdLine) await(wanted ...clientv3.LeaseID) {
	harness.Eventually(l.T, func() error { return l.check(wanted...) })
}

func (l etcdLine) awaitNoMarks() {
	harness.Eventually(l.T, func() error {
		marks, err := l.direct.Get(l.ctx, "tidemark_waiting_", clientv3.WithPrefix())
		if err == nil && marks.Count > 0 {
			return fmt.Errorf("marks are left: %v", marks.Kvs)
		}
		return err
	})
}

// letItArrive is long enough for a call, or its cancellation, to reach etcd.
func letItArrive() { time.Sleep(500 * time.Millisecond) }

func forLockAndCampaign(t *testing.T, test func(*testing.T, lineCall)) {
	t.Parallel()
	for name, call := range map[string]lineCall{"Lock": callLock, "Campaign": callCampaign} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, call)
		})
	}
}

// etcd itself deletes the key once it hears of the cancellation.
func TestACancelledCallInFrontOfEtcdLeavesTheKeyOfAHolder(t *testing.T) {
	forLockAndCampaign(t, func(t *testing.T, call lineCall) {
		members := harness.StartEtcd(t, 3)
		status, err := harness.PlainEtcdClient(t, members[0].Endpoint).Status(harness.Context(t), members[0].Endpoint)
		require.NoError(t, err)
		slow, good := members[0], members[1]
		if status.Leader == status.Header.MemberId {
			slow, good = good, slow
		}
		line := newEtcdLine(t, good)
		through := func(member *harness.Server) (*harness.Server, *clientv3.Client) {
			cache := harness.StartCache(t, member.Endpoint)
			return cache, harness.PlainEtcdClient(t, cache.Etcd)
		}
		slowCache, first := through(slow)
		_, second := through(good)
		holder, lease := line.hold(), line.grant()
		_, cancel := line.begin(call, first, lease)
		line.await(holder, lease)
		letItArrive()
		slow.Signal(syscall.SIGSTOP)
		line.release(holder)
		require.NoError(t, call(line.ctx, second, lease))
		cancel()
		letItArrive()
		slow.Signal(syscall.SIGCONT)
		slowCache.Await()
		letItArrive()
		assert.NoError(t, line.check(lease))
	})
}

// A call at etcd itself takes the lease's key over without writing it.
func TestACancelledCallInFrontOfEtcdLeavesTheKeyOfAHolderAtEtcdItself(t *testing.T) {
	forLockAndCampaign(t, func(t *testing.T, call lineCall) {
		member := harness.StartEtcd(t, 1)[0]
		line := newEtcdLine(t, member)
		cache := harness.StartCache(t, member.Endpoint)
		client := harness.PlainEtcdClient(t, cache.Etcd)
		holder, lease := line.hold(), line.grant()
		_, cancel := line.begin(call, client, lease)
		line.await(holder, lease)
		letItArrive()
		cache.Signal(syscall.SIGSTOP)
		letItArrive()
		cancel()
		line.release(holder)
		require.NoError(t, call(line.ctx, line.direct, lease))
		cache.Signal(syscall.SIGCONT)
		line.awaitNoMarks()
		assert.NoError(t, line.check(lease))
	})
}

// etcd deletes the lease's key when its own call is cancelled, whichever of the two came first.
func TestACallInFrontOfEtcdIsNotGrantedOnAKeyThatEtcdHasDeleted(t *testing.T) {
	forLockAndCampaign(t, func(t *testing.T, call lineCall) {
		member := harness.StartEtcd(t, 1)[0]
		line := newEtcdLine(t, member)
		client := harness.PlainEtcdClient(t, harness.StartCache(t, member.Endpoint).Etcd)
		holder, lease, next := line.hold(), line.grant(), line.grant()

		outcome, _ := line.begin(call, client, lease)
		line.await(holder, lease)
		_, cancel := line.begin(call, line.direct, lease)
		letItArrive()
		cancel()
		require.ErrorContains(t, <-outcome, "session is expired")

		_, cancel = line.begin(call, line.direct, lease)
		line.await(holder, lease)
		outcome, _ = line.begin(call, client, lease)
		nextOutcome, _ := line.begin(call, client, next)
		line.await(holder, lease, next)
		letItArrive()
		cancel()
		line.await(holder, next, lease)
		line.release(holder)
		require.NoError(t, <-nextOutcome)
		letItArrive()
		require.Empty(t, outcome)
		line.release(next)
		assert.NoError(t, <-outcome)
	})
}

// etcd itself leaves the key of a call that is cancelled while it writes that key.
func TestACallInFrontOfEtcdLeavesNoKeyWheneverItIsCancelled(t *testing.T) {
	forLockAndCampaign(t, func(t *testing.T, call lineCall) {
		member := harness.StartEtcd(t, 1)[0]
		line := newEtcdLine(t, member)
		client := harness.PlainEtcdClient(t, harness.StartCache(t, member.Endpoint).Etcd)
		holder := line.hold()
		for nth := range 100 {
			outcome, cancel := line.begin(call, client, line.grant())
			time.Sleep(time.Duration(nth) * 30 * time.Microsecond)
			cancel()
			require.Error(t, <-outcome)
		}
		// The last call's write may still be on its way.
		letItArrive()
		line.await(holder)
		line.awaitNoMarks()
	})
}

func TestACancelledCallInFrontOfEtcdLeavesAKeyThatGoHasTakenOver(t *testing.T) {
	t.Parallel()
	member := harness.StartEtcd(t, 1)[0]
	line := newEtcdLine(t, member)
	client := harness.PlainEtcdClient(t, harness.StartCache(t, member.Endpoint).Etcd)
	holder, lease := line.hold(), line.grant()
	_, cancel := line.begin(callLock, client, lease)
	line.await(holder, lease)
	mutex, _ := line.begin(callGoMutex, client, lease)
	letItArrive()
	cancel()
	letItArrive()
	require.NoError(t, line.check(holder, lease))
	line.release(holder)
	assert.NoError(t, <-mutex)
}

func TestAWaiterInFrontOfEtcdLosesItsPlaceWhenItsCacheStopsOrItsRetryIsCancelled(t *testing.T) {
	t.Parallel()
	member := harness.StartEtcd(t, 1)[0]
	line := newEtcdLine(t, member)
	holder, lease := line.hold(), line.grant()
	wait := func() (*harness.Server, context.CancelFunc) {
		cache := harness.StartCache(t, member.Endpoint)
		_, cancel := line.begin(callLock, harness.PlainEtcdClient(t, cache.Etcd), lease)
		line.await(holder, lease)
		letItArrive()
		return cache, cancel
	}
	cache, _ := wait()
	cache.Stop(syscall.SIGTERM)
	require.NoError(t, line.check(holder))

	cache, _ = wait()
	cache.Crash()
	_, cancelRetry := wait()
	cancelRetry()
	line.await(holder)
}

func TestAWaiterInFrontOfEtcdKeepsItsPlaceWhileEtcdRestarts(t *testing.T) {
	t.Parallel()
	member := harness.StartEtcd(t, 1)[0]
	line := newEtcdLine(t, member)
	client := harness.PlainEtcdClient(t, harness.StartCache(t, member.Endpoint).Etcd)
	holder, lease := line.hold(), line.grant()
	outcome, _ := line.begin(callLock, client, lease)
	line.await(holder, lease)
	letItArrive()
	member.Crash()
	member.Launch().Await()
	line.await(holder, lease)
	require.Empty(t, outcome)
	line.release(holder)
	assert.NoError(t, <-outcome)
}

func TestALockHasOneHolderAmongCallersAtCachesAndAtEtcd(t *testing.T) {
	t.Parallel()
	member := harness.StartEtcd(t, 1)[0]
	line := newEtcdLine(t, member)
	cache := harness.StartCache(t, member.Endpoint)
	var holders atomic.Int32
	var callers sync.WaitGroup
	for _, endpoint := range []string{member.Endpoint, cache.Etcd, harness.StartCache(t, cache.Etcd).Etcd} {
		for _, call := range []lineCall{callLock, callCampaign, callGoMutex} {
			client, lease := harness.PlainEtcdClient(t, endpoint), line.grant()
			callers.Go(func() {
				for range 10 {
					if !assert.NoError(t, call(line.ctx, client, lease)) {
						return
					}
					assert.EqualValues(t, 1, holders.Add(1))
					time.Sleep(time.Millisecond)
					holders.Add(-1)
					_, err := client.Delete(line.ctx, fmt.Sprintf("/line/%x", lease))
					assert.NoError(t, err)
				}
			})
		}
	}
	callers.Wait()
	assert.NoError(t, line.check())
}
