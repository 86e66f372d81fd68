# After an unseen restore of etcd, a cache in front of kube-apiserver passes on an update from the lost history

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd was restored without a bump, from a backup without the note. A new cache refused resumes and failed `/readyz`, but passed on a PUT with a lost `resourceVersion`, which overwrote a confirmed field. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that a cache refuses updates in this case too. It takes a client that reaches an unready cache. It showed in 3 of 3 runs, and not with a note in the backup. 0.6.0 has it too.

**Cause.** `crates/gateway/src/named_revision.rs:21` refuses only if `are_reused`, which is false for the verdict `Unexplained`. By reading, it is also false for `Unchecked`, which hides `Reused` while a new connection has had no reading.

**Fix.** Such a write waits for the check of a new connection as a read does, and is refused under every verdict but `Trusted` (`crates/gateway/src/gateway/named_revision.rs`).

**Test.** `only_creations_and_nodes_leases_are_written_while_revisions_are_in_doubt`, and `bugs/scripts/gateway_passes_write_after_unseen_restore.py`.

**Cost.** At a cache that has never reached etcd, each such write first waits a second for it. One that loses etcd in the middle of that check refuses them until it is back.
