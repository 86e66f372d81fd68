# Silent replayer outlasts watch cache

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** A cache waits 21 s for a silent cache that holds the replayer key before it asks kube-apiserver. All resumes of that kind are held meanwhile, and at 3,000 writes a second an outage of 21 s then ends in 410. It takes an ordinary fault (a cache freezes after an outage of all), or a firewall that drops packets between caches, which the manual allows.

**Cause,** with the lines of e512f444. crates/gateway/src/past/segment.rs:59 tries a source `MAX_FRUITLESS_WATCHES` (4) times, and each dial in apiservers/other_cache.rs:58 takes `CONNECT_TIMEOUT` (5 s). cache/src/gateway/shown/replayer.rs:52-67 has no limit on the whole, and may go on to two more addresses (`LOOKS`), each for another 21 s if all are firewalled.

**The same mistake elsewhere.** A cache that freezes after its handshake is waited for 30 s more (long_past.rs `CACHE_WATCH_SECONDS`), by reading.

**Fix.** None has been tried.

**Test.** `bugs/scripts/silent_replayer_outlasts_watch_cache.py`, which is expected to fail.
