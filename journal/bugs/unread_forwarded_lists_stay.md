# Forwarded answers that a client left unread stayed for good

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** In front of kube-apiserver, each forwarded answer that is left unread keeps up to 1 MiB in the cache and is never ended: 1,200 lists on one connection held 1.4 GB, also after 75 s, which is past kube-apiserver's own timeout. From memory the same lists take 6 MiB and are reset. It takes plain use by one user that stops reading.

**Cause,** with the lines of e512f444. crates/gateway/src/gateway/dispatch.rs:212 returns the forwarded body with no stall timer and no seat. crates/gateway/src/apiservers/handshake.rs:16 lets each stream buffer 1 MiB, so kube-apiserver has finished and cannot end it. The port has no pings or user timeout either (`Limits::KUBE_APISERVER`, `allows_pauses`). Only the limit on open files bounds the count.

**The same mistake elsewhere.** Every forwarded read, such as kubectl's tables. It is `unread_passed_on_watches_take_memory` again, on the gateway.

**Fix.** A forwarded answer says so to its port, which ends it after `--stall-timeout` unless it is a watch, a log or the like. On HTTP/2 it also counts with its window of 1 MiB against [the connection's bound](unread_gets_take_gigabytes.md), so unread watches are bounded too.

**Test.** `an_unread_forwarded_answer_counts_with_its_window_and_only_a_watch_may_stay` in `crates/net/tests/http2.rs`, `one_that_leaves_a_forwarded_answer_unread_is_reset` in `http1_clients.rs`, and the script.

**Cost.** One connection can keep about 60 forwarded answers paused. Further ones are reset.
