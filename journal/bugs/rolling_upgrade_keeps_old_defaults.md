# An informer kept old defaults after a rolling upgrade of kube-apiserver

Status: fixed.

[A set of defaults that the feed orders](../new-defaults.md#the-record-is-a-set) has since replaced this fix.

**Found by** a model tester of clients and connectors.

**How it showed.** Two caches followed kube-apiservers with different gates. An informer moved from the old one to the new one when its node stopped, and never listed again.

**Cause.** The record of defaults was written when the first cache changed. The other went on handing out later revisions with the old form.

**Fix.** Each cache reads the record once a second. If it is being shown other defaults, it writes its own, marked as contested. Once nobody has done that for 5 s, the mark is removed. Every cache that saw it then ends its histories with 410, and no watch resumes from before that write.

A cache that stops within a second of the first change never contests it. Its clients then keep the old form, as they do when they move between two kube-apiservers. That was [a further bug](stopped_cache_leaves_old_defaults.md).

**Test.** `TestGatewayHasAnInformerListAgainThatMovesFromTheLastCacheWithOldDefaults` in `compat/suite` failed without the fix. The script is `bugs/scripts/rolling_upgrade_keeps_old_defaults.py`.

**Cost.** One read of etcd a second for each cache, and one write while defaults differ. All informers list once more at the end of such a time. A cache that starts during it serves no resume from before its start.

**Tried and failed.** Nothing was built. Refusing resumes for as long as defaults differ would have the fleet list every few minutes. Moving all caches to the new kube-apiserver does not help one that reaches only its own.
