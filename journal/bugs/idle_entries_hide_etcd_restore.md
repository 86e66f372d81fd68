# Idle entries hide etcd restore

Status: fixed.

The case of the script is closed by [a floor](../restores-of-etcd.md#the-floor): a starting cache that finds all of etcd's processes replaced refuses every earlier revision. That costs one relist after a restart of all of etcd that no cache has seen.
The test is `TestOnlyARestartOfAllOfEtcdThatNoCacheHasSeenExpiresEarlierRevisions` in `compat/suite`. **Narrower cases are left,** and that section lists them. The rest of this entry describes 0.6.0.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A later cache trusts the restored etcd, and a watch resumes across the loss: the client keeps `lost` and never gets `new1`. It takes one restore of a young etcd without a bump, and lease grants before any cache looks.

**Cause,** with the lines of e512f444. crates/mirror/src/restores/judge.rs:102: 100 entries without a revision bring the lead back below the note's. It takes about as many as the old log had entries, so it concerns young or recently restored etcds.

**Fix.** None has been tried.

**Test.** `bugs/scripts/idle_entries_hide_etcd_restore.py`, which is expected to fail.
