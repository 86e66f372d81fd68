# An informer kept old defaults if its cache died just as another noted new ones

Status: fixed.

**Found by** a model that read what [the fix for rolling upgrades](rolling_upgrade_keeps_old_defaults.md) had left.

**How it showed.** A second cache began to follow a kube-apiserver with another feature gate, and wrote the record of defaults. An informer listed at the first cache, which was then killed.
The informer resumed at the second, got no 410 in 12 s, and lacked a default of its stateful set. If the first cache lived for two more seconds, the informer got 410.

**Cause.** A cache read the record once a second. Until then it handed out revisions from after the write with the old form. If it died before it had marked the record as contested, nobody knew that it had.

**Fix.** The record is [a set](../new-defaults.md#the-record-is-a-set). The old defaults stay in it until their last holder is gone, and their removal ends all older watches.

**Test.** `TestGatewayHasAnInformerListAgainWhoseCacheDiesJustAsAnotherRecordsNewDefaults` in `compat/suite` fails with 0.5.0. The script is `bugs/scripts/stopped_cache_leaves_old_defaults.py`.

**Cost.** If the last cache with the old defaults dies, informers are told up to 8 s later, and a client that lists meanwhile lists twice.

**Tried and failed.** The second cache gets the same record and the same resume whether the informer listed at the dead cache or at one with the new defaults. So `try_record` was built to mark every change of an existing record as contested.
The script then passed, as did `rolling_upgrade_keeps_old_defaults`, `restore_before_new_defaults` and `upgraded_webhook_is_missed`. But every upgrade, even with one cache, then ends all watches a second time, some seconds after the first. Two tests in `compat/suite` forbid that:

- `TestGatewayServesWhatAnUpgradedKubeAPIServerDoes` failed in 3 of 3 runs. Watches that began after the upgrade got 410, where kube-apiserver served them.
- `TestGatewayHasInformersListAgainOnlyIfKubeAPIServerComesBackWithOtherGatesOrAnotherRelease` passed in 4 of 4 runs, and failed in 3 of 3 once each restart of kube-apiserver took 4 s longer. The second 410 fell on the plain restart that followed.

The change was dropped, since both tests would have had to ask for less.
