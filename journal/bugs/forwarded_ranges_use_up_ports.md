# Forwarded ranges use up ports

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** A cache opens and closes a TCP connection for every forwarded Range that is not of one key, so after 28,225 reads of a one-key directory (33 s) it has no local port left: reads fail, and so does a new watch. It takes plain use (about 470 reads a second, of any range outside `--prefix`, with upstream on another machine).

**Cause,** with the lines of e512f444. crates/etcd/src/kv/read.rs:107 sends every range to `pipe`, which takes `Lane::Dedicated` (pass_on.rs:154-171, mirror/src/upstream/targets.rs:113), even with `limit` 1 or `count_only`. The cache closes first, so each leaves a socket in TIME_WAIT for 60 s. Tests miss it because Linux reuses such ports on loopback only. Every other new connection to that member (feed, probes, locks, relays) needs the same ports.

**The same mistake elsewhere.** RangeStream, a Txn or DeleteRange that may return over four values (kv/write.rs:119), reads from before the window, and each stream's first forwarded watch. Go's mutex outside the prefix makes one such Range for each wait. It is the same code in front of Tidemark's store.

**Fix.** Such a connection still carries one call at a time, but takes further ones for 2 s after it was made (`crates/net/src/dedicated_pool.rs`). So the ports grow with the calls that are under way at once, 30 for each, and not with their rate. Large writes, RangeStreams and forwarded watches use the same connections.

**Test.** `etcd_api::forwarded::forwarded_ranges_do_not_take_a_port_each`. The script is `bugs/scripts/forwarded_ranges_use_up_ports.py`.

**Cost.** A connection stays open for up to 2 s after its call.

**What failed.** Nothing.
