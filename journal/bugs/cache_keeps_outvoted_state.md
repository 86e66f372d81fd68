# Caches kept the state of a member that had been outvoted

Status: fixed.

**Found by** a model that read the store's documented limits. A later one wrote the script.

**How it showed.** One value in a member's log was changed under a valid checksum, and eight caches filled. The member was outvoted and refilled. Four caches still gave the wrong value to linearizable reads 20 s later. No alert covered it.

**Cause.** The member only stopped. Its caches went on with the others' events, which never touched that key.

**Fix.** Before it exits, the member asks another to skip a million revisions and compact all before them, with the command that starts a restored history. Every watcher is then too old, so caches refill and their clients list again. The alert `StatesDiffer` fires on that, and on a difference that no majority decides.

**Test.** `an_outvoted_member_makes_every_cache_and_watcher_start_again` in `crates/tidemark/tests/cluster/store/wrong_states.rs`, and `deploy/alerts_test.yml`.

**Cost.** Every client lists again when a member is outvoted. That member exits up to 15 s later if it cannot reach the others, or if they run 0.4.0. It then says to restart the caches.

**Tried and failed.** Two related limits stay. Both are in the manual, and [no fault that the store is built for](faults_leave_states_equal.md) reaches them.

- A member answers from a wrong state until the digest reaches that key. Only a comparison of every answer among a majority would prevent that, since nothing on the member itself shows the error.
- The notes beside damaged values are in no digest. Releases keep different notes for the same writes, and a note lasts until its key is overwritten. After a rolling upgrade, healthy members would so differ and be stopped.
