# An informer keeps old defaults if its cache dies just as another notes new ones

Status: open.

Restart the clients of that cache.

**Found by** a model that read what [the fix for rolling upgrades](rolling_upgrade_keeps_old_defaults.md) had left.

**How it showed.** A second cache began to follow a kube-apiserver with another feature gate, and wrote the record of defaults. An informer listed at the first cache, which was then killed.
The informer resumed at the second, got no 410 in 12 s, and lacked a default of its stateful set. If the first cache lived for two more seconds, the informer got 410.

**Cause.** A cache reads the record once a second. Until then it hands out revisions from after the write with the old form. If it dies before it has marked the record as contested, nobody knows that it did.

**Test.** `bugs/scripts/stopped_cache_leaves_old_defaults.py` shows it, unless the first cache happens to read the record before it is killed.

**Tried and failed.** Nothing was built. The second cache gets the same record and the same resume whether the informer listed at the dead cache or at one with the new defaults.
It could mark every change of the record as contested. All informers would then list a second time after each upgrade, some seconds after the first.
