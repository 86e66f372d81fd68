# Replaying side by side

**Result.** A saturated kube-apiserver replays 33,000 events in 1 to 4 s if it gets six watches at once, and in 12 to 26 s if it gets them one after another. So a replay now opens more watches the slower they are.
A past of which too much is forgotten gets 410 after one refusal, and one list follows. The decision stands, and supersedes the pacing and the race of [one replay](one-replay.md) and [kinds from peers](kinds-from-peers.md).

## The problem

[At full size](where-the-time-goes.md) each replaying watch brought 800 to 2,200 events a second, and two storms of three lost the oldest part. The logs showed that most watches ended after about 2,400 events, however long they had lasted.

The source of 1.37 explains it:

- A watch is ended once 1,000 live events queue behind it. A collection of garbage slows the copying of the past and the intake of live events alike, so their ratio stays near 2.4.
- The ended watch [goes on copying](one-replay.md#the-problem) up to the present. That makes about 4.5 KB of garbage for each event, and takes the lock that the intake needs.
- So each watch that follows competes with all that have ended. Pacing them only lets the watch cache forget more.

## What was tried

`compat/bench replay` (86d9c10e) had one kube-apiserver 1.37 on four cores, with 40,000 pods, 2,000 writes a second and `GOGC=60`. Half of the trials also had 64 clients that got a pod without pause.
It read the last 33,000 events. The machine was busy, but these processes had priority.

| Watches at once | Seconds, in five or six trials | Watches in all | Garbage, GB | The gets' p99, s |
| --- | --- | --- | --- | --- |
| One, as before | 1.7, 12.2, 14.6, 21.1, 25.6 | 3 to 8 | 1.4 to 5.9 | 0.4, 0.5 |
| Two | 2.2, 3.3, 5.0, 6.9, 7.9, 8.5 | 2 to 6 | 1.5 to 2.8 | 0.3 to 0.6 |
| **Six** | 1.0, 1.1, 1.1, 3.4, 3.8, 4.0 | 6 | 1.8 to 3.3 | 0.4 to 1.1 |
| Sixteen | 1.1, 1.4, 1.4, 1.4, 2.5, 3.0 | 16 | 1.7 to 3.9 | 0.3 to 0.7 |

The garbage includes that of the writes and gets during the trial, and for at least 8 s.

| Guess | What we found |
| --- | --- |
| HTTP/2 is to blame | The replay already used HTTP/1.1. With 24 watches and 50,000 events, HTTP/2 took 30 s against 5.3, in one trial each |
| More watches are always better | Our first version (fcbf0e7d) cut down to 2,048 events a watch. In a storm with 84,000 events its 44 watches took 5.8 s, but kube-apiserver then copied 1.9 million objects, and its live watch was 10 s late for half a minute. With 4,500 events a watch it copied 1.0 million. And on two cores with no priority, 24 watches once took 68 s, against 13 for four |
| A watch for each namespace is never ended, and copies only its own events | True, but each passes over all events, and the benchmark has 2,000 namespaces. Only a watch of everything else could prove that we know them all, and its selector would cost more than the copying. Not built |
| Shards by label or field would divide the copying | A selector has no ranges, so an even and complete cut needs a term for each value. Not built |

## The schedule

`gateway/src/past/schedule.rs` has one picture for what were four mechanisms: the gaps that remain, and where each watch stands. Each revision is taken from the first watch that has it whole, so watches may overlap.

| When | It opens |
| --- | --- |
| A gap has no watch | One for each 8,192 likely events, and at most two for each server |
| After 0.2 s, a watch would need over 0.5 s to reach the next | More ahead of it, down to 4,500 events each, and at most eight for each server |
| A short way is slow, and another server is four times as quick or has finished | A rival there |
| The changes are about to be forgotten | One at every server |

A healthy kube-apiserver so gets few watches, and a quiet kind one. A watch that expects a later change lasts up to 8 s, where 3 s used to end slow ones needlessly.

## A past that will not come

Each forgotten version costs a fetch, which is as much as 23 pods of [a list](listing-at-once.md). Before, a cache replayed all that was remembered, found it short, and only then turned to the state.

- A replay is abandoned at its first refusals if they leave over 16,384 revisions before a full watch cache, or 25,600 changes before a restart. It was 30,000 and 51,200. These are about where the fetches take as long as a large fleet's relist, by estimate.
- If the distance makes this likely, only one watch at each server is opened until one has been accepted.
- The boundary is where a watcher would be within those limits. So one ancient client costs later ones nothing.
- The list is no longer put off, and the note is not tried if the lost changes are those since the note. One cache lists, and the others take the state from it.

With 30,000 pods, three caches and 63 s away at 2,000 writes a second, each cache said 410 within 0.8 s of locating the pods. kube-apiserver got 54 lists of pods and sent 125,000 objects. That was one run on a busy machine.

## Handing it on

| Change | What it removes |
| --- | --- |
| A past's frames are cut at multiples of a power of two, and shared among the takers | Four of five compressions with six caches |
| A taker asks for all back to the oldest bookmark, and not only for what kube-apiserver would still have for it | The second round, which cost the three last caches 1.2 s |
| A giver waits until its history says what is on its way | A race, in which it gave a few hundred events and left the taker to ask again |

These were not timed one by one. We did not stream the past to takers or controllers as it arrives: all its stretches now end at about the same time, and a history can be extended only from the newest end.

## At full size

[Three later storms on b2cd8188](where-the-time-goes.md#with-the-replay-side-by-side) lost no past of 30 s, but the replay took 11.4 and 7.7 s, and set the time again. After 60 s away, kube-apiserver copied under 0.1 million objects, and the list still took 15 s.

One storm each on e709cc4d, with [35 machines](where-the-time-goes.md) whose hosts held back a quarter of the caches' cores. Seconds count from the caches' start.

| 30 s away | 7cebea7a, its best storm | e709cc4d |
| --- | --- | --- |
| The replay of 100,000 events | 1.2 to 12.9 | 2.0 to 5.7, with 37 watches |
| The other caches have the past | 16.3 to 19.2 | 8.2 and 8.3; up to 11.3 on the three starved hosts |
| The first node is fresh; half; 99% | Half at 17.3; 19.3 | 8.5; 14.5; **30.0** |

So the past no longer sets the time, but **the goal of 10 s was missed.** The last tenth waited for [a pacer](bugs/stolen_host_paces_link_to_nothing.md), and the others mostly for their handshakes.

**The margin is still thin.** The pods were located only after 2.0 s, and two of three kube-apiservers had by then forgotten the oldest revisions. A miss would now be a gap of a few thousand, which etcd names.
Beginning the replay before the kind is located would gain up to 1.5 s. Seven of the 37 watches were rivals that were outrun before they had opened, so a watch now gets at most one a second.

After 60 s away the caches said 410 at 2.8 s. The one list then took 14.5 s, and the nodes were fresh after 23 s, and 40 at p99. That run was not valid, with a write p99 of 3.1 s.

**Much of that was our own doing.** The six caches abandoned 17 replays, of up to 32 watches each, and kube-apiserver copied 14.9 million objects beside the list.

| Cause | Now |
| --- | --- |
| A replay held back only for a second, and only if the kind's latest rate made a loss likely. The storm's leases halved that rate | It holds back until a watch is accepted, and goes by the distance in revisions |
| The wish of a reader that had been told 410 started another replay, up to the new boundary | It starts none |
| A giver that had lost the past still gave its few newest events. Each taker then asked again, and took the claim over | It refuses, and each taker asks kube-apiserver once, with no claim |

## On one machine

One run each on 32 quiet cores. 1926f04b has none of the three fixes just above. The rows `capped`, 36 s away and 300 s away were not run.

| Row | Figure | 0.7.0 | 1926f04b | Ratio; the goal |
| --- | --- | --- | --- | --- |
| `outage` | Nodes' p99; the controller, s | 12.1; 15.9 | 10.6; 16.8 | 0.88 and 1.06; 0.5 |
| | Write p99, ms; an administrator's slowest list, s | 132; 2.4 | **193; 5.0** | **Worse**, and not traced |
| 60 s away | Nodes' p99; the controller, s | 36.4; 47 | 22.4; 37 | 0.62 and 0.79; 0.5 |
| | Write p99, ms; lists at kube-apiserver | 1,963; 30,310 | 122; 446 | |
| | Informers of pods that listed again, % | 17 | 100 | |
