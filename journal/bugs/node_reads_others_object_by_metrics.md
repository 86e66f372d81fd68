# Node reads others object by metrics

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A node that gets 403 for another node's task recovers all 16 characters of a password in it, in seconds. It takes a node's own certificate, `owner-writes = "status"` as in the guide, and a quiet cache.

**Cause,** with the lines of e512f444. One base serves all owners and namespaces of a kind (crates/kv/src/bases.rs:78), the window counts packed bytes exactly, and every certificate may read `tidemark_cache_window_bytes` (crates/cache/src/metrics.rs:180). The victim is whichever object is the base.

**Fix.** [Each value is packed by itself](../no-shared-bases.md), and what 0.6.0 packed against a base is packed anew as it is read. A cache's own packer and its converted objects had the same mistake.

**Test.** `a_right_guess_at_another_value_takes_as_much_room_as_a_wrong_one` in crates/mvcc/tests/machine/packed.rs failed before the fix. The test after it covers logs of 0.6.0, and crates/kv/tests/old_bases.rs its blocks and feeds. The script is `bugs/scripts/node_reads_others_object_by_metrics.py`.

**Cost.** More memory, log and traffic for each value: see [the figures](../no-shared-bases.md#what-it-costs).
