# Status write changes numbers

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** A patch at `/status` rewrites `spec.id` from 170141183460469231731687303715884105727 to 1.7014118346046923e38, and rounds an exact decimal, with no new generation. It takes plain use (an object from the etcd port with a number that does not fit 64 bits).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:52 parses the stored object with serde_json without `arbitrary_precision`, and all of it is written back.

**The same mistake elsewhere.** By reading, a label patch, a marking delete, and `tidemark put` (crates/kube/src/write/whole.rs:59).

**Fix.** None has been tried.

**Test.** `bugs/scripts/status_write_changes_numbers.py`, which is expected to fail.
