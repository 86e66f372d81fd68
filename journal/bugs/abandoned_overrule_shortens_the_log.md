# An interrupted overrule shortened its member's log

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** The member rejoined its one running peer. That peer was then lost, and the next overrule dropped a confirmed write which the member had held.

**Cause.** It compared the peer's log with its own, but fetched only the peer's applied state. With no leader, nothing sent the rest.

**Fix.** Without a leader it rejoins only once every voter runs, so that an election follows at once. If the peer is lost within that election, the write is still only in `aside-*`.

**Since then.** A simpler rule has replaced that fix, and its cost. [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, so no member is left with an unfinished one.

**Test.** `overrules::after_an_abandoned_overrule_nothing_moves_until_every_voter_is_back` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/abandoned_overrule_shortens_the_log.py`.

**Cost.** While a voter is missing, the member keeps the unfinished history.

**Tried and failed.** Nothing.
