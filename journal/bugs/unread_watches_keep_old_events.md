# Unread watches kept old events for good

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** Each unread HTTP/2 watch keeps the event at which it stalled, outside the window and for good. 1,200 watches on one connection held 1.35 GB, with 1 MB of live data and `--window-bytes 16MiB`. By hand, with events of 2 KB, 30,000 watches on three connections held 2.6 GB, also after 48 s. One client may have 50,000. It takes other (a client answers pings, and does not read its watches).

**Cause,** with the lines of e512f444. crates/cache/src/http/transfers.rs:228 never ends such a watch, and lines 224-226 leave it out of the allowance for snapshots. The first fix idea of `unread_gets_take_gigabytes` would stop new watches, but not those that are open.

**Fix.** Their chunks count against [the connection's bound](unread_gets_take_gigabytes.md). Below it, an unread watch still only becomes too old.

**Test.** The tests of that bound in `crates/net/tests/http2.rs`, and the script.

**Cost.** A chunk counts at most 256 KiB, and keeps its whole event alive. So with the largest objects a connection can hold several times the bound.
