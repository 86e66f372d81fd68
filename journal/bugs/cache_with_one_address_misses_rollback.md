# A cache with the address of one of etcd's three members resumes a watch across a rollback

Status: open.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** All three members started from older copies of their disks while no cache ran. A new cache, whose `--upstream` named one member, served a resume from the lost history. The client kept `lost` and never got `new0`, though a watch must give every change or fail. [The journal](../restores-of-etcd.md#the-floor) lists this case as left. It showed in 3 of 3 runs, and not with all addresses. 0.6.0 has it too.

**Cause.** `crates/mirror/src/restores/processes.rs:50-61` asks only the cache's own addresses, and needs most voters to answer. Otherwise the check is skipped. By reading, a cache with all addresses whose first reading of the metrics fails also serves such resumes for up to 30 s.

**Test.** `bugs/scripts/cache_with_one_address_misses_rollback.py`, which is expected to fail.
