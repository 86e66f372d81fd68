# Sparing etcd

**Result.** A cache asks etcd for fragments only while responses are too large, and opens no watch on it from far back. The first decision stands. [Long outages on etcd](long-outages-on-etcd.md) superseded the second for fleets.
The figures are from a debug build and etcd 3.7.4, on 32 shared cores at a load average of 140 to 260, so they are upper bounds.

## A mass delete

etcd measures a whole fragment again for each event that it adds. With small events that is quadratic, and it goes on after the client has left.
After 50,000 deletions, lists were refused for minutes.

| Option | Verdict |
| --- | --- |
| Wait longer for the fragments | The cost stays, and grows with the number of keys |
| Never ask for fragments | etcd cannot send a catch-up of over 2 GiB, and the cache would hold anything smaller in one piece |
| **Take responses whole up to 256 MiB, ask for fragments after a larger one, and stop once caught up** | Kept. A large catch-up has large events, which etcd fragments cheaply |

| Keys deleted | Lists refused for | A plain watcher had them in |
| --- | --- | --- |
| 50,000 | 1.6 s | 0.8 s |
| 400,000 | 11.0 s | 5.4 s |

The factor of two [had a cause of its own](bugs/leads_about_the_feed.md), found later. While etcd builds a response it is silent, so the feed leaves it and asks again with twice the patience: three times in the second row.
A deletion of over 256 MiB, about two million keys, would still be fragmented slowly. The feed then gives up and the cache refills. That case has not been run.

The limit on what one revision replaces used to apply to every watch, and ended a backfill at any deletion of over 64 MiB with a needless 410.
It is now the feed's alone. A backfill is bounded by the room in its window.

## A watch from the past

Ten times a second, etcd reads every revision from its oldest lagging watch up to the head, under the lock that writes need, and sends each watch only a thousand.
A filter on keys saves nothing, and a watch has no end revision. So the cost can be bounded only by how far back a watch starts.

| Watch | Furthest start | Beyond it |
| --- | --- | --- |
| Backfill, for a resume | 20,000 revisions | 410, as from kube-apiserver |
| Replay of the latest events on a new connection | 20,000 | The keys are compared, which takes no such lock |
| The feed, after a pause | 20,000 to 50,000, [by their size](bugs/paused_cache_never_catches_etcd.md) | Refill |

At 3,000 writes a second, 20,000 revisions cover a bookmark interval of 4 s and an outage of 2 s. One resume, with values of 4 KB:

| Revisions back | Time in writes that took over 0.1 s | Slowest write |
| --- | --- | --- |
| 300,000 | None, since it gets 410 | |
| 19,000 | 0.0, 3.2, 1.7, 0.1 and 1.6 s | 0.09 to 0.80 s |
| 10,000 | 1.0, 0.8 and 0.4 s | 0.22 to 0.54 s |

So a resume near the limit still delays writes on a starved machine, once for each start of a cache. A limit of 10,000 would make most agents list again after the standard
outage. The feed's limit is a judgement, and was not measured.
