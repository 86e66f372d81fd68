# Following a kind past a lost machine

**Result, which stands.** When a kind's watch is half a second late, the cache opens a second one at another kube-apiserver with the same defaults, and
fetches wherever it gets an answer. With 200 nodes, 99% are fresh 3.1 to 4.4 s after a machine dies, and 3.6 s after one freezes. The goals are 5 and 8 s.

**With 5,000 nodes the goal for a dead machine is missed.** On 32 quiet cores, in one run each, their p99 was 8.9 s at 3bc84a2e and 36.0 s on 0.7.0. The median rose from 0 to 6.9 s, so nodes at the other machines went stale too.
[The other figures](where-the-time-goes.md#on-one-machine) are with those of the main job.

## The problem

[The balancer](silent-caches.md) tells a lost machine's clients after 2.5 s, but the fleet was fresh only after 13.6 s if the machine died, and 15.3 s if it froze.
We blamed our own timers: a check each second with a timeout of 2 s, and then 3 to 4 s in `stays_unready`. **That was only half of it.**

The kube-apiservers that are left still use the lost member of etcd. Their client deals calls out to all members in turn. From gRPC's settings, it should give a member up after
about 10 s if it died and 40 s if it froze. In the caches' logs, both survivors fail their `/readyz` every few seconds, and the first list of a move can hang for its whole 10 s.
And by the same dealing, one in three of their own watches is on the lost member, so that the watch cache of that kind stands still. So the place to move to may be no better, and its `/readyz` does not tell.

## Options

Only the last was built.

| Way | Judgement |
| --- | --- |
| Shorter checks, and an earlier move | A move lists the kind again, and holds its lists meanwhile. A busy server would be left in a storm, just when a list costs most. And one time in three the move leads to a stalled watch cache |
| Always watch every kind at two servers | No delay at all, but it doubles what following costs on [calm days](calm-days.md) |
| Fetch each late version at another server | One request for each write, from each cache. It remains as the last resort |
| A second watch on demand | Chosen. It changes no state, so a false alarm costs one watch for 2 s |

## The design

- **The store says what is late.** etcd has named the change, so no clock or check has to guess whether a kind is only quiet. That covers a server that is dead, frozen, cut off from etcd, or merely slow.
- **Standbys are found ahead of need** (`gateway/src/kinds/standbys.rs`), 4 to 8 s after a kind's first read. A standby has the history's defaults, and has shown that it keeps the kind in our store.
  Both take requests that hang during the fault. A version counts only under the key and the revision that etcd has named, as before.
- **The second watch must earn its keep** (`cache/src/gateway/shown/second_watch.rs`). It is closed once the first has caught up. If it has not overtaken a working first watch within 2 s, the
  pause before the next trial doubles, up to 64 s. So a cache that is itself the slow one, or a tier that is busy everywhere, gets little more load.
- **Meanwhile a fetch is sent again** after 100 ms, or four times the last one's duration, up to twice at each server. Only the followed process can say that a version does not exist.
- **Silent is not the same as unready.** A slow check also asks `/readyz` without etcd, which flow control exempts. A server that answers nothing for 2 s comes last, and its reads are repeated elsewhere, even while no other is ready.

The first version opened a second watch only on total silence. A run with 20,000 nodes then showed four caches staying for minutes with a kube-apiserver that only trailed, so the rule became "late".
That rule has run in tests with a thin link, and not yet at that size.

## Measured

`compat/bench nodes` with 200 nodes, 2,000 pods and 100 writes a second, in single runs on eight shared cores of a machine whose load was 70 to 150. Times are from the fault, and every informer ended with the right contents.

| Build | Fault, and seed | 99% of nodes are fresh, s | Relisted | An administrator's slowest get; list, s |
| --- | --- | --- | --- | --- |
| 22298ec6 | Dead, 1 | 12.6 | 0.4% | 19.3; 13.1 |
| The first version, at a load of 150, in which the balancer needed 6.6 s | Dead, 1 | 8.2 | 0 | 10.7; 1.6 |
| 2fb322aa | Dead, 1 | 3.1 | 0 | 2.9; 2.9 |
| | Dead, 2 | 3.5 | 0 | 11.0; 1.7 |
| | Dead, 3 | 4.4 | 0 | 9.3; 10.3 |
| | Frozen, 1 | 3.5 | 0 | 19.2; 1.3 |
| | Frozen, 3 | 3.6 | 0 | 26.4; 24.1 |

The balancer's 2.5 s are now most of that time. The second watch and the rule for silent servers were not timed apart.

## Why nodes at the other machines went stale

Every node watches the endpoint slices, so one of their events that is over a second late makes all nodes stale. We found three ways to that, in seven runs of 200 to 500 nodes on a machine whose load was 60 to 135.

| Cause | How we knew | Change |
| --- | --- | --- |
| Both kube-apiservers that are left watch the kind at the lost member, which happens to one kind in nine. Each version was then fetched only once it was 1.25 s overdue | In one run all nodes were stale until 13.0 s, when a second watch showed its first event | While both watches are stalled, a version is fetched at the next tick |
| A fetch hung for its whole 5 s | The same run's longest waits were 6.2 to 6.5 s at both caches. Either all its repeats met the lost member, or one slow fetch had put them off | Two rounds of repeats, timed by the quicker of the last two fetches |
| A busy machine gave crowds a period of 1 s | By reasoning only: at 5,000 nodes on one machine, the returning clients take the idle cores | The period is at most 0.5 s, unless a fleet relists |

| Single runs, from the fault | Nodes fresh: median; p99, s |
| --- | --- |
| Before, 500, 300, 200 and 200 nodes | 5.0; 16.0. Then 0; 4.2. Then 0; 3.4. Then 13.0; 13.0 |
| After, 200 nodes, three seeds | 2.3; 2.3. Then 0; 3.4. Then 4.2; 5.0 |

Which watches meet the lost member is chance, so these runs do not show that the first two changes work. Only unit tests do, for the first.
At full size, on e7c83dfe, those who were hit were told at 2.6 s and fresh at 5.0 s, at p99. That run was not valid, since etcd's writes stalled from 13 s on.

The last nodes took 14 to 29 s. About one informer in 200 relists, because Go closes a connection by force if a write meets the reset. Its list then waits for the kind's move, whose first request hangs for 10 s one time in three.

## What is left

- Custom kinds, and services whose form depends on a flag, get no second watch, since equal defaults do not prove equal forms there. Nor does a cache that knows only a balancer's address, or any kind in its first 8 s. They wait for the move.
- An administrator's slowest read still takes up to 26 s. By reading: while a kind moves, its lists wait and its gets are forwarded, and one request in three meets the lost member of etcd, as do lease renewals. Serving from the old state until the new list is in would end that.
