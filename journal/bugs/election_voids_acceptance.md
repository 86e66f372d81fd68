# An election before any cache has heard of an acceptance makes a returning cache ask for another

Status: open.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md), before its release.

**How it showed.** etcd was founded anew and accepted while its only cache was down. Its leader changed, and the cache then refused revisions. No answer was wrong. 0.8.0 went by the clock, and served.

**Cause.** `accept-restore` notes only the Raft term, so a new term may be a restart from a disk that was put back.

**A way, not tried.** The command could note etcd's processes from its metrics, as a cache does. Until then, run it again once the cache is up.

**Test.** `bugs/scripts/election_voids_acceptance.py`, which is expected to fail.
