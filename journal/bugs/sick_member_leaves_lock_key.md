# A call that was cancelled at a sick member left its key in line

Status: fixed.

**Found by** a review, before any release.

**How it showed.** A Lock or Campaign that was cancelled at a sick follower kept its key. If the key had no mark, nobody else got the lock until the lease ended.

**Cause.** A sick member refuses each write once. The call took that refusal of its own deletion as final.

**Fix.** The call repeats a write that was refused in that way.

**Test.** `a_call_that_is_cancelled_at_a_sick_member_deletes_its_key` in `crates/etcd/src/waiting_line/waiter.rs`.

**Cost.** At a sick member, leaving a line or claiming a lock takes 100 ms longer.
