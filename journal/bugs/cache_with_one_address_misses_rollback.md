# A cache with the address of one of etcd's three members resumes a watch across a rollback

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** All three members started from older copies of their disks while no cache ran. A new cache, whose `--upstream` named one member, served a resume from the lost history. The client kept `lost` and never got `new0`, though a watch must give every change or fail. It showed in 3 of 3 runs, and not with all addresses. 0.6.0 has it too.

**Cause.** `crates/mirror/src/restores/processes.rs:50-61` asks only the cache's own addresses, and needs most voters to answer. Otherwise the check is skipped. By reading, a cache with all addresses whose first reading of the metrics fails also serves such resumes for up to 30 s.

**Fix.** Once any process is known, etcd counts as having kept running only if a process in the note still runs, or if the Raft term is still the note's and no member that the cache sees has restarted. One address is enough for the first, and the second covers a reading of the metrics that fails. Where no cache can ever read them, [the term alone has decided since 0.8.0](split_ports_hide_rollback.md).

**Test.** `TestACacheWithOneMembersAddressNoticesARollback`, `a_cache_that_sees_few_processes_or_none_takes_an_election_for_a_restart`, and `bugs/scripts/cache_with_one_address_misses_rollback.py`.

**Cost.** A cache that names one member takes that member's restart for one of all of etcd. If a new connection's reading of the metrics fails, so does an election that the note lacks.

**What failed.** Going by the term alone where there are no metrics. The simulation's etcd has none, and 9 of its 60 seeds then failed, with needless relists or writes.
