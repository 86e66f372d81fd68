# Knowing that upstream still has the cache's history

[trust](trust.md) has replaced the verdicts below. The replay of the latest events stands, as the first step of a comparison.
The Raft index, which is dismissed below, now [tells any cache of a restore](restores-of-etcd.md).

## The problem

etcd derives its cluster id from its flags, so a restore without `--initial-cluster-token` keeps it. The cache
noticed a restore only if a probe came back with a lower revision. A cache that was frozen meanwhile found the
revision higher again, resumed its feed, and served consistent lists that mixed two histories.

## Options

| Check after a reconnect | Cost | Why not |
| --- | --- | --- |
| Always refill | A copy and a relist of the fleet for every restart of etcd | Far too dear |
| Compare the number of keys at the cache's revision | One count | Blind to updates |
| Ask for the keys changed since the cache's last event | etcd loads every value to filter them | As dear as a refill for etcd |
| `HashKV` | etcd hashes its whole file | The cache has no earlier hash to compare with |
| Raft's term and index | Free | A second restore of one backup, or a copied directory, looks the same |
| **Replay the cache's last 64 events, through to its revision** | One short watch | Kept |

The replay must give the same events and then nothing up to the cache's revision. The second half matters: progress carries a
quiet cache far past its last event, and the new history may have written in that gap.

## When to check

tonic reconnects silently, so "after a reconnect" could not be observed. The mirror's channels now connect once and then fail.

We first meant to replay on every new connection. That is 30 or more replays at each start, 100 ms for each on etcd, and it has no
answer for a cache that has seen no event. So a connection is also trusted if a trusted one answers a probe after it was
made: a history is replaced only while its servers are down. The mirror connects to all members at its start for that reason.

The feed's connection needs this as much as the probe's. Otherwise it applies the new history's events first, and those then
match in the replay.

## What each verdict does

| The replay | In front of etcd | In front of our store |
| --- | --- | --- |
| Matches | Go on | Go on |
| Differs, or the revision is lower | Refill, and refuse older resumes | That member proves nothing. Our store never goes back under one identity |
| Cannot tell: no event seen, or all compacted | Wait for another trusted member. With none, as above | Go on, since the identity names the history |

The price: if the cached keys have been idle since the cache started or since etcd last compacted, and every member of etcd
restarts, the watchers list again. A Kubernetes cluster writes leases all the time.

Three tests had used an old disk of a one-member store as a cheap stand-in for a restored etcd. They now hide Tidemark's own
calls from the cache, so that it takes the store for etcd. The case itself has a new test, in which the cache refuses.

## When the events are compacted

A cache behind another cache in front of etcd logged "history was replaced" four times with no restore. Two things led to "cannot tell". A replay that took
over 2 s counted as one, and a cache that has just restarted has to fetch those events first. And a compaction at the head takes the last event away, while the feed could go on.

A slow replay is now no verdict, and is tried again with twice the time. With no event left, the cache compares the server's keys at its own revision with its state: each key's
revisions and version, and the newest value. That is a keys-only scan, as a refill's survey is, and spares the fleet a relist. If that revision is compacted too, the
feed could not have gone on anyway. The cache then still assumes a restore, and its log says that it cannot rule one out.

## When etcd is only slow

On a starved machine all probes timed out while a cache was still filling. Its new connections had nothing to be compared with, so it assumed a restore, and
4,600 resumes got 410. The connection that was believed last is now kept after a timeout. With no other verdict the cache probes that one, and assumes a restore only once it has broken.
