# Full status blocks deletion

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** An object with a finalizer and a status at the store's limit cannot be deleted: 413 over HTTP, and from `tidemark delete`. It takes whoever may write a status, sending odd input.

**Cause,** with the lines of e512f444. crates/kube/src/write/rules.rs:304 adds the mark to a value that has no room left.

**Fix.** A write of an object with finalizers must leave 128 bytes for the mark. Our store's limit is known. etcd's is not, so a cache makes such a transaction that much longer if the object has over 32 KiB, and etcd refuses it. A write over etcd v3, or `tidemark put` on etcd, can still use that room.

**Test.** `the_largest_object_with_a_finalizer_can_be_marked_for_deletion` in `crates/tidemark/tests/cluster/own_platform/writes/sizes.rs`, and `bugs/scripts/full_status_blocks_deletion.py`.

**Cost.** Such an object may be 128 bytes smaller.
