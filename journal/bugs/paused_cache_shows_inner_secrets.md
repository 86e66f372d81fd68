# A paused cache sends a plain reader the secrets of a new prefix inside its own

Status: open.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A reader watched `/registry/blue/` at a cache of `/registry/` in front of etcd. While the cache was paused for 5 s, that prefix was recorded, and got a secret 3 s later. The reader was sent its value, in 3 of 3 runs.
[The manual](../../docs/collections.md#a-second-prefix) says that recording a prefix guards its secrets a second later.

**Cause.** Answers from the cache's own copy go by the last reading of the rules, however old (`crates/etcd/src/rights/known.rs:255`). [The earlier fix](paused_cache_shows_new_secrets.md) leaves them out so that they outlast an outage, but this event came after the pause.

**Test.** `bugs/scripts/paused_cache_shows_inner_secrets.py`, which is expected to fail.
