# A stray wins beside a cache that is starting

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** With a starting cache and a stray in `--upstream`, a cache and an edge listed the stray's pod.

**Cause.** A cache with no history abstained, so the stray was one of one.

**Fix.** A cache exits with a message once it finds both a cache and a member in `--upstream`. Until then a silent address counts against every history, and half of the caches win only after the others have failed to answer. [The argument](../trust.md).

**Test.** `strays::an_upstream_that_names_a_cache_and_a_member_is_refused_before_anything_is_served`.

**Cost.** Such an `--upstream` has to be changed. A start behind two caches, of which one is frozen, waits 3 s for it.

**Tried and failed.** Nothing.
