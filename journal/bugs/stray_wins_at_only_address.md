# A stray at the only address replaces the members that a cache knows

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** After the two real members paused for 5 s, a cache and an edge listed none of ten pods.

**Cause.** The members that the cache had learned had no vote, so the stray was one of one.

**Fix.** A running cache counts the voters that it knows, and no longer the addresses in `--upstream`. An address whose member has left has no vote, and a known member stands in for one that leads to a stray. [The argument](../trust.md).

**Test.** `strays::a_stray_at_the_only_address_does_not_replace_the_members_that_a_cache_knows`.

**Cost.** After a restore at other addresses than the members', caches have to be restarted.

**Tried and failed.** Nothing.
