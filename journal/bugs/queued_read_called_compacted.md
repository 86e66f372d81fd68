# While a member reads a snapshot, it calls the revision of a large read that has waited compacted

Status: fixed.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** A member refuses a read as compacted only if the store has compacted its revision. A follower caught up by a snapshot, while 100 serializable reads of 2,100 keys at a recent revision
waited there behind slow clients. Nothing was compacted. In 3 runs of 3, 99 or 100 were refused as compacted, and that revision was then served again. Without slow clients, one read was refused in 2 runs of 3.
None is if their turn comes later. 0.6.0 does not have it. [The last fix](catching_up_cancels_recent_resume.md) left this case.

**Cause.** Only `fresh_view` waits for the snapshot. `in_turn` (`crates/etcd/src/kv/read.rs:393`) takes a later view when the read's turn comes, and does not look at `awaits_replacement`.
By reading, RangeStream and transactions that only read go the same way.

**Fix.** `in_turn` waits for the snapshot too.

**Test.** `a_read_whose_turn_comes_while_a_snapshot_is_read_waits_for_that`, and `bugs/scripts/queued_read_called_compacted.py`.

**Cost.** A large serializable read of the present also waits while a snapshot is read.
