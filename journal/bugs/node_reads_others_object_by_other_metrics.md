# Node reads others object by other metrics

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** A node recovers all 12 characters of a password in another node's task by each of three counts: the store's `tidemark_store_history_bytes`, an edge's `tidemark_cache_slice_bytes`, and `window_bytes` in a cache's `/tidemark/status`. By hand, `tidemark_raft_log_written_bytes_total` and the store's `tidemark_etcd_sent_bytes_total{method="Watch"}` each singled out the right character at 7 of 8 places. It takes a node's own certificate, `owner-writes = "status"`, and a quiet cluster.

**Cause,** with the lines of e512f444. That of `node_reads_others_object_by_metrics` (crates/kv/src/bases.rs:78). So hiding one metric, or one server's metrics, is no fix.

**Fix.** [Each value is packed by itself](../no-shared-bases.md), and what 0.6.0 packed against a base is packed anew as it is read. No metric is hidden.

**Test.** `a_right_guess_at_another_value_takes_as_much_room_as_a_wrong_one` in crates/mvcc/tests/machine/packed.rs failed before the fix. The test after it covers logs of 0.6.0, and crates/kv/tests/old_bases.rs its blocks and feeds. The script is `bugs/scripts/node_reads_others_object_by_other_metrics.py`.

**Cost.** More memory, log and traffic for each value: see [the figures](../no-shared-bases.md#what-it-costs).
