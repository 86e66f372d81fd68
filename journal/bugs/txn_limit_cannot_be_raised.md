# The store's limit of 128 operations in a transaction cannot be raised

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** A transaction of 500 puts was refused. etcd has the same default, and takes it with `--max-txn-ops`.

**Cause.** The limit is a constant (`MAX_OPERATIONS` in `crates/kv/src/validate.rs`).

**Fix.** Stores and caches take `--max-txn-ops`, up to 10,000. It is checked only where a request arrives, so members that differ in it still apply the same log.

**Test.** `bugs/scripts/txn_limit_cannot_be_raised.py`, and `an_operator_can_raise_the_size_of_a_transaction` in `crates/tidemark`.
