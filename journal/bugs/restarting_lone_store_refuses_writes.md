# A restarting lone store refused the writes that came while it skipped ahead

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** 9 of 74 puts got `Unavailable`, "skipping ahead to the clock", in 3 of 4 restarts. Earlier and later ones waited, and succeeded.

**Cause.** Only a member that is not serving keeps a write and tries it again. `Requests::is_serving` went by Raft's phase alone, which is `Serving` while the skip is being synced.

**Fix.** A member does not count as serving until it has skipped.

**Test.** `a_write_waits_while_a_lone_store_skips_ahead` in `crates/store/tests/substitutes.rs`. The script is `bugs/scripts/restarting_lone_store_refuses_writes.py`.

**Cost.** None.
