# Unread gets take gigabytes

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** Gets of objects up to 60 KiB take no seat and have no stall timeout, so three HTTP/2 connections hold 1.9 GB for as long as they like (640 MB each). With an object of 70 KB the same clients take 415 MiB and are reset. It takes plain use by a client that answers pings and does not read.

**Cause,** with the lines of e512f444. crates/cache/src/http/list.rs:42-52 renders a private copy with no `OpenTransfer` and no permit. crates/net/src/http2/mod.rs polls every new stream whether or not the connection has room, so up to 10,000 bodies lie in `Stream::unsent`. Clients that read at full speed made the cache grow by 1.7 GB too.

**The same mistake elsewhere.** By reading, tiny lists (`at_once`, list.rs:123), discovery documents, /metrics, and the answers of HTTP writes (write/mod.rs:166, which keep their share of the writes' memory with no timeout). The etcd port was mended for this (`unread_answers_never_reset`, `small_responses`); the HTTP side was not.

**Fix.** None has been tried.

**Test.** `bugs/scripts/unread_gets_take_gigabytes.py`, which is expected to fail.
