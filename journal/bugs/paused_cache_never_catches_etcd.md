# In front of a busy etcd, a cache that was paused for about 15 s refuses reads for up to a minute more

Status: fixed.

**Found by** a model tester of the system at scale.

**How it showed.** At 3,000 writes a second, a cache that was paused for 12 to 16 s refused reads for 19 to 55 s more, in 10 of 11 runs. After a pause of 20 s it copied again, and was fresh in 1 s.

**Cause.** The feed caught up by a watch from up to 50,000 revisions back (`crates/mirror/src/upstream/feed.rs`). etcd sends such a watch 1,000 revisions in each pass, and reads all later ones each time.

**Fix.** A feed that reopens over 2,000 revisions back reads 12 segments side by side, which etcd serves in one pass (`upstream/catch_up.rs`). And the distance beyond which it copies again now goes by the size of its latest events: 80 MiB, but between 20,000 and 50,000 revisions.

| Build | Revisions missed, of 5 KB | Fresh after | A second cache refused |
| --- | --- | --- | --- |
| Segments alone | 45,000 | 9 s | 3 of 6 reads |
| Both | 45,000 | 1 s, by a new copy | Nothing |
| Both | 18,000 | 2 s, and kept its window | Nothing |

Each is one run of a debug build, at a load average of 70 to 95 on 32 cores.

**Test.** `upstream_watch::a_feed_that_is_far_behind_etcd_catches_up_with_several_watches_and_skips_nothing`, and `bugs/scripts/paused_cache_never_catches_etcd.py` for the distance.

**Cost.** With values of over 1.6 KB a cache copies again sooner, and sends its watchers elsewhere. A catch-up holds up to 12 segments of 32 MiB. From a larger segment on, it uses one watch as before.

**Tried and failed.** Segments alone, as in the first row: each pass over 225 MB holds etcd's lock for too long.
