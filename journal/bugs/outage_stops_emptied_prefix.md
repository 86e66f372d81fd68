# In front of etcd, a cache whose tenant has no objects left stops serving after an outage

Status: fixed.

**Found by** a model tester of the latest fixes to locks and new histories.

**How it showed.** A tenant deleted its last object, and its cache listed none. The cache was then cut off from etcd for 3 s, while another tenant wrote and etcd was compacted. Nothing restarted, and nothing was restored.
From then on the cache answered lists and creates with 429 and failed `/readyz`, so the tenant could not make the object that would end this. It showed in 4 of 4 runs, and not without the compaction. 0.6.0 does not have it.
[The manual](../../docs/collections.md#a-second-prefix) allows the 429, but advises `--allow-empty-prefix` only "for a tenant that starts empty". A restart of the cache has always had this effect.

**Cause.** [A late fix](restore_before_move_lists_nothing.md) checks the prefix again in each era (`PrefixCheck::new` in `crates/mirror/src/upstream/intake/prefix.rs`). In front of etcd an era also begins
when etcd has compacted all that the cache could compare, as the comment on `has_seen_restore` says. On Tidemark's store the same outage begins no era, and the cache goes on.

**Fix.** In front of etcd, a new era has the prefix checked again unless the cache has ruled out a restore by then. A process that has seen one never does, so its later eras are checked too.

**Test.** `bugs/scripts/outage_stops_emptied_prefix.py`, which CI runs.

**Cost.** None.

**What failed.** Checking only once a restore had been found [missed a documented one](restored_etcd_before_move_lists_nothing.md).
