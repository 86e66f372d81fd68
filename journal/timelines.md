# A timeline and a revision name one state

**Result.** Each leader of Tidemark's store begins a *timeline* with a random id. Each answer names the id, and a cache takes an answer only if it lies on the line of
timelines that the cache has followed. For this store that supersedes the first half of [trust.md](trust.md): the runs of processes, the uptime of the cluster, and the comparison of whole states.

## The problem

A store whose members all go back to older disks keeps its identity, and issues its lost revisions again. A cache told that from a restart by which processes it had seen running
together, and otherwise by comparing every value. That held reads and writes for 16 s with 400,000 pods. It [missed writes outside the cache's prefix](bugs/old_disk_passes_after_write_outside_prefix.md), and it
[never ended behind a proxy](bugs/dealing_proxy_keeps_cache_unready.md) that deals calls out to several servers. The idea is that of PostgreSQL's timelines.

## The rule

A *position* is an identity, a timeline and a revision.

**The store.**

1. A leader's first command in its term begins a timeline, with a random id of 64 bits. The state lists the last 1,024, each with the revisions at which it began and ended. Snapshots hold the list and the term of its last, and replace both.
2. A timeline ends at the next one, or at the first command of another term, whichever is first. A member that finds itself in no timeline proposes one, with a new id for each attempt.
3. The header of each answer names the server's newest timeline, if that reaches the header's revision. A probe's answer lists the timelines from the caller's on.
4. A call may name a position. The server carries it out only if it has that identity, and lists that timeline as reaching that revision. If it does not, it passes a read barrier and looks again. Then it refuses, and nothing has happened.

**A cache** keeps such a list too. Its newest timeline ends at the highest revision that the cache has seen in any answer, relayed ones included. That is its position.

5. Every call that it passes on names its position, and so do its own writes and its reads of single records. A serializable read names only the identity.
6. It uses or relays an answer only if the header names its newest timeline, which then grows, or an earlier one at a revision within it. An answer with an unknown timeline waits for a probe, which is sent at once. If it is withheld, the outcome of its write is unknown.
7. Only a probe adds timelines. One that adds none is judged by rule 6, since later answers may have overtaken it. Otherwise its list must reach the cache's position *as that is when the answer is taken*, in one step under the lock of rule 6. And its revision must be no lower than the position was when the probe was sent.
8. A member that fails rule 7 has diverged. It proves nothing, and the cache alerts. If its list only begins too late to tell, the cache reports it and asks another. If that list is full, it counts as a vote for another history, and the cache starts over once most members say so.

A cache answers the caches behind it by rules 3 and 4, from its own list.

## The argument

**A position names one sequence of revisions.** The commands of a timeline all lie in one term, after the entry that holds its id. One process made that entry, and only that process adds to the log in that term.
It never changes what it has logged. A store that goes back to older disks starts new processes, so it elects a leader in a term above any in its log, and rule 2 ends the old timeline before the first new write.
The number of that term may have been used before, but the id has not. So two states with one timeline and one revision come from the same log.

**All that a cache has taken lies on the way to its position.** By induction. An answer in the newest timeline is before or after the position in one log, and the later of the two is kept. An answer in an earlier timeline is within the part that the next one continues.
A probe moves the position only to a history that contains it. An answer of the old history may wait in a socket while a probe reaches the new one. Whichever is taken second then fails rule 6 or 7, so no stream needs to be fenced off.

**A write reaches only a history that has all that the cache had seen,** by rules 4 and 5. That also covers refusals, which have no header. The feed and the bulk reads name no position: rule 6 rejects another history's data, and an older state of its own history is true.

| Case | What happens |
| --- | --- |
| A member lags, and has not applied the named timeline or revision | The barrier of rule 4 brings it up to everything that was committed, and a position is only ever taken from committed state. If it is cut off, it refuses and the cache tries another |
| A follower answers | It has the same list as the leader had at that entry. The list is published before the events, so a header's timeline is never older than its revision |
| A member is starting or stopping | It passes the call on with the position, and the member that carries it out checks |
| A cache is behind a cache | The upstream cache has the whole list from its first probe. Its barrier is a probe. It names its own position onwards, which contains the caller's |
| An edge | The same rules. Each message of a slice stream has a header. It keeps its slices through a restart of all members |
| A proxy or balancer | Nothing depends on which process answers, or on which connection |
| Elections without writes | The cache's last timelines may all end at its revision. Any of them will do for rule 7, as they name the same keys. So a disk that lacks only elections, leases or compactions passes, as it did before |
| A restore, an import or an overrule | These take a new identity, which the [vote](trust.md#may-another-history-replace-mine) decides on. The cache then takes that history's list. A backup holds no timelines. An emptied cluster draws a new identity too, whatever its first revision |
| etcd, or caches in front of it | No timelines. Runs and the comparison stay for these. The way is chosen once for each history, by the answer with which the cache takes it on |

**The step from 0.5.0.** The command is written as a trim to revision 0 with one more field, which 0.5.0 applies as a trim that frees nothing. So it needs no agreement on versions, and a member that is down does not hold it back.
A member that applied it under 0.5.0 lacks that timeline, and a leader of 0.5.0 begins none. Rule 2 covers both: a list may be short, but is never wrong. For that reason the list is not in the digest that members compare.
A snapshot from 0.5.0 empties the list. If that happens to all upgraded members, a cache that was upgraded too early [refuses them until it is restarted](bugs/old_snapshot_strands_cache.md).
Caches of 0.5.0 go on by runs, which members still name. Without the cluster's uptime they may compare their state, but nobody lists again. A new cache that finds members of 0.5.0 goes by runs too, until it is restarted.
A call that names a position also names a run that no server has, so that 0.5.0 refuses it.

**What it does not cover.**

- A process that is itself set back, with its memory, and goes on leading in its term.
- A member that joins a majority which went back, if their logs have different entries under one term and index. Raft then takes them for equal. The members' comparison of states finds that.
- A cache that starts after the store went back has no position. One that had seen less than the store lost goes on, and lets the clients of other caches resume.
- A RangeStream that is passed on has its header at its end, so it does not raise the position.

## What it gained

One run each, with a debug build of b35af387 against a release build of 0.5.0, on a busy machine of 32 cores.

| | 0.5.0 | Timelines |
| --- | --- | --- |
| The first write through a cache after its only member restarts (`writes_wait_for_comparison.py`: 4 MB, over a link of 0.25 MB a second) | 10 s | 0.1 s |
| A cache behind a proxy that deals calls out to three caches | Not ready | Ready |

A rolling upgrade from 0.5.0 under writes, and then a crash of all members, cost two informers at a cache and an edge no event and no list. The three scenarios of `scripts/upgrade` passed.
The simulation catches the planted bug `older-disk-passes` in at least 5 of 60 seeds, and `write-to-a-stray` in 2 of 200.
Each header grows by up to 12 bytes, and a cache takes a lock for each answer. What that costs in throughput was not measured.

## Options that lost

| Option | Why not |
| --- | --- |
| Only the server checks, and the cache keeps one position | Two calls can name the same position, and be answered by the old history and by the new. The cache would keep the higher revision, and forget the other. So it keeps the list, and links each answer itself |
| A new kind of command, once all members are known to read it | A member that is down counts as 0.5.0. A cluster that was started with two of three members could then serve no new cache |
| End a stream at an unknown timeline | Every election would make each edge join all its slices again |
| Demand the cache's newest timeline of every member | The member that is upgraded last lacks it, and an idle cache would take that one for diverged |
| Refuse upstreams of 0.5.0 | Runs and the comparison must stay for etcd anyway, so any order of upgrade costs almost no code |
| A `fixed64` in the header | Built. The bug scripts' decoder reads only the wire types that etcd's headers have, and so may other small clients |
