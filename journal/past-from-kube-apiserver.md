# The past from kube-apiserver

**Result.** In front of kube-apiserver, a past of over 20,000 revisions is replayed from its watch cache, and holds up no write in etcd. etcd names only what kube-apiserver has forgotten. The decision stands.
Under 3,000 writes of pods a second no fleet [got fresh](#under-load) with it at first. [One replay](one-replay.md) found why, and supersedes its segments and its guesses.

## The problem

Every informer listed again after an outage of 7 s at 3,000 writes a second, although kube-apiserver would have resumed it. etcd named all of a kind's past, and a long watch on etcd
[holds up its writes](long-outages-on-etcd.md). kube-apiserver keeps 75 s of each kind's events, and at most 102,400.

## Who is asked

| The past is | It is named by | Its bytes come from |
| --- | --- | --- |
| Up to 20,000 revisions, or in Tidemark's store | The store, once for all kinds. That proves a quiet kind at once, where kube-apiserver's bookmark takes a second | A replay |
| Longer, and kube-apiserver remembers it | The replay | The same replay |
| Older than that | etcd, if enough readers wait | One exact list of one name for each version |

A replay does not say what a write replaced, which decides between ADDED, MODIFIED and DELETED for a watcher with a selector. Only each key's first change lacks that.

| Where the replaced versions could come from | Verdict |
| --- | --- |
| An exact list of the kind at the old revision | A prototype did so, and a cache without etcd has to. Every resume then waits for a whole list, and a reader from a little further back needs another |
| One fetch from kube-apiserver for each key | Tens of thousands of requests for each cache |
| **Reads of just those keys from etcd, 64 to a transaction** | Chosen. They take no lock that writes need. The stored version is never served: it only shows that the new one [can stand in](restart-in-front-of-kubernetes.md#replaced-versions), or which version to fetch |

`tidemark_gateway::replay` needs only the Kubernetes API, and `Unlinked::link` takes the older versions from anywhere.

## Why the joined past is exact

1. **The pieces meet at revisions.** Each look back covers the revisions above some floor, up to the floor that the history has. Each revision belongs to one piece, so none comes twice.
   `History::prepend` asserts the order. A piece that falls short raises its floor, and never leaves a hole.
2. **A piece from etcd** has etcd's own events. The history takes one only once kube-apiserver has shown that key at that revision.
3. **A watch from a revision shows every later change in order, or is refused.** That is the API's promise. Segments keep only their own revisions, and the result reaches back only to the newest one that failed.
4. **A revision is whole only once a later change or a bookmark has come.** kube-apiserver ends a watch when 1,000 live events queue behind it, even inside a revision. What came of that revision is dropped and read again.
5. **The watch cache forgets a revision's changes one at a time,** and accepts a watch from just before the oldest that it has. So each watch starts one revision early. If that is accepted, the next revision is whole.
6. **It also takes them in one at a time,** and a watch that opens meanwhile skips the rest. So a watch opens only once the same process has answered a list that is not older than the revision after the segment.
   For that there has to be such a revision, so etcd always names the history's first.
7. **What a change replaced** is the key's previous change in the piece, or else etcd's version at the floor. A stand-in compares that stored version with a shown one. If they are equal, the stored one needed no defaults.
8. **Two checks would catch a replay that breaks its promise,** though not every one: each version in the cache's copy, if that has come, that was written within the piece must be in it, and each deletion must have something to delete. Otherwise etcd is asked.

kube-apiserver is not asked after the cache has seen a restore, nor about revisions from before the kind's definition or defaults.

`past::tests` replays from a model that breaks watches off and forgets single changes. `TestGatewayResumesAfterALongOutage` compares six selectors' events with a real kube-apiserver's, by type, revision and checksum,
over 44,000 revisions with changes of labels and fields, and checks every write at 30 stock informers. In one case kube-apiserver restarts halfway, so that the pieces are joined.

## Under load

`compat/bench nodes -routes tidemark -scenarios resume-prompt -writes 3000`, with three each of etcd, kube-apiserver 1.37 and caches, and the clients, on one machine. One run each, stopped at a time limit, so no informer was checked.

| Machine and build | Nodes, pods, outage | The pods' replay | What followed |
| --- | --- | --- | --- |
| 16 cores of a machine at a load of over 150 | 300, 10,000, 60 s | 99,000 events in 11 to 16 s | etcd took 46 to 50 s over the rest, and did not give all of it. Two caches fell behind the live writes and listed the pods again. Not fresh after 150 s |
| 32 quiet cores, bef98b74 | 1,000, 40,000, 60 s | 78,000 in 17 s | Not fresh after 86 s |
| The same | 2,000, 400,000, 30 s | 86,000 in 8 s, begun 12 s after the start. 23,000 older revisions were left | Not ready after 31 s. The kube-apiservers took 11 cores and 69 GB before the restart |

In all three, the caches' checks of kube-apiserver timed out during the recovery. In the third that began before any past was read. In the first, each quiet kind was proven in 1 to 3 s.
None was profiled or compared with the old limit, so **it may be that a quick 410 serves such a fleet better.** These runs could go back 300,000 revisions. We then lowered that to 130,000, so that an outage of 60 s ends in a relist, and have not repeated them.
These are the likely causes, and what to try:

- 30 s, the 4 s between bookmarks and the cache's start are already more than kube-apiserver's 34 s. The mirror then reads all keys over the whole distance, since its window can have no hole. It should read only the kind's missing revisions.
- Each forgotten version costs each cache a fetch: about 100,000 after 60 s. A `--request-timeout` of over 60 s makes kube-apiserver keep events for longer.
- Nothing makes the past give way to live changes. And when a kind's watch moves to another process, the gap is fetched version by version, where a replay would do.
