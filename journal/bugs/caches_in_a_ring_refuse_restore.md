# Two caches that name each other refuse a restore

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** Each named the other and the store's one member. After a restore both answered 429 until both were restarted.

**Cause.** Each cache counted against the member. That is right if the member is a stray, and the answers are the same.

**Fix.** A cache exits with a message once it finds both a cache and a member in `--upstream`. Until then a silent address counts against every history, and half of the caches win only after the others have failed to answer. [The argument](../trust.md).

**Test.** `strays::an_upstream_that_names_a_cache_and_a_member_is_refused_before_anything_is_served`.

**Cost.** Such an `--upstream` has to be changed. A start behind two caches, of which one is frozen, waits 3 s for it.

**Tried and failed.** Nothing.
