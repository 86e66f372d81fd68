# Another client's lagging watch made a cache fall ever further behind etcd

Status: open. One fix was built, and taken back.

**Found by** a model tester of the system's limits.

**How it showed.** etcd took 3,000 writes a second, and etcdctl resumed a watch from 105,000 revisions back. The cache had no consistent read for 24 to 30 s of 35, and never reopened its watch.

**Cause.** etcd gives a lagging watch 1,000 revisions in each pass, and the other client made the passes too slow for that to gain ground. The feed stayed at a member that was silent but current, and took the next batch for having caught up, so its patience never ran out.
A feed that did move caught up in segments, went on with one watch, and fell behind again.

**Tried and failed.** 89bdc3a0 made two changes. A batch after such a silence no longer counted as catching up. And the feed went over to segments on the same connection if it was over 2,000 revisions behind,
etcd's header showed that it held more back, and the link had been idle before the batch. Its test with a mock of slow passes passed, but the script failed both runs, on 8 cores at a load of 20 to 45:

| etcd's writes a second | Its slowest read | Revisions behind | Moves | Without a consistent read |
| --- | --- | --- | --- | --- |
| 2,079 | 2.9 s | 7,409 | 2 | 16 s |
| 1,171 | 3.7 s | 30,979 | 4 | 33 s |

A read waits 3 s for its proof, and etcd alone took about that long, so these show neither a gain nor its absence. But `lag_on_etcd_feeds_itself` failed with the change too. The cache applied 34% of the writes over a thin link,
against a mark of 35% and 40% with 0.8.0, in one run each. We did not find out which change did that, if either.

**Next.** Try each change alone, on quiet cores, with both scripts. By reading, two more gaps open where a pass takes seconds. A catch-up is left after 1 s of silence, with all its segments. And if it is left while bytes arrive, the feed takes its link for full, and goes on with one watch.

**Test.** `bugs/scripts/feed_stays_behind_at_current_member.py`, which is expected to fail.
