# After a kind is added, a cache refuses a writer's revocation of its own lease

Status: fixed.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** On Tidemark's store, a cache had a `--collections` file in which tasks name their writer. The administrator applied a file with one more kind, and the same `writers`. From then on another
writer could not revoke its own lease at that cache, although it held only `/locks/mine`. The refusal asks for the cache's old file to be applied. It showed in 3 of 3 runs, and not with 0.6.0.
[The manual](../../docs/security.md#leases) asks only for the permission to write the lease's keys.

**Cause.** `crates/etcd/src/rights/revocation.rs:30` refuses if any collection of an unrecorded file is closed to the caller. The whole file counts as unrecorded once it differs from the record in
anything (`crates/mirror/src/definitions/keeper.rs:111`).

**Fix.** The cache refuses only if its file closes a collection that the store's records, read during the call, leave open to the caller.

**Test.** `a_file_that_lacks_a_recorded_kind_holds_no_revocation_up`, and `bugs/scripts/new_kind_forbids_revocations.py`.

**Cost.** While the file differs, such a revocation first reads the records. Where the file really is stricter for a caller, that caller can still revoke no lease at that cache.

**Rejected, by reasoning.** A look at the lease's keys by the cache would miss a key that is attached meanwhile.
