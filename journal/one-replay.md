# One replay

**Result.** One cache replays a busy kind's past, with one watch at a time on each kube-apiserver, and the others take it from that cache. In two runs 95,000 to 98,000 events took 4.1 and 7.0 s from three kube-apiservers under 5,000 writes a second.
Before, no fleet got fresh after 30 s at 3,000 writes a second. The decision stands, and supersedes the eight segments of [the past from kube-apiserver](past-from-kube-apiserver.md).
[Kinds from peers](kinds-from-peers.md) has replaced its sharing, and [replaying side by side](replaying-side-by-side.md) its pacing and the gap's reach.

## The problem

We had put that failure down to the fetches of forgotten versions. But with none of those, and no list, one cache's replay still kept ten of kube-apiserver's cores busy for nine seconds, five of them after it had ended. The source of 1.37 says why:

- A watch is ended once 1,000 live events queue behind its past.
- **The loop over that past does not stop then.** It deep-copies every event up to the present, and drops it.

So a watch costs its whole distance, however little it brings. Sending an event costs about 42 µs and 9 KB of garbage, so the floor for 100,000 is 4.2 core-seconds and the collection of 0.9 GB.
Eight segments, their halves and their reopenings made 56 watches, and about 70 core-seconds for each cache.

A second cost is not ours. With 12.6 GB of live objects, a collection takes all 8 cores for 8 to 12 s. A watch then brings 1,300 to 4,000 events a second, and otherwise 7,000 to 22,000.

## What was tried

Each row is one run. The first three ran on 16 cores of a busy machine, which was saturated. The others ran [between machines](kubernetes-at-full-size.md), with 400,000 pods and three kube-apiservers of 8 cores.

| Design | The replay | Outcome |
| --- | --- | --- |
| Eight segments for each cache, with one cache and one kube-apiserver | 4.9 s | About 70 core-s. Six caches would need 420 |
| One cache for all, with two watches at once | 9.6 s, and lost the oldest quarter | All informers of pods relisted |
| The same, with one paced watch | 12.2 s, and lost the oldest sixth | The same |
| One watch at a time, at the servers in turn | 18.5 s | 9 s of it went to servers that were collecting |
| Three at once, with a fixed third each | 6.6 s | The quickest third was done after about 2 s |
| **Three at once, each at the quickest server, and a finished reader takes over from a slow one** | 4.1 s, and 7.0 in a second run | Chosen |

We misread the second row. kube-apiserver counted 129 watches, so we thought that each had brought 700 events, and added the pacing. Most of those were add-ons' streamed lists of one node's pods, which the caches forwarded
while they put off their own list. kube-apiserver uses no index for a streamed list, so those starved the replay in both rows. They are no longer forwarded. The pacing stays as a bound, and **no run has shown its gain.**

A refusal names the oldest revision that would be accepted. That replaced the halving. It is only the next revision to try, so no answer rests on that text.

## Not built

| Way | Why not |
| --- | --- |
| A watch for each namespace, which is never ended and copies only its own events | Each still passes over all events, and nothing proves that we know every namespace |
| Partitions by `shardSelector` | It would be the exact tool, but is alpha and off |
| etcd names the events, and each version is fetched | About a millisecond for each, and etcd's writes stall |

## Sharing it

The first cache that needs a long past of a busy kind writes its address into etcd, and the others watch the kind there, as clients, in gzip. They had it 1.3 to 3.2 s after the first could serve it.
A cache that gets nothing from it takes the key over, so the key decides only who works. The offer names its defaults, and a cache with others ignores it.
A cache that starts later also gets a past that kube-apiserver has forgotten by then.

Each cache still reads the replaced versions from etcd itself, which takes 1.3 to 3.8 s beside the copies, and twice in a row for all but the first. Sending those along would need a protocol of our own.

## Fitting into 34 s

kube-apiserver keeps 102,400 events of a kind, which is 34 s at 3,000 a second. The outage, the age of a client's bookmark and the cache's start all have to fit.

- A kind with over 1,365 events a second gets a bookmark each second, and not every fourth.
- A replay begins before the first client comes, and goes a sixteenth further back than is asked. With a quarter it began at the very end of the watch cache, which seems to have overtaken it: 4 and 9% of the pods' informers then relisted.

That was not enough. In [the fifth run](kubernetes-at-full-size.md) the replay fell 13,000 revisions short of the oldest client. The logs account for it:

| Seconds | Spent on | Now |
| --- | --- | --- |
| 30 to 31 | The outage itself | |
| About 1 | The oldest bookmark's age | |
| 0.4 | Until the first cache had located the pods. In the run before it was 1.1 | |
| 3.1 | Until any kind's history began. That needs the 20,000 nodes from etcd, and several proofs of freshness, while six copies load etcd | The replay does not wait for the history |
| About 3 | Until a watch at the watch cache's end was accepted. This is inferred from where the replay ended | See below |

A refusal names the oldest revision, but that is gone when the next watch arrives. Each attempt aimed 128 revisions further ahead than the last, and a busy kube-apiserver forgets a thousand during one.
Now the next aims ahead by the difference between the last two refusals. In a model that takes three attempts, where it took twelve.

## The gap

An outage of 30 s leaves 2 s to spare at best, so a miss must be cheap. Our first rule was that the past ends where a full watch cache does, because a list from memory costs the servers less than etcd's pass.
That left out the clients: a controller takes 100 s to list 400,000 pods.

Now etcd names up to 30,000 revisions more, and each version is fetched from kube-apiserver.

- **Only the gap is read.** The mirror's window can have no hole, so its backfill would read the whole distance in several rounds. A gap takes one round on three members, and leaves alone those that it does not need.
- **[The usual grant](long-outages-on-etcd.md#who-gets-how-much) applies:** 20,000 revisions of distance for each waiting reader, here up to 300,000 and 1 GiB. So it takes six to fifteen readers.
- **Only the cache that holds the key does it,** since the others are waiting at that one. They ask it with no margin, or it would go to etcd for what nobody needs.
  If it refuses them, because it has too few clients of its own or has read its 30,000, one of them takes the key over.

With 300 nodes, 20,000 pods and three caches on one machine at a load of 65, an outage of 37 s left a gap of 21,800 events. One cache read it in 1.2 s, and the slowest write took 0.95 s.
The fetches took 15 s, at 1,400 a second. Nobody relisted, and the nodes were fresh after 35 s. So a long gap is slower for the nodes than their relist, and is there for the controllers.

[Between machines](kubernetes-at-full-size.md), with 8,000 nodes and 400,000 pods, 36 s left a gap of 13,800 events. One cache read it in 3.1 s, and writes waited for up to 1.8 s, though none was refused.
The fetches took 22 s, since only 32 run at once, at one kube-apiserver. More at once has not been tried. Nobody relisted.
