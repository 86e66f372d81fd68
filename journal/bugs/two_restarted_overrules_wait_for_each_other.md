# Two overruled members that have restarted wait for each other

Status: open.

If two members are overruled apart, and both restart before they meet, neither serves. Nothing is lost.

**Found by** a model tester of the latest fixes.

**How it showed.** One of three members lost its disk, and the two others were cut off from each other. Each was overruled and restarted, and the network healed. Each said that it was waiting for the other, which ran and answered.
`/readyz` named no second overrule. A third overrule was refused, and only that refusal told the way out.

**Cause.** A rival counts only if it has a leader (`crates/consensus/src/engine/rivals.rs`). A restarted founder has none until it trusts its disk, and `reconsider_trust` drops the rival's report as not compatible.

**Fix.** None. Stop the member that is to give way, empty its directory, and start it again.

**Test.** `bugs/scripts/two_restarted_overrules_wait_for_each_other.py`.

**Tried and failed.** Nothing was tried.
