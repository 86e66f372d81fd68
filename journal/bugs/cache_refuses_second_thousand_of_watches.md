# A cache forwards only about a thousand of one client's etcd watches

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** Watch 1,024 of 3,000 was cancelled with `too many watches`. The keys lay outside the cache's prefix. etcd serves them all, and the manual's limit comes to 4,096.

**Cause.** A forwarded watch counts as 256 KiB (`RELAY_BYTES` in `crates/etcd/src/watch/create.rs`), and one client gets a quarter of the 1 GiB.

**Test.** `bugs/scripts/cache_refuses_second_thousand_of_watches.py`, which is expected to fail.
