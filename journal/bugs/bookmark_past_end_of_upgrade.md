# A bookmark took an informer past the end of a rolling upgrade

Status: fixed.

[A set of defaults that the feed orders](../new-defaults.md#the-record-is-a-set) has since replaced this fix.

**Found by** a model that reran `bugs/scripts/rolling_upgrade_keeps_old_defaults.py`. It failed in 7 of 14 runs.

**How it showed.** An informer's watch ended just after the record of defaults had [lost its mark](rolling_upgrade_keeps_old_defaults.md). It resumed from that revision, and kept the old defaults.

**Cause.** A cache reads the record once a second. Until then it went on sending bookmarks, and a resume from the revision of that write or a later one is served.

**Fix.** Once a contested record has been still for 2 s, or if the cache found it so at its start, the kinds' histories go no further than the latest reading of it. A history from before the end stops short of it.

**Test.** `TestGatewaySendsNoBookmarkPastTheEndOfATimeOfSeveralDefaults` in `compat/suite` failed 4 of 4 times without the fix.

**Cost.** In the last 4 s of a time of several defaults, events and consistent reads are up to 1 s late.

**Tried and failed.** At first a history that was held at its very start had no keys of the store to check its list by, and took the kind to lie elsewhere. A write of a definition could cause the same.
`TestGatewayBeginsToFollowAKindJustBeforeTheEndOfATimeOfSeveralDefaults` shows that. Refusing resumes up to the moment at which a cache notices would still let an informer through that moves to a cache which noticed sooner.

**Since 0.6.0,** which works otherwise here, the test is `TestGatewayBeginsToFollowAKindJustAtTheEndOfATimeOfSeveralDefaults`.
