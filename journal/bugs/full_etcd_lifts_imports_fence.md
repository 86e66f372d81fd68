# A nearly full etcd 3.5 confirmed deletions after its import

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** After "imported and verified", one refused put raises NOSPACE. etcd 3.5 then confirms deletions and revocations although CORRUPT is still listed, until it restarts. The store still has the deleted key. 3.6.18 and 3.7.4 keep refusing. It takes rare (etcd 3.5 near its quota, and a forgotten client).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/fence.rs:139 raises only CORRUPT. In 3.5, the alarm that was raised last decides which writes are refused, and the quota is checked before that.

**Fix.** The fence raises `NOSPACE` and then `CORRUPT`, on every etcd, so that no later alarm can take the place of the second. It asks for no version, since members can differ.

**Test.** `TestAFullEtcdStaysReadOnlyAfterItsImport`, on etcd 3.4, 3.5 and 3.7.

**Cost.** `etcdctl alarm list` shows two alarms. `alarm disarm` lowers both.

**What failed.** Nothing.
