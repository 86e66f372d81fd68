# Go's mutex could lose the key that it had taken over from a failed Lock call

Status: fixed.

**Found by** the model that wrote [the marks](lock_key_outlives_its_call.md), which documented it as a limit. A later one wrote the script, and found two more ways.

**How it showed.** A Lock call failed, and its caller went on with Go's `concurrency` package on the same lease. While it held the lock, its key was deleted and another caller got the lock too. The key was deleted in three ways:

- The call's member had crashed, and the others evicted the marked key.
- The call had timed out at a paused member, which woke and gave up the place.
- Go's election waited on the key, and a cancelled call on that lease deleted it. The election does not look at its key again.

The last two show on 0.4.0 too.

**Cause.** A key was taken for unused if nobody had written it since it was created. But Go's package only reads a key that exists. And a call that had not created the key took any waiting key for its own.

**Fix.** A member recognizes the transaction that joins a line: create `NAME/LEASE` on that lease, or else read it, [exactly as Go does](txn_like_go_mutex_misses_key.md). It adds a write of the key to the second branch, and leaves that out of the answer (`crates/etcd/src/waiting_line/takeover.rs`). The write is ordered with every deletion in the log, so Go either gets a key that stays or creates a new one.

A call that did not create its key deletes it only while it has a valid mark. Marks are written only when every member is known to add the write, since one of 0.4.0 does not.

**Test.** The last five tests in `crates/tidemark/tests/cluster/etcd_api/locks.rs`, and `bugs/scripts/go_mutex_loses_adopted_key.py`.

**Cost.** Locking again on the same session makes a revision and a put event, where etcd makes none. While a member's release is old or unknown, a crashed member's calls block the lock until their leases end, as in etcd. [A cancelled retry](cancelled_retry_keeps_its_place.md) then no longer frees it, which is an open bug.

**Tried and failed.** Nothing. Deleting only the mark would have hidden the write from watchers of the line, but a call that finds the line empty has no mark.
