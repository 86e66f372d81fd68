# A Lock call waited at a cut-off member, and blocked the lock

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** The member to which a cache had passed a Lock call was cut off from its peers. The call neither returned nor failed, and its key stayed first in line.

**Cause.** That member still answers pings, and nothing else could end the call. etcd heeds `hasleader` only on streams.

**Fix.** Beside a Lock or Campaign that has waited for a second, the cache holds an empty watch stream with `hasleader`. If that member still has no leader 5 s after the store has answered the cache, the call fails with `Unavailable`. The caller can then call again, and keeps its place, or revoke its lease.

**Test.** `etcd_api::passed_on::a_lock_call_fails_once_the_member_that_has_it_is_cut_off_from_a_store_that_goes_on` hung without the fix. The script is `bugs/scripts/lock_waits_at_cut_off_member.py`.

**Cost.** One more stream upstream for each waiter.

**Tried and failed.** Nothing.
