# Tenants cache ignores writers

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A writer that is not among a collection's `writers` overwrites its object through the etcd port of the other prefix's cache. It takes plain use (two prefixes in front of one etcd).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:213 judges by its own prefix's record, and forwards writes of any other key. journal/write-permissions.md names this hole, and closes it only for our store.

**Fix.** In front of etcd, a cache judges each write by the records of all listed prefixes. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `every_write_under_another_prefix_follows_that_prefixs_latest_record`, and `bugs/scripts/tenants_cache_ignores_writers.py`.
