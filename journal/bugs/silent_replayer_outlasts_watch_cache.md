# Silent replayer outlasts watch cache

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** A cache waits 21 s for a silent cache that holds the replayer key before it asks kube-apiserver. All resumes of that kind are held meanwhile, and at 3,000 writes a second an outage of 21 s then ends in 410. It takes an ordinary fault (a cache freezes after an outage of all), or a firewall that drops packets between caches, which the manual allows.

**Cause,** with the lines of e512f444. crates/gateway/src/past/segment.rs:59 tries a source `MAX_FRUITLESS_WATCHES` (4) times, and each dial in apiservers/other_cache.rs:58 takes `CONNECT_TIMEOUT` (5 s). cache/src/gateway/shown/replayer.rs:52-67 has no limit on the whole, and may go on to two more addresses (`LOOKS`), each for another 21 s if all are firewalled.

**Fix.** Another cache is given up after one dial that fails or takes 3 s. While it holds a watch and sends nothing, it is dialled every 2 s, so one that freezes later is noticed too.

**Test.** `a_silent_cache_is_waited_for_only_once_in_a_replay` in `crates/gateway`, and `bugs/scripts/silent_replayer_outlasts_watch_cache.py`.

**Cost.** A cache whose handshakes take over 3 s leaves the others to ask kube-apiserver.
