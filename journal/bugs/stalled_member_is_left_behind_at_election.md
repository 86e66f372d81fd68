# Stalled member is left behind at election

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** With 20 MiB waiting and no write for 15 s, the stalled member has not caught up, and its reads and writes time out. It takes ordinary faults (one disk stalls, and the leader changes while that member is over 1 MiB behind).

**Cause,** with the lines of e512f444. crates/consensus/src/engine/lagging.rs:41 leaves the probing state only when the follower reports an entry of the new term, and a probe of 1 MiB never reaches one.

**Fix.** A stalled member no longer serves on the others' syncs, and [refuses at once](../showing-what-is-written.md). It is still sent entries slowly, but no client waits for them.

**Test.** `bugs/scripts/stalled_member_is_left_behind_at_election.py`, and `own_disk::a_stalled_member_refuses_at_once_while_the_others_serve_and_returns_with_its_disk`.

**Cost.** Its clients must use another member.
