# A stopped kube-apiserver kept a dropped authority trusted

Status: fixed.

[Probes](../doubted-authorities.md) have since replaced this fix. Its case is now tested in `crates/gateway/tests/gateway/authorities.rs`.

**Found by** a model tester of the fix for [added_authority_locks_out_all](added_authority_locks_out_all.md).

**How it showed.** One kube-apiserver dropped one of two authorities of the same name, and the other was then stopped. That authority's client got 401 from the one that ran, and read secrets through the cache.

**Cause.** A process that had ended stopped counting only at the moment of a drop. If the drop came first, it went on counting for 10 minutes.

**Fix.** A drop, by a reload or by a restart, marks the processes that still name more. A marked one counts only while it runs. No tester has tried to break this yet.

**Test.** `a_process_that_ends_after_another_has_dropped_a_namesake_stops_counting` in `crates/gateway` failed without the fix. The script is `bugs/scripts/stopped_apiserver_keeps_dropped_authority.py`.

**Cost.** None.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_server_that_has_stopped_keeps_no_key_trusted_that_the_other_then_drops`.
