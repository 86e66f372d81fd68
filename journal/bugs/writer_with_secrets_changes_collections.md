# Writer with secrets changes collections

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** On a store with the default collections, it creates the record with `shared = true` for config maps, and every node then reads them all. New beyond the suspicion: where the administrator has made a record, it creates one for the prefix `/registry/example.com/` with other `writers`. The store then refuses the scheduler's puts of tasks, and applying the administrator's file again does not help. It takes plain use by a `--writer --secrets` certificate that means harm, such as kube-apiserver's.

**Cause,** with the lines of e512f444. crates/etcd/src/records.rs:40 calls the creation of any record or listing harmless, and lines 79-81 take the permission for secrets for "a cache's rights". The store obeys the `writers` of every listed prefix, even one inside another (crates/store/src/values/collections.rs:79). `record_text_forges_log_and_status` uses the same opening.

**Fix.** Creating a record takes the group `tidemark:caches` or an administrator. The permission for secrets no longer counts. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** Caches need new certificates before the upgrade.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/writer_with_secrets_changes_collections.py`.
