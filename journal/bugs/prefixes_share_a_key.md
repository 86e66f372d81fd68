# In front of kube-apiserver, two prefixes that differed only in `/` and `_` shared a record

Status: fixed.

**Found by** the model that fixed [the same for `--tenant`](tenants_share_a_key.md).

**How it showed.** Clusters under `/team/a` and `/team_a` differed in a feature gate. After the second had run, an informer of the first got 410, although nothing of its own cluster had changed.

**Cause.** The record of defaults was named after the prefix, with each `/` replaced by `_`. So both used `tidemark_defaults_team_a`.

**Fix.** [The record](../new-defaults.md#the-record-is-a-set) lies under the prefix. The first one takes over the old key's limit, so the upgrade misses no new release of kube-apiserver.

**Test.** `each_prefix_has_a_record_of_its_own` in `crates/cache`. The script is `bugs/scripts/prefixes_share_a_key.py`.

**Cost.** Such a cluster may take over the other's defaults at the upgrade, and its informers then list once more.

**Tried and failed.** Nothing.
