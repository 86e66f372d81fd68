# After a restore of etcd without the bump, a Resign from the lost history ends a new leadership

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A session won an election after a backup. etcd was restored without the bump, and the cache noticed. The session won again, at the same revision. A Proclaim with the lost leader key then
replaced the new value, and a Resign deleted the new key. The cache refused the same compare in a transaction, as the manual says. It showed in every run, and not when the revisions differed.
It takes the same lease and the same revision, which the script forces, so it is rare. 0.6.0 does not refuse the transaction either, so the script stops early there.

**Cause.** Only `txn` calls `check_compares` (`crates/etcd/src/kv/mod.rs:29`). `proclaim` and `resign` (`crates/etcd/src/election.rs`) compare the client's revision without it.

**Fix.** `change_key` checks its transaction as `txn` does. While a cache compares no revision, it refuses Proclaim and Resign. It refused those of Go's `concurrency` package already, since they are transactions.

**Test.** `a_leader_key_changes_nothing_until_the_operator_accepts_the_restore`, and `bugs/scripts/lost_leader_resigns_for_successor.py`.

**Cost.** Until the operator acts, [a new leader is refused too](chained_leader_cannot_resign_after_restore.md), now at every cache. Both leader keys are the same bytes, so no server can tell them apart.
