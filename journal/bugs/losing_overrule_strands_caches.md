# Caches stayed with a second overrule that had given way to the first

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of [the rule for a second overrule](second_overrule_strands_caches.md). That fix had brought the bug, and no release has it.

**How it showed.** The two voters of an overrule's history were paused, the third member was overruled too, and the cache followed it. The two woke, and the third stopped serving. The cache refused all consistent reads from then on.

**Cause.** Of two such histories a cache took only the later. The members keep the one with more voters, or else the one with the higher identity.

**Fix.** Once its own history has been silent for 3 s, a cache also takes the one that the members would keep.

**Test.** `strays::a_cache_returns_from_a_second_overrule_that_gives_way_to_the_first` failed without the fix. The scripts are `bugs/scripts/losing_overrule_strands_caches.py` and, for sides with one voter each, `tied_overrules_strand_caches.py`.

**Cost.** A cache may go back before the two sides have met, while the later one is down. That side would stop when they meet.

**Tried and failed.** Nothing was built. Following a second overrule only from a history with one voter would strand the caches if both voters of the first are lost for good.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_follows_whichever_of_two_overrules_the_operator_keeps`.
