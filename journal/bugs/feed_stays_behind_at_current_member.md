# Another client's lagging watch made a cache fall ever further behind etcd

Status: fixed.

**Found by** a model tester of the system's limits.

**How it showed.** etcd took 3,000 writes a second, and etcdctl resumed a watch from 105,000 revisions back. The cache had no consistent read for 24 to 30 s of 35, and never reopened its watch.

**Cause.** etcd gives a lagging watch 1,000 revisions in each pass, and the other client made the passes too slow for that to gain ground. The feed stayed at a member that was silent but current, and took the next batch for having caught up, so its patience never ran out.
A feed that did move caught up in segments, went on with one watch, and fell behind again.

**Fix.** A batch after such a silence no longer counts as catching up. And the feed goes over to segments on the same connection if it is over 2,000 revisions behind, etcd's header shows that it held more back, and the link was idle before the batch.
It repeats them until it is close to the head. If there is another member, the usual rules first move it there.

**Test.** `upstream_watch::a_watch_that_etcd_serves_in_slow_passes_is_not_kept`, and `a_batch_that_ends_a_silence_does_not_count_as_catching_up` in `crates/mirror/src/upstream/lag.rs`. The script is `bugs/scripts/feed_stays_behind_at_current_member.py`.

**Cost.** While the passes are slow, the cache opens a watch for each 1,000 revisions, and stays a few thousand behind.
