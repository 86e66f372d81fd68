# Observe misses short leadership

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** On an election without a leader, Observe at a member silently skips a whole leadership with its proclamations, where etcd sends each: it got `b1`, and etcd `a1, a2, a3, b1`. It takes an ordinary fault (a member lags for a few milliseconds, here by a pause).

**Cause,** with the lines of e512f444. crates/etcd/src/election.rs, `announce_leaders`: it throws away the put that `candidates.next()` returns, passes a barrier, and looks at the newest state.

**The same mistake elsewhere.** None. After a leader's key is deleted, etcd too looks at the newest state.

**Fix.** The first put into an empty line is announced as the leader, and its key is followed from that revision, as in etcd.

**Test.** `etcd_api::forwarded::an_observer_at_a_member_that_lags_sees_a_short_leadership`. The script is `bugs/scripts/observe_misses_short_leadership.py`.

**Cost.** None.

**What failed.** Nothing.
