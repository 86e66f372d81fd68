# Unread forwarded lists stay

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** In front of kube-apiserver, each forwarded answer that is left unread keeps up to 1 MiB in the cache and is never ended: 1,200 lists on one connection held 1.4 GB, also after 75 s, which is past kube-apiserver's own timeout. From memory the same lists take 6 MiB and are reset. It takes plain use by one user that stops reading.

**Cause,** with the lines of e512f444. crates/gateway/src/gateway/dispatch.rs:212 returns the forwarded body with no stall timer and no seat. crates/gateway/src/apiservers/handshake.rs:16 lets each stream buffer 1 MiB, so kube-apiserver has finished and cannot end it. The port has no pings or user timeout either (`Limits::KUBE_APISERVER`, `allows_pauses`). Only the limit on open files bounds the count.

**The same mistake elsewhere.** Every forwarded read, such as kubectl's tables. It is `unread_passed_on_watches_take_memory` again, on the gateway.

**Fix.** None has been tried.

**Test.** `bugs/scripts/unread_forwarded_lists_stay.py`, which is expected to fail.
