# Two overrules that overlapped split the store

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of earlier leads.

**How it showed.** Both succeeded, and two members that heard each other confirmed writes in two histories for good.

**Cause.** A member that was writing its overrule's snapshot counted as gone, and neither history had ended the other.

**Fix.** An overrule is refused while another member asks, loads, or holds another overrule's data. If two were accepted out of each other's reach, one side stops when they meet. `tidemark status` fails while members keep different histories, which `store::stray_endpoints::status_fails_while_members_keep_different_histories` checks. See rule 1 and rule 6 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::of_two_overrules_that_overlap_at_most_one_is_accepted` and `of_two_members_that_were_overruled_apart_one_stops_when_they_meet` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/two_overrules_split_the_store.py`.

**Cost.** Two overrules at the same instant may both be refused.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `two_members_that_were_overruled_apart_pause_until_one_is_chosen`.
