# In front of a busy etcd, a cache that was paused for about 15 s refuses reads for up to a minute more

Status: open.

**Found by** a model tester of the system at scale.

**How it showed.** At 3,000 writes a second, a cache that was paused for 12 to 16 s refused reads for 19 to 55 s more, in 10 of 11 runs. After a pause of 20 s it copied again, and was fresh in 1 s.

**Cause.** The feed catches up by a watch from up to 50,000 revisions back (`crates/mirror/src/upstream/feed.rs`). etcd sends such a watch 1,000 revisions in each pass, and reads all later ones each time.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/paused_cache_never_catches_etcd.py`, which is expected to fail.
