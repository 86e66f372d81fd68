# etcd port ignores files writers

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** The cache refuses a writer over HTTP by its file's `writers`, and takes the same writer's put at its etcd port. It takes an operator's documented step (`writers` added to a cache's `--collections` file, and not yet applied).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:210 returns no collections in front of our store, which knows only the record.

**Fix.** None has been tried.

**Test.** `bugs/scripts/etcd_port_ignores_files_writers.py`, which is expected to fail.
