# A cache that copies one which a compaction has overtaken cancels watches from the future

Status: open.

**Found by** a model tester of the cache's core.

**How it showed.** One cache was cut off while etcd was written and compacted. An etcd watch from five revisions ahead waited at etcd and at that cache. A second cache that had taken its copy from the first cancelled it as compacted. So did a third that copied the second, so a rolling restart does not end it. It is new in 0.8.0.

**Cause.** A giver sends its first revision as `Provenance::floor`. `inherited_doubts` in `crates/replica/src/provenance.rs` merges that into `Doubts::floor`, which otherwise stands for a restore. `may_be_of_replaced` in `crates/etcd/src/watch/create.rs` cancels every future watch if there is any doubt.

**Fix.** Not tried yet. Keep a giver's first revision apart from the doubts, as the giver itself does, so that it refuses only earlier revisions.

**Test.** `bugs/scripts/copy_of_overtaken_cache_cancels_future_watches.py`, which is expected to fail.
