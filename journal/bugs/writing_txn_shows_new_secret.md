# A transaction that also writes shows a plain writer the secrets of a newly recorded prefix

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A cache in front of etcd was paused. A prefix was recorded, and a secret was put there 3 s later. A writer without the right to secrets then sent a transaction that puts a key of its own and gets the prefix. It got the secret, in 4 of 4 runs of up to six tries, and in 2 of 3 single tries. A transaction that only gets is refused.
[The manual](../../docs/collections.md#a-second-prefix) says that recording a prefix guards its secrets a second later.

**Cause.** The keys that it reads are checked once, by the rules at hand (`crates/etcd/src/call.rs:209`). When its conditions fail, `deliver_judged` reads fresh rules and sends it again, but `Rules::judge` looks only at written keys (`crates/etcd/src/rights/rules.rs:184`). By reading, `LeaseTimeToLive` also names keys by old rules (`lease.rs:38`).

**Fix.** Each attempt at a write is also judged by the keys that it reads. `LeaseTimeToLive` names keys only by recent rules, which has no test of its own.

**Test.** `a_transaction_that_also_writes_shows_no_secret_of_a_new_prefix`, and `bugs/scripts/writing_txn_shows_new_secret.py`.
