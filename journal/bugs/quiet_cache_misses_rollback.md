# A cache that has seen no write misses an older disk

Status: fixed.

**Found by** a model tester of the cache.

**How it showed.** The only member came back from an older disk while the cache was paused. A consistent list mixed both histories.

**Cause.** With no event to replay, the verdict was "cannot tell", and in front of our store that meant "go on".

**Fix.** A server process that no trusted one vouches for has to show every key and value of the cache's state. [The argument](../trust.md).

**Test.** `continuity::a_cache_that_has_seen_no_event_takes_no_proof_from_an_older_disk`.

**Cost.** After a restart of all members, or the loss of all connections to etcd, each cache reads all its keys and values once, and consistent reads wait for that.

**Tried and failed.** Nothing.
