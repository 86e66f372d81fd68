# A Txn that resembled Go's mutex missed a key

Status: fixed.

**Found by** a model tester of this release's fixes. [The fix for Go's mutex](go_mutex_loses_adopted_key.md) had brought it, and no release has it.

**How it showed.** A Txn created `NAME/LEASE` or else read it with `max_mod_revision`. etcd returned the key, and the store returned none.
With `min_mod_revision` the store returned a key that etcd did not, and a read of the line that sorted by `mod_revision` named another key.

**Cause.** The store took any reads for Go's if the first began at the key. So it wrote the key before them, and they saw that write.

**Fix.** The reads must equal those of Go's election or mutex in every field (`crates/etcd/src/waiting_line/takeover.rs`). Neither selects or sorts by anything that the write changes. Every other Txn runs as it was sent.

**Test.** `only_a_transaction_with_the_reads_of_go_writes_the_key_that_it_finds` in `crates/tidemark/tests/cluster/etcd_api/locks.rs` failed without the fix. `bugs/scripts/txn_like_go_mutex_misses_key.py` compares ten such Txns with etcd.

**Cost.** A client with other reads than Go's does not take over the key of a failed Lock call. That call loses its place, as the manual says.

**Tried and failed.** Nothing was built. Writing the key after the reads would only move the wrong answer to the next such Txn.
