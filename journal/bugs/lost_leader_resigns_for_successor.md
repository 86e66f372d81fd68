# After a restore of etcd without the bump, a Resign from the lost history ends a new leadership

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A session won an election after a backup. etcd was restored without the bump, and the cache noticed. The session won again, at the same revision. A Proclaim with the lost leader key then
replaced the new value, and a Resign deleted the new key. The cache refused the same compare in a transaction, as the manual says. It showed in every run, and not when the revisions differed.
It takes the same lease and the same revision, which the script forces, so it is rare. 0.6.0 does not refuse the transaction either, so the script stops early there.

**Cause.** Only `txn` calls `check_compares` (`crates/etcd/src/kv/mod.rs:29`). `proclaim` and `resign` (`crates/etcd/src/election.rs`) compare the client's revision without it.
Refusing both would spread [another bug](chained_leader_cannot_resign_after_restore.md) to every cache.

**Test.** `bugs/scripts/lost_leader_resigns_for_successor.py`, which is expected to fail.
