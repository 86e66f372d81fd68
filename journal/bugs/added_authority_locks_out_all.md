# Adding an authority of the same name refused the old one's clients

Status: fixed.

[Probes](../doubted-authorities.md) have since replaced this fix. Its case is now tested in `crates/gateway/tests/gateway/authorities.rs`.

**Found by** a model tester of the first fixes.

**How it showed.** In the first step of a rotation, the cache gave 429 and failed `/readyz`: behind a balancer, or while the one updated kube-apiserver was down.

**Cause.** [The fix for dropped authorities](removed_authority_stays_trusted.md) counted namesakes in the latest handshake of each running address. One that has not added a key yet looks like one that has dropped a key.

**Fix.** Counts are kept for each process, and the highest holds. That of a process that has ended stays for 10 min, or until a new process appears or another drops a key. When the published list changes, each address is dialled 16 times before the list counts.

**Test.** `processes::a_namesake_that_only_a_stopped_server_had_added_locks_nobody_out` in `crates/gateway` failed without the fix. The script is `bugs/scripts/added_authority_locks_out_all.py`.

**Cost.** A cache whose `--ca` has the new key still refuses both keys' clients if no kube-apiserver that it has reached has it. That looks the same as the old key having been dropped.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `adding_a_namesake_locks_out_no_client_of_the_old_key`.
