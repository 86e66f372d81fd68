# etcd port ignores files writers

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** The cache refuses a writer over HTTP by its file's `writers`, and takes the same writer's put at its etcd port. It takes an operator's documented step (`writers` added to a cache's `--collections` file, and not yet applied).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:210 returns no collections in front of our store, which knows only the record.

**Fix.** While a cache's file differs from the record, its etcd port also refuses by the file's `writers`. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** Until the file is applied, a writer that it leaves out can revoke no lease at that cache.

**Test.** `the_writers_in_a_caches_file_hold_at_its_etcd_port`, and `bugs/scripts/etcd_port_ignores_files_writers.py`.
