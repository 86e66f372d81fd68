# In front of kube-apiserver, two prefixes that differ only in `/` and `_` share a record

Status: open.

Give clusters in one etcd prefixes that still differ when each `/` is read as `_`.

**Found by** the model that fixed [the same for `--tenant`](tenants_share_a_key.md).

**How it showed.** Clusters under `/team/a` and `/team_a` differed in a feature gate. After the second had run, an informer of the first got 410, although nothing of its own cluster had changed.

**Cause.** The record of defaults is named after the prefix, with each `/` replaced by `_`. So both use `tidemark_defaults_team_a`.

**Tried and failed.** Nothing was built. 0.4.0 uses the same name, and so do etcd's rights. With a new name, every cluster with a `_` in its prefix could miss a new release of kube-apiserver during the upgrade. That would be a wrong answer in place of one list.
