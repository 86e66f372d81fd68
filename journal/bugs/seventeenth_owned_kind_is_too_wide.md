# An edge serves at most 16 kinds by owner

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** Sixteen declared kinds with an `owner` were being watched at an edge. A node's list of its one pod then got 421, for all of the 20 s tried. 0.4.0 does the same.

**Cause.** A member keeps at most 16 indexes by owner, and gives up an unused one for a new one, even that of pods. The manual names that limit only for the slice stream, and calls a read wide only for its size.

**Fix.** A seventeenth such kind is refused when it is declared, with the limit in the message. Tenants [shared a member's 16 indexes](tenants_use_up_owner_indexes.md) until 0.7.0.

**Test.** `no_more_kinds_may_have_an_owner_than_a_source_can_index` in `crates/kube/tests/protocol/records.rs`.

**Tried and failed.** Each index decodes every write to its keys, so the number needs a bound, and a higher one would only move the failure.
