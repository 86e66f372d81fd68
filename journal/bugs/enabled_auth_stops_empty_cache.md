# Turning on etcd's authentication stops a running cache whose prefix is still empty

Status: fixed.

**Found by** a model tester of caches in front of etcd.

**How it showed.** The manual says that a cache's user needs only to read `--prefix`, and to read and write the caches' own keys. etcd 3.7 held 600 keys of
another program, and a cache served an empty prefix. Authentication was turned on with those permissions in place, and the first pod was written. 30 s later
lists still got 429, and `/readyz` failed. It showed in 3 of 3 runs, and not if the cache started after authentication was on.

**Cause.** After a search of all keys that took more than a page, `crates/mirror/src/upstream/intake/search.rs:73` watches all keys instead of searching again.
Only a refused Range sets `was_denied`. The refused watch is tried again without end ("cannot check the prefix: the watch was cancelled"), and the mirror
moves to no later revision meanwhile.

**Fix.** If that watch fails for any reason, the next attempt reads the keys, which allows for a refusal.

**Test.** `TestACacheWithAnEmptyPrefixGoesOnWhenEtcdTurnsAuthenticationOn`, and `bugs/scripts/enabled_auth_stops_empty_cache.py`.

**Cost.** One more search of all keys after a failed watch, while the prefix is empty.
