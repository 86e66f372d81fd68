# Caches do not follow a member that moves and keeps its id

Status: fixed.

**Found by** a model tester of the cache.

**How it showed.** After three such moves a cache and an edge answered nothing, beside a healthy store.

**Cause.** A listed member was no stand-in if it had once answered at a configured address, even a dead one.

**Fix.** A place remembers its member with its URLs, and once those have changed it may try that member wherever the cluster lists it.

**Test.** `moving_members::a_member_that_keeps_its_id_is_followed_to_its_new_address`.

**Cost.** None was seen.

**Tried and failed.** Nothing.
