# The source of a move went on confirming writes

Status: fixed.

**Found by** the model that wrote `import` and `export`, which documented it as a limit. A later one wrote the script.

**How it showed.** After either command had said "verified", a client that nobody had stopped put a key, deleted one and released a lock at the source. All were confirmed, and the copy had none of them.

**Cause.** The commands only looked at the source, and no look covers what comes after it.

**Fix.** Once the comparison has passed, they raise the source's `CORRUPT` alarm and then check its events and leases a last time. Every write is so either before that check or refused. The store gained the same alarm as a command in its log, which it proposes only when all members can read it. A backup does not carry it. A command that fails lowers the alarm again, and `--keep-source-writable` leaves it out for a rehearsal. Since no lease ends under the alarm, this also closes what [an earlier fix](import_misses_revocation.md) left.

**Test.** `an_exported_store_refuses_writes_at_every_member_and_its_backup_does_not` and `a_write_just_before_the_fence_fails_the_move_and_leaves_the_source_writable` in `crates/tidemark/tests/cluster/store/late_writes.rs`. `TestImportAndExportKeepEveryKeyAndLease` covers etcd 3.4 and 3.7.

**Cost.** The files have format version 4, so 0.4.0 refuses a directory that this release has used. An imported etcd reports itself unhealthy. A trial import from an idle etcd that is still in use stops its writes, unless it is given the flag. Listing the store's alarms now needs a leader, as in etcd.

**Tried and failed.** `NOSPACE` is the milder alarm, but lets deletes and revocations through. Raising the alarm before the copy would make the comparison needless, but would stop a busy production etcd for anyone who tries the command; now such an etcd fails the comparison first.
