# The store's limit of 128 operations in a transaction cannot be raised

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** A transaction of 500 puts was refused. etcd has the same default, and takes it with `--max-txn-ops`.

**Cause.** The limit is a constant (`MAX_OPERATIONS` in `crates/kv/src/validate.rs`).

**Test.** `bugs/scripts/txn_limit_cannot_be_raised.py`, which is expected to fail.
