# Repeated join revives released lock

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** Lock and Unlock both succeed through a cache in front of etcd, and when the paused member wakes the caller's key is created again, so the lock is held by nobody's call and every other caller waits; 5 to 10 of 10 locks in each run. It takes an ordinary fault (one member of etcd is paused for some seconds).

**Cause,** with the lines of e512f444. crates/etcd/src/waiting_line/at_etcd.rs:157-168. `patient_txn` sends the join again after an unknown outcome. Its only condition is "the key is absent" (waiter.rs, `join`), which holds again after the Unlock, so the first copy, which lay in the frozen member's socket or Raft stream, takes effect late. The lock is free then, so the key gets no mark, and nothing sweeps in front of etcd anyway.

**The same mistake elsewhere.** Campaign (a candidate that has resigned leads again); `insist_on(claim)` can overwrite a later Proclaim (both by reading).

**Fix.** A join that got no answer is not sent again: the call fails, as at etcd. One whose answer came and was withheld is over, and is repeated. The first fix repeated neither, and failed two tests in `late_answers.rs`. The write by which a retry claims its key is still repeated, but now compares the key's last write, so a late copy cannot undo a Proclaim.

**Test.** `etcd_api::late_calls::a_lock_is_not_granted_while_its_first_join_may_yet_take_effect`. The script is `bugs/scripts/repeated_join_revives_released_lock.py`.

**Cost.** A Lock or Campaign fails if its member is lost during the join. One that already waits survives that. After such an error the join could still take effect late, until [a fence](failed_join_revives_released_lock.md) ruled that out.
