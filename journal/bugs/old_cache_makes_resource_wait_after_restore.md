# Beside a cache of 0.7.0, a restore without the bump makes resources wait for a second acceptance

Status: open.

Run `tidemark accept-restore` again, as `tidemark status` says.

**Found by** a model tester of [the wait of a returned resource](../floors.md#a-resource-that-returns).

**How it showed.** There was no override. etcd was restored without the bump while kube-apiserver ran, and the operator accepted that before starting kube-apiserver again. Every watch of pod templates then got 410 at the new cache. Two new caches pass.

**Cause.** kube-apiserver's watch cache was ahead of the restored etcd, so 0.7.0 noted the resource as elsewhere, with no second look. The command leaves such a note, and `record_floor` turns it into a mark.

**Not built.** The command could clear every such note that has no mark. But a real override that only 0.7.0 has seen looks the same, and forgetting one can give a wrong answer. The wait costs only relists, and ends with the upgrade.

**Test.** `bugs/scripts/old_cache_makes_resource_wait_after_restore.py`, which is expected to fail.
