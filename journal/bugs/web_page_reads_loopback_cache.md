# A foreign web page could read a cache on loopback

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A WebSocket watch with a foreign `Origin` gets every object, and so does a list with a foreign `Host`. The script sends a browser's headers; no browser was run. It takes plain use of a loopback port on a machine with a browser.

**Cause,** with the lines of e512f444. `Origin` is checked only for writes (crates/cache/src/http/write/anonymous.rs:10), not in crates/cache/src/http/websocket/mod.rs:38, and `Host` nowhere.

**Fix.** Every port without TLS, the store's too, refuses a request whose `Origin` is neither loopback nor its own `Host`. Without `--insecure` it also refuses a `Host` that is a domain name. Addresses, `localhost` and names without a dot pass, since no site on the internet has one. Health checks are exempt.

**Test.** `it_serves_no_foreign_web_page`.

**Cost.** A client of HTTP/1.1 that calls loopback by a domain name must use another name. A page that is served under a name without a dot, by somebody who can also change what that name resolves to, is not kept out.

**What failed.** Nothing.
