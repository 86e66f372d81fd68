# Stalled member gets a megabyte per heartbeat

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** With 150 MiB written in all, the stalled follower is 110 MiB behind, and its reads and writes time out after 5 s. The writes are applied all the same, so their outcome is unknown. It does not refer its clients elsewhere, since a sick disk is taken to delay nobody. It takes an ordinary fault (one disk stalls) under more than about 8.7 MB of log a second.

**Cause,** with the lines of e512f444. crates/consensus/src/engine/mod.rs:74-76 and :226. After 128 appends without an acknowledgement, which takes a fraction of a second, the library frees one place for each answer to a heartbeat: 1 MiB in 120 ms. `note_followers_report` (engine/lagging.rs:28) uses the follower's report only to leave the probing state. crates/store/src/service.rs:548 exempts `Sickness::Disk` from referrals. This is a way round the fix of stalled_follower_stops_serving, and it now also meets a stalled leader, which 0.6.0 deposes.

**Fix.** A stalled member no longer serves on the others' syncs, and [refuses at once](../showing-what-is-written.md). It is still sent entries slowly, but no client waits for them.

**Test.** `bugs/scripts/stalled_member_gets_a_megabyte_per_heartbeat.py`, and `own_disk::a_stalled_member_refuses_at_once_while_the_others_serve_and_returns_with_its_disk`.

**Cost.** Its clients must use another member.
