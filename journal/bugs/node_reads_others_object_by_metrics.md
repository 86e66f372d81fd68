# Node reads others object by metrics

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A node that gets 403 for another node's task recovers all 16 characters of a password in it, in seconds. It takes a node's own certificate, `owner-writes = "status"` as in the guide, and a quiet cache.

**Cause,** with the lines of e512f444. One base serves all owners and namespaces of a kind (crates/kv/src/bases.rs:78), the window counts packed bytes exactly, and every certificate may read `tidemark_cache_window_bytes` (crates/cache/src/metrics.rs:180). The victim is whichever object is the base.

**Fix.** None has been tried.

**Test.** `bugs/scripts/node_reads_others_object_by_metrics.py`, which is expected to fail.
