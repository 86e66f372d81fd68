# After a short network cut, a Lock call that was given up takes the released lock again, and blocks everybody

Status: fixed.

**Found by** a model tester of the store's locks, leases and watches.

**How it showed.** Ten Lock calls waited at a follower, whose packets were then dropped for 4.7 s. Each client cancelled its call, called again on the same lease at another member, got the lock
and unlocked it. After the cut, all ten keys were created again, and a new caller still waited 23 s later. The keys have no mark, so by reading they stay for as long as the session's lease is renewed.
It showed in 4 of 4 runs, with 10 of 10 locks each time, and not without the cut.

[The manual](../../docs/etcd-api.md#locks-and-elections) says that a cancelled call loses its place, that the other members remove the keys of a call whose member is cut off, and that calling again
is enough after an error. These clients did call again.

**Cause.** `crates/etcd/src/waiting_line/waiter.rs:158`. The follower catches up before TCP resends the cancellation. Its waiter finds the key and the mark gone, and cannot tell an Unlock from an
eviction, so it joins again. The line is empty, so the new key gets no mark and is granted at once (line 227), to a caller that has left. By reading, Campaign does the same after a Resign.

**Fix.** Before a call at a member joins the line again, it passes a barrier and looks at the events of its key. If a later call has written the key, and it is gone, the call fails as expired. The cost is that barrier.

**What it left** is fixed too: [a cache in front of etcd](cut_off_cache_revives_released_lock.md), and [a claim that was under way](cut_off_claim_revives_released_lock.md).

**Test.** `etcd_api::late_calls::a_call_that_slept_through_its_retry_and_the_unlock_does_not_take_the_lock_again`. The script is `bugs/scripts/cut_off_waiter_revives_released_lock.py`.
