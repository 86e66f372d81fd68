# With --stateless, a rollback during a copy still went unnoticed

Status: fixed.

**Found by** a model tester of [the comparison during a copy](copying_cache_misses_rollback.md), before any release had that.

**How it showed.** As there, at a cache that had been overtaken and had never restarted.

**Cause.** The feed's events went into the witness only if that had a file.

**Fix.** In front of etcd they always do, in memory.

**Test.** `bugs/scripts/stateless_copy_misses_rollback.py`.
