# Old member gets vote and aborts

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** After the upgrade, a member of 0.5.0 that is added does join: it takes the log, is promoted to voter, and aborts on the first packed entry at every start. The store then has four voters of which three run, so the next single failure stops it. It takes an operator's documented step on a machine that still has 0.5.0, and then an ordinary fault.

**Cause,** with the lines of e512f444. crates/consensus/src/engine/link.rs:111 refuses only versions below OLDEST_PROTOCOL, also once the log has packed entries; `may_vote` (crates/consensus/src/engine/members.rs:363) goes by what the member has synced, and not by its version.

**The same mistake elsewhere.** A voter that comes back with 0.5.0 and its old disk aborts in the same way (seen), and an empty one that gets a snapshot says "the data directory is damaged" (seen).

**Fix.** A learner that is older than every voter gets no vote. Once all members run this release, an added one that does not is [sent nothing, and named in `status`](added_member_forbids_revocations.md).
A voter that the operator takes back to an earlier release still stops. That changes no majority.

**Test.** `an_added_member_gets_no_vote_while_it_is_older_than_all_others` and `bugs/scripts/old_member_gets_vote_and_aborts.py`.

**Cost.** None.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
