# A cache follows a stray through another cache

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** With such a cache and a slow, healthy member in `--upstream`, caches listed the stray's pod.

**Cause.** An address that had not answered yet was taken for a cache, and half of the caches were enough.

**Fix.** A cache exits with a message once it finds both a cache and a member in `--upstream`. Until then a silent address counts against every history, and half of the caches win only after the others have failed to answer. [The argument](../trust.md).

**Test.** `strays::an_upstream_that_names_a_cache_and_a_member_is_refused_before_anything_is_served`.

**Cost.** Such an `--upstream` has to be changed. A start behind two caches, of which one is frozen, waits 3 s for it.

**Tried and failed.** Nothing.
