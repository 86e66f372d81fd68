# A limited reader could read by the call that caches copy with

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** A reader with `requests-per-second = 0` is refused a Range, and gets the same pods by `/tidemark.v1.Refill/Scan`, 20 times of 20. It was a lead of guards.md. It takes other (a limited client uses the call that caches copy with).

**Cause,** with the lines of e512f444. crates/clients/src/clients.rs:240 exempts by the method's name, whoever calls. `limit_slows_other_caches_feed` is the other side of the same test.

**Fix.** Only a caller that may speak for others is [exempt](limit_slows_other_caches_feed.md). Probes, health checks and renewals carry no data, and stay free for all.

**Test.** `clients::a_limit_on_everybody_spares_a_cache_that_follows_this_one_and_no_client_that_copies_like_one`, and the script.

**Cost.** A cache that follows with a plain reader's certificate is limited like a reader.
