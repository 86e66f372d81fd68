# A Txn of serializable reads waited 10 s for a leader

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** Two of three members were dead. At the third, a Txn of two serializable ranges took 10 s. etcd and 0.7.0 answered it within 31 ms.

**Cause.** A write waits for a leader before its request is read, and every Txn was routed as a write.

**Fix.** A Txn is read first. It waits only if it writes, or reads linearizably, since no client repeats those. It stays encoded meanwhile, and counts against its connection's memory.

**Test.** `a_member_without_a_leader_keeps_only_the_txns_that_need_one_waiting` in `crates/store/tests/substitutes.rs`. The script is `bugs/scripts/serializable_txn_waits_for_leader.py`.

**Cost.** A member without a leader decodes each Txn twice.
