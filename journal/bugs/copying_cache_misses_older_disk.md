# An older disk of a lone etcd went unnoticed during a cache's copy

Status: fixed.

This is [the rollback during a copy](copying_cache_misses_rollback.md), with one member and no pause. That entry has the cause and the fix.

**Test.** `bugs/scripts/copying_cache_misses_older_disk.py`.
