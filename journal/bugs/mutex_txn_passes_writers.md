# Mutex txn passes writers

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** Through a cache in front of etcd, a writer who is not among a collection's `writers` creates objects there with any contents (any name that is a hexadecimal number: `ca`, `db`, `1`), and rewrites the revision of existing ones, although its plain put is refused. It takes plain use (one Txn by any `--writer` certificate; Go's `concurrency.NewElection(s, "/registry/configmaps/default").Campaign(value)` sends exactly that Txn).

**Cause,** with the lines of e512f444. crates/etcd/src/kv/mod.rs:29-36. A Txn that has the shape of Go's mutex or election goes to `pass_on_with_added_write` after `authorize_all` alone. It skips `closed_collections` and `authorize_records`, which `write::write` (kv/write.rs:80-85) does for every other write. The store judges for itself, so only etcd is affected.

**The same mistake elsewhere.** `authorize_records` is skipped on the same path (a key `tidemark_prefix:X/LEASE` counts as a listing; by reading).

**Fix.** Every writing transaction is judged before its shape is looked at. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `a_transaction_in_the_shape_of_gos_election_is_judged_like_any_other`, and `bugs/scripts/mutex_txn_passes_writers.py`.
