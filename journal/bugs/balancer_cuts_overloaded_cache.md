# The balancer closed all connections of a cache that was only overloaded

Status: fixed. No release had it.

**Found by** a storm of 1,000 real nodes on three caches that shared one busy core. One run had [lost 7,137 watches at once](../dials-under-overload.md#measurements), while HAProxy's log was hidden.

**How it showed.** With that log shown, two of five such runs had "does not answer, so its clients' connections are closed" for a running cache. One lost 2,096 watches.

**Cause.** `haproxy.lua` takes 2 s without an answer to `/livez` for a frozen cache. That question shared its threads with thousands of dials, which all arrive or time out together.

**Fix.** A plain connection that begins with `HEAD /livez` moves, with its socket, to the threads that follow the store. `scripts/compare` now prints that line of the log.
Moving only its task, to the threads for handshakes, was not enough: the run that lost watches had that.

**Test.** `a_balancers_kept_check_is_answered_while_the_threads_that_serve_are_busy` in `net`. Five later storms on one or two busy cores had no such line.

**Cost.** The balancer no longer cut a cache whose serving threads hung, until [a later fix](balancer_keeps_cache_with_hung_threads.md). Only 256 such connections move at a time, and none on a port without TLS.
