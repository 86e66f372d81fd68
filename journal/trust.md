# A cache trusts members and contents

**Result.** A running cache leaves its history only if most of the members that it knows have left it, and goes on with an unknown
server process only after comparing all that it holds. This supersedes the verdicts of `continuity.md` and the vote of `stray-members.md`.
For Tidemark's store, [timelines](timelines.md) have superseded the first section. It stands for etcd, without the run of a cluster and the comparison of an edge's slices.

## Is this still my history?

The one assumption is that a server process holds one history under one identity for as long as it runs. A cache upstream counts the
histories that it takes on. So trust is given to a *run*: a process, and that count. A probe's answer counts in these cases.

| Case | Why it is enough |
| --- | --- |
| The run was trusted before | The assumption. Tidemark's servers name their run in each answer, so a new connection or a proxy changes nothing |
| A trusted run answered a probe after this run was seen | A history is replaced only while its servers are down. Both ran at one time, in one cluster |
| It names the same run of its cluster as a trusted run did | A member takes that id only once it has caught up, and only if half of the voters have it at that time, or if it ran when the id was made. So one of those has each write that was confirmed under that id |
| It has the cache's latest events, and at the cache's revision every key, revision and value of its state | The feed then goes on from a state that this history really had |

A run that has one history need not have had all of the cache's: it [may have lagged](bugs/lagging_member_vouches_for_rollback.md). So in the first two cases a member of etcd also [shows the latest events](bugs/lagging_member_vouches_for_copied_write.md) after an election, a move of the feed or a silence.

"One cluster" is the identity, for our store. An etcd that splits off can keep that, so it must also list at least half of the known members. A cache in front of etcd is asked for that list too.

A rolling restart of our store stays within the third case. Other servers name no run of a cluster, so every 0.2 s the cache connects to those that have been restarted, which keeps it within the second.

etcd names no run. There each connection for probes holds a watch open. A proxy can keep a connection open across a restart, but not a
stream, and its reset arrives before any later answer.

Before a comparison the feed is fenced: it takes nothing more from the connections that it has. Otherwise an event of the old history
could wait in a socket, and be applied after the comparison had passed.

"Cannot tell" never goes on with what is held:

| The cache | What it does |
| --- | --- |
| Has a state whose revision upstream has compacted | It copies again. In front of etcd it also assumes a restore, since the identity says nothing |
| Is still copying | It compares its latest events, drops its slices, and begins the copy again |
| Is an edge | It compares the events and states of its slices, and starts over if one differs. Otherwise it still drops the states, and fetches them again |

A cache that does this names a new run, so the caches behind it compare too. In the last two cases it then knows as much as a cache that
has just started: its lists are right, and it cannot tell which history a client's older revision came from.

## May another history replace mine?

A running cache knows the voters of its cluster. Its history is over once more than half of them serve another, since the rest then have no
majority. A voter's *seat* is taken by a history in two ways:

- That history answers at the address where the voter last answered, or at the one that the cluster lists for it. An address loses its seat when its member is removed or moves.
- That history lists the voter's address as a member. It has answered a linearizable read, so most of its members are up. Those outside the old cluster are subtracted.

So a stray takes at most one seat, and former addresses take none, however many of `--upstream` they are. The history must also answer at a configured address, or [under the known ids](bugs/assumed_restore_strands_moved_cache.md). One member is still enough for a history that an overrule made from the cache's, or that [the operator has chosen](choosing-a-history.md) in its place.

A cache that knows no voters counts the addresses in `--upstream`, silent ones too: at its start, behind caches, and if etcd hides its members.

An `--upstream` that names both caches and members is refused. A cache that follows a stray beside a healthy member, and a stray beside a healthy
cache, give the same answers, so no count is right for both. Among caches half are enough for a first history, but only after each of the others has
failed to answer once, so that a slow member is recognised first.

## Options that lost

| Option | Why not |
| --- | --- |
| Compare keys and revisions, but not values | Two histories can write the same keys in the same order |
| A random id for each Raft term, which a probe could ask about | It would be exact, and free. It needs a new format of the log and of snapshots, and does nothing for etcd |
| Try a member at its listed address whenever its configured one fails | It went round the proxies that some tests put before the store, as it would round an operator's. It is now done only for a member that has moved |
| An edge starts over whenever it has lost every member | Every restart of a store of one would make all its watchers list again |

## The rules in 0.6.0

| The cache | Takes on a history when |
| --- | --- |
| Is starting | More than half of the addresses in `--upstream` serve it. One of one counts, and two addresses of one member count as one. Exactly half are enough if their cluster lists every address as a member, or if they are caches and the others do not answer. If it hears that an overrule or the operator has replaced that history, it takes the other |
| Is running | An address in `--upstream` serves it, or a member with the cluster id, member id and address that the cache knows. And more than half of the voters that it knows have made way for it: their addresses serve it, or a cluster that lists those addresses does. Addresses whose members have been removed or have moved do not count |
| Is running, and knows no voters: it follows caches, or etcd hides its members | More than half of the addresses in `--upstream` serve it |

A cache leaves its member if that is dead, 1.5 s behind, or silent for 0.3 s (50 ms if another member answers probes first). An edge allows 5 s behind and 1 s of silence.
If the next member is slow too, but keeps sending, it gets twenty times as long.
