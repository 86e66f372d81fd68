# An informer keeps old defaults if its cache dies just as another notes new ones

Status: open.

Restart the clients of that cache.

**Found by** a model that read what [the fix for rolling upgrades](rolling_upgrade_keeps_old_defaults.md) had left.

**How it showed.** A second cache began to follow a kube-apiserver with another feature gate, and wrote the record of defaults. An informer listed at the first cache, which was then killed.
The informer resumed at the second, got no 410 in 12 s, and lacked a default of its stateful set. If the first cache lived for two more seconds, the informer got 410.

**Cause.** A cache reads the record once a second. Until then it hands out revisions from after the write with the old form. If it dies before it has marked the record as contested, nobody knows that it did.

**Test.** `bugs/scripts/stopped_cache_leaves_old_defaults.py` shows it, unless the first cache happens to read the record before it is killed.

**Tried and failed.** The second cache gets the same record and the same resume whether the informer listed at the dead cache or at one with the new defaults. So `try_record` was built to mark every change of an existing record as contested.
The script then passed, as did `rolling_upgrade_keeps_old_defaults`, `restore_before_new_defaults` and `upgraded_webhook_is_missed`. But every upgrade, even with one cache, then ends all watches a second time, some seconds after the first. Two tests in `compat/suite` forbid that:

- `TestGatewayServesWhatAnUpgradedKubeAPIServerDoes` failed in 3 of 3 runs. Watches that began after the upgrade got 410, where kube-apiserver served them.
- `TestGatewayHasInformersListAgainOnlyIfKubeAPIServerComesBackWithOtherGatesOrAnotherRelease` passed in 4 of 4 runs, and failed in 3 of 3 once each restart of kube-apiserver took 4 s longer. The second 410 fell on the plain restart that followed.

The change was dropped, since both tests would have had to ask for less.

Not built: a cache that changes the record could write it again two seconds later, and serve nothing in between. Informers would list only once. All other kinds and caches would have to wait for that second write too.
