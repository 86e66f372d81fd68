# A cache forwards only about a thousand of one client's etcd watches

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** Watch 1,024 of 3,000 was cancelled with `too many watches`. The keys lay outside the cache's prefix. etcd serves them all, and the manual's limit comes to 4,096.

**Cause.** A forwarded watch counts as 256 KiB (`RELAY_BYTES` in `crates/etcd/src/watch/create.rs`), and one client gets a quarter of the 1 GiB.

**Fix.** Forwarded watches have a budget of their own, of 2 GiB, and one client may take three quarters of it, as of the connections. The charge stays, since it is what a watch holds while its client does not read. A smaller window would have lowered it, and also the speed of a distant watch.

**Test.** `bugs/scripts/cache_refuses_second_thousand_of_watches.py`, and `one_client_may_have_3000_watches_passed_on` in `crates/tidemark`.
