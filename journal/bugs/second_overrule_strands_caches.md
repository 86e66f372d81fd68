# Caches did not follow a second overrule after the first one's founder had died

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model that read the rules of the overrule.

**How it showed.** A member was overruled, the caches followed it, and it died before another had copied its state. After an overrule on the next member the store served, but caches and edges refused all consistent reads until they were restarted. 0.4.0 does the same.

**Cause.** One member was enough only for a history that was made from the cache's. The second overrule ended the original history once more, and knew nothing of the first. The only voter that the cache knew was dead, so no vote could be won either.

**Fix.** One member is also enough for a history that shares a predecessor with the cache's, if its revision is higher and the cache's own has not answered for 3 s. An overrule takes its revision from the clock, so the later one is higher. A cache goes back to the first only [if the members would keep that](losing_overrule_strands_caches.md).

**Test.** `strays::a_cache_follows_a_second_overrule_after_the_first_founder_has_died` failed without the fix. The script is `bugs/scripts/second_overrule_strands_caches.py`.

**Cost.** A cache that is cut off from a serving store follows a mistaken second overrule, as it follows a mistaken first one.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_follows_a_second_overrule_on_the_command_that_status_gives`.
