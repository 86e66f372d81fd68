# A second overrule made the first give up later writes

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of the store's core.

**How it showed.** A cut-off member was overruled, and an empty member heard of that. The third member was then overruled too. The first confirmed a write after both, and moved it to `aside-*` when the network healed.

**Cause.** The second overrule also ended the history that the empty member named, and recorded its own log's end for it. That position was of another history. Its term was higher, so the first member took its own log for a part of that one.

**Fix.** For a history that it never held, the founder records an empty log. Empty members still join at once, and any other must show that it has taken no write since.

**Test.** `overrules::a_member_that_was_overruled_too_keeps_later_writes_whatever_its_term` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/second_overrule_drops_later_writes.py`.

**Cost.** None.

**Tried and failed.** Nothing.
