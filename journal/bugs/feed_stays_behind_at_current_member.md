# Another client's lagging watch made a cache fall ever further behind etcd

Status: open. The change below is in, but the script has not passed with it, and has run only on an overloaded machine.

**Found by** a model tester of the system's limits.

**How it showed.** etcd took 3,000 writes a second, and etcdctl resumed a watch from 105,000 revisions back. The cache had no consistent read for 24 to 30 s of 35, and never reopened its watch.

**Cause.** etcd gives a lagging watch 1,000 revisions in each pass, and the other client made the passes too slow for that to gain ground. The feed stayed at a member that was silent but current, and took the next batch for having caught up, so its patience never ran out.
A feed that did move caught up in segments, went on with one watch, and fell behind again.

**Mended in part.** A batch after such a silence no longer counts as catching up. And the feed goes over to segments on the same connection if it is over 2,000 revisions behind, etcd's header shows that it held more back, and the link was idle before the batch.
It repeats them until it is close to the head. If there is another member, the usual rules first move it there.

These are the only two runs, on 8 cores at a load of 20 to 45. A read waits 3 s for its proof, and etcd alone took about that long, where it had taken under a second when the bug was found. So they show neither a gain nor its absence.

| etcd's writes a second | Its slowest read | Revisions behind | Moves | Without a consistent read |
| --- | --- | --- | --- | --- |
| 2,079 | 2.9 s | 7,409 | 2 | 16 s |
| 1,171 | 3.7 s | 30,979 | 4 | 33 s |

**Next.** Run it on quiet cores. By reading, two gaps are left where a pass takes seconds. A catch-up is left after 1 s of silence, with all its segments. And if it is left while bytes arrive, the feed takes its link for full, and goes on with one watch.

**Test.** `upstream_watch::a_watch_that_etcd_serves_in_slow_passes_is_not_kept`, and `a_batch_that_ends_a_silence_does_not_count_as_catching_up` in `crates/mirror/src/upstream/lag.rs`. The script is `bugs/scripts/feed_stays_behind_at_current_member.py`.

**Cost.** While the passes are slow, the cache opens a watch for each 1,000 revisions, and stays a few thousand behind.
