# A Lock call whose member is cut off just as its turn comes takes the lock again after the retry has released it

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** 200 Lock calls waited at a follower, which was cut off for 4.7 s as their turns came. Each client without an answer cancelled, called again at another member, got the lock and unlocked it. After the cut some keys came back, 1 and 8 in the first two runs, and a new caller still waited 19 s later. [The manual](../../docs/etcd-api.md#locks-and-elections) says that a cancelled call loses its place, and that calling again is enough. It showed in 3 of 3 runs, and not without the cut. 0.6.0 fails the script too, where [the wider bug](cut_off_waiter_revives_released_lock.md) brings back most keys.

**Cause.** By reading, `crates/etcd/src/waiting_line/waiter.rs:146`. A claim that was under way at the cut fails afterwards, since the key is gone. `position.own` is still set, so the guard at line 162 is skipped, and line 168 joins again.

**Fix.** A claim that fails now reads its position again. Only a key that is gone leads to another join, and [one check](cut_off_cache_revives_released_lock.md) stands before all of those.

**Test.** `a_call_whose_claim_comes_after_its_retry_and_the_unlock_does_not_join_again` in `crates/etcd/src/waiting_line/waiter.rs`. The script is `bugs/scripts/cut_off_claim_revives_released_lock.py`.

**Cost.** One more barrier after a failed claim.

**What failed.** Nothing.
