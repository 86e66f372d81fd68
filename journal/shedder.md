# Giving clients away

**Result.** Caches tell each other how late they are, and a sick one gives its clients to the others. From 10 s into loss, a thin link or a starved processor, the fleet's p99 is no worse than with
that cache dead, where it was 6 to 35 s. In a restart storm, a cache at a quarter of its speed costs 1.0 to 1.3 times as much as a dead one, which is not reliably within the 1.15 that we wanted.
This supersedes the surges of [moving-watchers](moving-watchers.md). [The rules](#the-rules-in-060) are at the end, and [pacing-moves](pacing-moves.md) has since slowed their moves.

## The problem

With one cache dead, events were 18 ms late. With one that lost a fifth of its packets they were 10 to 35 s late, because `/readyz` and the hand-off never looked at how late the answers were.
No cache can judge that alone: in a storm all are late, and moving clients only adds work.

## What a cache measures

| | From |
| --- | --- |
| Feed | The age of its last proof, less the pause between probes and the round trip |
| Processor | How late a timer fires among the clients' tasks, and the median principal's wait for a turn. One principal has one vote and lists of low priority have none, so a flood that is held back does not count |
| Link | How late a tenth of the connections are acknowledged, and the wait for the paced link |
| Room | Its connections, scaled to 85% utilization of its threads or cores. None while it is late |
| Speed, in its first 30 s | The part of the time in which a thread that only sleeps wakes on time |

## How the reports travel

| Option | By reasoning |
| --- | --- |
| Caches dial each other | Needs addresses, open ports and fitting certificates |
| In the probe | Probes go to one member, and caches are spread over the members on purpose |
| **A call to every upstream server, which keeps reports in memory** | No revision and no disk. A chained cache passes on what its followers post. An answer has at most 32 peers |
| **In front of etcd, a key with a lease** | Each write takes a revision, so a report stands until there is news. A cache with under 10 connections writes only once another has |

HAProxy's `agent-check` reads one line and takes the word that ends in `%`. So `/weight` puts that in its status line, and needs no port of its own.

## One sick cache

`bugs/scripts/sick_cache_keeps_clients.py`, three caches behind HAProxy, on a shared machine at a load of about 70. These are p99 in ms, from 10 to 25 s into the fault, with those for a dead cache in brackets. One run, just before `b5eb22cd`. A second, after the changes for storms below, gave 9 to 11 ms. Edges and caches in front of etcd were tested, but not timed.

| | Weight lowered after | Agents' events | Controllers' events | Node lists |
| --- | --- | --- | --- | --- |
| 20% loss | 2.1 s | 11 (20) | 11 (26) | 15 (12) |
| A quarter of its link | 2.8 s | 10 (33) | 10 (33) | 12 (11) |
| At most 5% of the time | 3.8 s | 10 (34) | 11 (40) | 12 (11) |

## A slow cache in a restart storm

`nodes-slow` at scale 0.4 with TLS and shortened phases, with the caches on six cores of a machine at a load of 80 to 300. Seconds, with `nodes --set caches=2` of the same build in brackets.
These are single runs, and the dead cache's own times vary by half. Full size was not run. Rows are named by their commits' subjects.

| | Whole nodes resume | Relist | Controllers relist |
| --- | --- | --- | --- |
| By delays alone ("Count the wait for a turn"), three runs | 4.3, 5.7, 4.2 (1.4) | 9.3, 14.8, 11.3 (5.0) | 11.5, 18.2, 14.4 (5.7) |
| "Run the shedder apart" and "leave a returning fleet to its peers", not measured apart | 1.74 (1.30) | 5.4 (5.1) | 5.8 (5.9) |
| "Refuse the rest of a crowd" | 2.17 (2.04) | 6.2 (5.1) | 7.2 (6.1) |

Delays alone gained nothing. The shedder ran among the clients' tasks, so its steps came up to 2.5 s apart, and it moved everybody just as they had become fresh.
Nor could quicker steps have been enough: the peers have no room until their own share is done. Speed shows within 0.3 s, so a cache with under 45% of its peers' speed now leaves at once.
That sees a quota or a stopped process, but not a slow clock. Refusing connections as they arrive took the slow cache's own queue from 400 to 30 ms. Its gain for the fleet is within the noise.

## With little room

The model in `crates/load/tests/shedder.rs` has 6,000 clients, reports that are 0.7 s old, and four kinds of balancer. This is the mean delay in seconds, over 12 runs.

| One of three is slow | Now | By delays alone, the first design | No shedding | If it were dead |
| --- | --- | --- | --- | --- |
| 70% utilization, half its speed | 0.02 | 0.02, but 12 in 2 of 111 runs | 9.4 | 15 to 16 |
| 80%, half its speed | 2.2 to 6.7 | 8 to 15 | 9.6 | 26 |
| 90%, a quarter of its speed | 9.9 | 25 to 27 | 9.9 | 28 |
| Its link is too thin, and the others' are 77% full | 0.1 to 0.3 | | 9.4 | |

At `b5eb22cd` none of 148 runs of the first row collapsed (`MODEL_SEEDS=37`). If all caches are equally sick, nobody moves. The simulation shows the same return and rest with the real servers.

## What failed

| Tried | What happened | Now |
| --- | --- | --- |
| Halving the weight until the delay falls | It overloaded peers that had no room. By arithmetic it also takes 8 s to empty a lossy cache | One cut, as deep as the peers' room. Only a relapse cuts in steps |
| Moving clients as soon as the weight fell | The balancer did not know yet, and sent them back | It waits 0.6 s |
| Room by processors alone | With nearly full links the caches dumped clients on each other in turn: 15 s, against 9.4 with no shedding | A cache whose link is late after it took clients remembers how many were too many |
| Remembering that on the sick cache too | Once healed, it offered no room | Only receivers remember |
| Treating a storm like any other time | Three equal, saturated caches lost 3,000 to 15,000 watches of `real-nodes` at half size. Probably the last to finish looked sick, and evening out began 2 s later | In a storm, proof takes four times as long. Evening out waits 20 s. None were lost at a fifth of the size; half size was not run again |
| Growing a weight only while the cache has 90% of its clients | Among 90 clients it was always one short, and had 40% of its share after 100 s | 80%, less two |
| Always allowing a lack of 20 for chance | A healed cache in a small fleet rested at 73% | Only before filling begins |
| Evening out only when a cache is itself 10% over | An empty cache among 24 puts the others 4% over | It goes by the peer that lacks clients |

## What stays

Evacuation, being cut off, a gateway's loss of kube-apiserver and a shutdown still close connections by their own rules. They mean that the cache has nothing for anybody, and must work when it hears of no peer.
We had meant the shedder to replace about ten such rules, and read them all again afterwards. None is about load, so none could go:

| A connection is closed because | Why the shedder cannot do it |
| --- | --- |
| The cache has lost its window, its proof, its prefix or its kube-apiservers, or is stopping | That must be at once, for every client, and with no peer. The shedder needs 2 s of evidence, 10 connections and room elsewhere |
| A relayed answer broke off | The client must not take it for whole |
| The client stalls, breaks the protocol, lacks a valid certificate or is over its limit | That concerns one client, whom no other cache should get |

`--rebalance-period` alone overlaps with it, and stays for caches that hear of no peer: those that may not write to etcd, or have only the Kubernetes API. A gateway does not yet count how far its kinds lag behind kube-apiserver.

## The rules in 0.6.0

| When | Then |
|---|---|
| For about 2 s, a cache is over 100 ms late and four times later than most others | It is *sick*. It lowers its weight, and within a second moves as many connections as the others have room for. On a bad link it resets those whose bytes are stuck |
| A crowd of clients has just arrived | Caches finish with it at different times, so that takes 6 s. Nobody is moved to even out the load until 20 s after it has been served |
| A crowd arrives in a cache's first 30 s, and its process gets under 45% as much of the time as the others' do | It gives all its clients away at once. For 2 s it also resets a crowd of connections that have made no request |
| All caches are late, or 85% busy | Nobody moves |
| A sick cache has rested for 30 s | It tries 1/64 of its share, and doubles that every 10 s. Each relapse doubles the rest, up to 320 s. If the others are far later than it is, it rests only 10 s |
| A cache has under 90% of its share, as after a restart | The others each move 2% of their connections a second. Watches without bookmarks stay. A lack of up to 20 connections is left alone |
| Moved clients do not arrive at other caches | The cache pauses, for ever longer. If they seem to have nowhere to go, it takes its full weight back |
| No other cache is ready and has its full weight | It takes its full weight back |

A cache with fewer than 10 connections never counts as sick, and its feed's lag does not count [while it starts over](bugs/refilling_cache_counts_as_sick.md).
Clients of the etcd port, and [callers that are not authenticated](bugs/strangers_make_cache_shed.md), are neither counted, sampled nor moved.

A cache with no weight at all fails `/readyz`. If nobody asks for `/weight`, so does one that has all the clients that its lowered weight allows.

**The reports** go through the servers in `--upstream`, four times a second, and are kept only in memory. In front of etcd each cache keeps a key `tidemark_load_…` with a lease. It reads
the keys twice a second, and writes its own only when its load has changed.
