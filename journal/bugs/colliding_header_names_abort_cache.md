# One HTTP/1.1 GET with colliding header names aborted a cache in front of kube-apiserver

Status: fixed.

**Found by** the model that fixed [many_header_names_abort_cache](many_header_names_abort_cache.md), in the source of the `http` crate.

**How it showed.** A request with no credentials, 13,000 ordinary headers and 600 whose names have one hash aborted the cache.

**Cause.** A `HeaderMap` doubles when names collide, if it is a fifth full. At its largest size it cannot, and hyper's `append` then panics. That takes 6,554 names, and the port allowed 16,384.

**Fix.** HTTP/1.1 takes 6,000 headers. hyper builds the map before any code of ours runs, so the limit counts repeated names too.

**Test.** `TestGatewayLetsNoOddHeadBreakOtherCallersRequests` in `compat/suite` demands 431 for 6,001 headers, which 0.4.0 answers with 200. It used to send 16,000 headers of 50 bytes, for a head that fits HTTP/1.1's limit and not HTTP/2's. It now sends 5,900 of 165 bytes, which do the same. The script is `bugs/scripts/colliding_header_names_abort_cache.py`.

**Cost.** kube-apiserver takes more headers than this.

**Tried and failed.** Nothing.
