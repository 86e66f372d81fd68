# One GET with many headers aborted a cache in front of kube-apiserver

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** An HTTP/2 request with no credentials and 24,576 headers of different names aborted the cache.

**Cause.** The request filled its `HeaderMap`. The gateway then added its own headers with `insert`, which panics on a map that cannot grow.

**Fix.** A request may have 6,000 header names, and gets 431 beyond that. That is so far below the map's size because of [names that collide](colliding_header_names_abort_cache.md).

**Test.** `http2::headers::a_request_always_has_room_for_the_headers_that_a_gateway_adds` in `crates/net` failed without the fix. The script is `bugs/scripts/many_header_names_abort_cache.py`.

**Cost.** kube-apiserver takes more headers than this.

**Tried and failed.** Nothing.
