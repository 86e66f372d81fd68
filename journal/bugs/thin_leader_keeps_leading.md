# A leader with a thin link went on leading

Status: fixed.

**Found by** a model tester of sick machines.

**How it showed.** With half the bandwidth that it needed, a leader committed 12 of 400 writes a second. The same link on a follower raised the writes' p99 to 2 s.

**Cause.** Raft replaces only a leader that is silent. And nothing told a follower's clients that another member would be quicker.

**Fix.** [The members compare their delays.](../sick-members.md) They replace a sick leader, and a sick follower sends its writers to the others.

**Test.** `crates/consensus/tests/cluster/sickness.rs`. The script is `bugs/scripts/thin_leader_keeps_leading.py`.

**Cost.** A client that repeats no write gets errors from a sick follower, where it got slow answers.

**Tried and failed.** See the entry.
