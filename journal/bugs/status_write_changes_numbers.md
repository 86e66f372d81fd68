# Status write changes numbers

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A patch at `/status` rewrites `spec.id` from 170141183460469231731687303715884105727 to 1.7014118346046923e38, and rounds an exact decimal, with no new generation. It takes plain use (an object from the etcd port with a number that does not fit 64 bits).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:52 parses the stored object with serde_json without `arbitrary_precision`, and all of it is written back.

**The same mistake elsewhere.** By reading, a label patch, a marking delete, and `tidemark put` (crates/kube/src/write/whole.rs:59).

**Fix.** Loading notes each number that would be written back as another decimal, and a write whose object still has one gets 422, which names it (`write/inexact.rs`). A body with such a number gets 400. A float that is printed with all its 17 digits, such as 0.10000000000000001, counts as that float, since C programs write every float so.

**Test.** `a_stored_number_is_never_rounded` in `crates/tidemark/tests/cluster/own_platform/writes/lossless.rs`, and `bugs/scripts/status_write_changes_numbers.py`.

**Cost.** An object with such a number can be changed only over etcd v3, or by a write that replaces the number. Each write scans its JSON once more.

**Not chosen.** serde_json's `arbitrary_precision`. It applies to the whole workspace, and like `raw_value` it gives a meaning to a key that any client can send.
