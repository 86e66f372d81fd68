# An informer kept old conversions after a restart of kube-apiserver and the cache

Status: fixed.

**Found by** a model that read the code.

**How it showed.** A conversion webhook was upgraded, and then kube-apiserver and the cache restarted. An informer resumed and kept the old form. At kube-apiserver it would have listed again.

**Cause.** The upgrade leaves no sign in etcd, and a cache that has just started has no state to compare its first list with.

**Fix.** For a kind with such a webhook, the window is extended into the past only as far as the kube-apiserver that shows the kind would itself take a resume. That process keeps its conversions for as long as it runs, so the informer is then as well off as without a cache. While it does not answer, the resume waits.

**Test.** `TestGatewayGetsWhatAnUpgradedConversionWebhookMakes` in `compat/suite` failed without the fix. It also demands the resume after a restart of the cache alone. The script is `bugs/scripts/upgraded_webhook_is_missed.py`.

**Cost.** After a cache starts, the first resume of such a kind waits for up to 1 s more. Its informers list again if kube-apiserver has restarted too, or has forgotten their revision.

**Tried and failed.** Nothing was built. Refusing every such resume would also cost a list after a restart of the cache alone.
