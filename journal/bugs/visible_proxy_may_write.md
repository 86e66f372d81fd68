# A proxy that named no client could write

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** Through HAProxy with `send-proxy`, a client on a Unix socket writes with no certificate, because the header is `PROXY UNKNOWN`. Over TCP it gets 403. It takes a rare set-up (a local proxy before a port without TLS, whose clients have no IP address).

**Cause,** with the lines of e512f444. crates/net/src/greeting.rs:59 notes a proxy only if its header names a client.

**The same mistake elsewhere.** Version 2 with LOCAL, UNSPEC or UNIX addresses, and a request with only `X-Forwarded-Proto` or `X-Forwarded-Host` (crates/cache/src/http/write/anonymous.rs:9) all write (seen).

**Fix.** Any PROXY header shows a proxy, and so does any `X-Forwarded-*` header. Such writes are also [off by default](tunnel_writes_after_upgrade.md).

**Test.** `any_sign_of_a_proxy_makes_a_writer_a_stranger`.

**Cost.** None.

**What failed.** Nothing.
