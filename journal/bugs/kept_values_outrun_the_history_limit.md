# Kept values outrun the history limit

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** 600 KB of requests from one client take a member with 30 MB of live data and `--history-bytes 256MiB` past 2.7 GB, where the script stops it. By reading, every member makes the same copies. It takes plain use of an unusual kind (many transactions at once that put large packed values with `ignore_value`).

**Cause,** with the lines of e512f444. crates/mvcc/src/txn.rs:156 clones the old value, which copies a packed one (`Form::Packed` holds a `Box`), and crates/store/src/admission.rs:172 charges such a put only its request. So the 8 MiB of seats admit about 700 such transactions, which is 13 GB, and the leader's `Compact` and `Trim` wait behind them in the log.

**Fix.** A packed value's bytes are shared between its versions, as a plain one's were.

**Test.** `a_clone_shares_the_code` in crates/history/tests/packing.rs, which was written with the fix and not run before it. The script is `bugs/scripts/kept_values_outrun_the_history_limit.py`.

**Cost.** 16 bytes for each packed value.
