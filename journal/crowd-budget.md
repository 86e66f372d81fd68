# One budget for crowds, and what gives way to a fleet's dials

**Result, which stands.** A crowd writes as often as the idle cores allow. With that alone, 4,000 real nodes cost the balancers 0.42 of what they did in 0.7.0, and the caches 0.62, which **misses the goal** of 0.5.
The price is that changes to services and slices come up to a second late on a full machine. The resume takes 0.24 of its time (goal 0.12), and the relist 0.76 (goal 0.4): **both are missed.**

It replaces the periods of [fan-out](fan-out.md), [gathering-crowds](gathering-crowds.md) and [ultra](ultra.md).

## The problem

With no fault, a node cost about 20 writes a second, nearly all for the 27 changes of slices. Each wakes a thread in the cache, in HAProxy and in the client.
The period was 32 µs for each watcher, tripled while many joined, and 400 ms while many queued. None of the three asked whether there were cores to spare.

## The budget

A crowd may use an eighth of the free cores, times the part of all cores that is free, at 25 µs a write. It gets a thirty-second of a core at least, and a quarter of its budget in a storm.
A core is free if the kernel counts it idle, the process may run on it, and its quota has room. The old period of a calm cache is the shortest, and 1 s the longest. That has since become 0.5 s outside a relist, since [a second made nodes count as stale](lost-machines.md#why-nodes-at-the-other-machines-went-stale).

| Option, judged by reasoning | Why not |
| --- | --- |
| A fixed period of 250 ms | It delays a crowd on an idle machine too, and is still too short in a storm |
| The cache's own processor time alone | Three caches on four cores each took under a third of them, while the four were nearly full |
| Only the cores beyond half of the machine count | A machine that is 55% busy would get the longest period, and the loop's gain is high enough to swing |
| A controller on the sum of all crowds' writes | A crowd whose events are rare does not respond, and its period would run to the limit. The free cores close the loop anyway |

**Counting each period from the connection's last write failed** in its first test. A quiet crowd writes all at once, and then stayed in step for good. Beats on a grid stay spread, but every change of the period
shifts them all, which would double the writes. So a beat now comes no sooner than half a period after the last.

## At full size

`real-pinned` on 32 quiet cores, one run each. 3bc84a2e has the budget and [a calm cache's one thread](calm-days.md), and none of the changes further below. The rules for [dials](dials-under-overload.md) had already brought the resume to 10 s.

| | 0.7.0 | 3bc84a2e | Ratio |
| --- | --- | --- | --- |
| No fault: the caches' cores; HAProxy's | 3.65; 3.63 | 2.28; 1.52 | 0.62; 0.42 |
| Its p99 of a pod's event; of a slice's, ms | 105; 128 | 11; 571 | 0.10; **4.5** |
| Resume: p99, s; the caches' core-seconds | 33.3; 131 | 8.0; 31.5 | 0.24; 0.24 |
| Relist, likewise | 28.6; 122 | 21.6; 85.5 | 0.76; 0.70 |

## What each change gains

These are single runs under `perf`, on 8 cores of a virtual machine whose load was 50 to 270. Other programs used the same cores, so few were ever idle, and times differ by a quarter from run to run.

```sh
BALANCERS=10 scripts/compare balanced real-nodes --scale 0.25 --set phase.sync.seconds=14 \
    --pin caches=0-1 --pin stores=2 --pin balancers=3-4 --pin clients=5-7
```

| 2,000 nodes on two cores | Writes a second; the caches' cores; HAProxy's | Resume, s; core-s | Relist, s; core-s |
| --- | --- | --- | --- |
| 22298ec6, three runs | 39,900, 43,000, 29,000; 1.61, 1.46, 1.36; 1.23, 1.09, 1.10 | 13.3, 12.8, 11.9; 26, 25, 22 | 28, 34, 33; 55, 63, 59 |
| The budget's first draft | 10,800; 1.02; 0.60 | 11.3; 22 | 26; 50 |
| All changes, in turn with the last two of 22298ec6 | 10,900, 10,500; 0.97, 0.87; 0.60, 0.55 | 8.2, 12.5; 15, 18 | 26, 36; 46, 53 |

| Change | What it gains by itself |
| --- | --- |
| **Thorough compression waits for half of the cores to be free,** or for a block, until few answers are under way. Each of 29 changes a second spoils a block, and compressing that well costs more than sending the bytes that it saves | Compressing blocks fell from 11% of a relist's profile to 4%, and compressing events from 5% of a calm one to 1.6%. Blocks are up to a tenth larger meanwhile |
| **The copy rests for up to 10 s while a resuming fleet dials,** if nobody waits for it. It was the resume's largest cost, about a quarter with its page faults. The old signs of a storm count arrivals, which an overloaded cache has few of | A prototype with no limit, with twice the pods: 15.4 to 6.6 s, and 29 to 14 core-s. A slow write made the quicker run not valid |
| A short copy gives way to waiting dials too | Not measured apart |
| **A fleet's copies of shared collections wait for up to 8 s** while dials wait and cores are short. They take their snapshots afterwards | A prototype, with 1,000 nodes on one core: a node's pods from 18.8 to 8.7 s, whole nodes from 21.6 to 18.5 s, and 21 to 18 core-s. With 2,000 nodes the dials timed out all the same. A relist that is bound by the link may lose that wait |
| A publication takes each cursor's waker as it marks it, in one pass | None that we could see: 5.6% of a calm profile before, and 5.2% after. The time is in misses of the processor's cache, which a later loop tries to overlap. That was not measured |

## What gained nothing

| Tried | Result |
| --- | --- |
| Resting the copy in a relist too | Slices then serve every node. The caches took 67 core-s against 59, and the last controller 43 s against 34 |
| Handshakes at niceness 0 | Pods came after 13.6 s against 18.8, but whole nodes no sooner, and controllers after 21 s against 12 |
| One core for large answers while dials wait (6bc5d80e) | Three caches on one or two cores still take them all |

**Doing the work of equal watchers once was not built.** With batches, all that they could share is about 15% of a calm cache: marking their cursors 5%, finding and testing events 6%, and looking up blocks 3%.
The writes are 22%, and following the store 30%. It would be a second way to get events exactly right.

## What is left

The budget does not see the balancer's cores, except that it is smaller in a storm. And **the relist is not at its goal.** This is one of 1,000 real nodes on two cores at 5797f8f8, on a busy machine. It took 12.6 s.

| Where its 21 core-seconds went | | Why it stays |
| --- | --- | --- |
| The feed, the slices and the copy | 6.7 | 1.6 of that is the kernel clearing new pages. Resting the copy cost more than it saved |
| Handshakes | 4.3 | There are 4.9 for a node, against 2.1 in a resume. Each watch waits out its own backoff, so the two programs' ports are mixed, and finding kube-proxy's 4 among 21 takes guesses |
| The kernel, for the threads that serve | 3.3 | They accept 22 dials and send 3.4 MB for each node |
| Compressing | 1.1 | Shared blocks are already made once. The rest is each node's own pods, and the blocks that changes spoil |
| Encrypting and copying | 0.7 | |
| All else | 5.1 | No function has over 1% |

With no fault the same caches took 0.8 cores, so about half of the relist's time goes on what they do anyway. Rendering for equal readers is under 1%, so sharing more of it would gain nothing.
The goal needs 11 ms for a node. No spare handshake and no compression at all would leave 18. Closing a mixed address's dials without a search would save 2 ms, but fail the writes of the program that was not found.
