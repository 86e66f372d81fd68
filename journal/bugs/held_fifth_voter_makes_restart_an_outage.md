# While a fifth voter is held back, a clean restart of another member stops the store

Status: open.

**Found by** a model tester of the store's maintenance. 0.8.0 does not have it.

**How it showed.** Two of five members were suspended, a third failed, and the first two returned. One of those got its vote, and the other waited for the failed one. Another member was then stopped with SIGTERM and started again.
It waited for the failed member too, and the others had no leader. `member suspend` for the failed one, which the held member's message advises, was then refused. The store served again once the failed member was started.
The manual's table says that five members serve if one is dead and another restarts. 0.8.0 does so here, and so does this build if the third fails after the two have returned.

**Cause.** The fix of [disks_from_suspension_lose_writes](disks_from_suspension_lose_writes.md) gives the fourth vote and holds the fifth (`may_vote` in `crates/consensus/src/engine/members.rs`). That leaves four voters, of which one is dead.
The majority is three, so each of the other three is needed, and one that restarts finds no majority that runs without it. The cost is given only as a fifth member that stays unready.

**Fix.** None yet. The fix that brought it stays, since the old bug lost confirmed writes. No other member may be restarted until the dead one is started, suspended or removed.
A change of code would have to keep the fourth vote back too, or take the dead member's vote.

**Test.** The script is `bugs/scripts/held_fifth_voter_makes_restart_an_outage.py`.
