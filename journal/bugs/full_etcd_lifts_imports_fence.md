# A nearly full etcd 3.5 confirmed deletions after its import

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** After "imported and verified", one refused put raises NOSPACE. etcd 3.5 then confirms deletions and revocations although CORRUPT is still listed, until it restarts. The store still has the deleted key. 3.6.18 and 3.7.4 keep refusing. It takes rare (etcd 3.5 near its quota, and a forgotten client).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/fence.rs:139 raises only CORRUPT. In 3.5, the alarm that was raised last decides which writes are refused, and the quota is checked before that.

**Fix.** An import refuses an etcd whose `NOSPACE` alarm is raised. It first shows etcd the largest puts, in a branch that never runs, so that etcd raises that alarm now if a forgotten client could later.

**Test.** `TestAnEtcdIsImportedOnlyWithRoomToStayReadOnly`, on etcd 3.4, 3.5 and 3.7.

**Cost.** An etcd within 2 MiB of its quota needs room before its import, and is left with the alarm. A raised `--max-request-bytes` is not known to the command, so a put of over 2 MiB can still do it to an etcd that close to its quota.

**What failed.** Raising `NOSPACE` before `CORRUPT` on every etcd. [Lowering it lifted the fence](cleared_space_alarm_lifts_fence.md).
