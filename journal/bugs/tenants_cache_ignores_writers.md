# Tenants cache ignores writers

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** A writer that is not among a collection's `writers` overwrites its object through the etcd port of the other prefix's cache. It takes plain use (two prefixes in front of one etcd).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:213 judges by its own prefix's record, and forwards writes of any other key. journal/write-permissions.md names this hole, and closes it only for our store.

**Fix.** None has been tried.

**Test.** `bugs/scripts/tenants_cache_ignores_writers.py`, which is expected to fail.
