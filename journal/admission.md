# Who goes first

The lanes and pauses that were chosen here are superseded by [the scheduler](scheduler.md).

Admission has a lane for each size of answer, so a small one never queues behind a large one. They still
share the processor and the memory.

## Agents before controllers

Caches were filled after about 0.95 s, and the agents' p99 came 0.55 s later, though moving their bytes
alone takes 0.16 s. Twenty controllers start at the same moment and take half of the machine.

Each design was a switch in one binary, tried once in each of six runs of twelve restarts, in random order.
Tidewater with an outage of 0.7 s, 32 idle cores (EPYC, Zen 3), median and range. All rows but the first
use Reno ([bulk-transfer](bulk-transfer.md)).

| Design | Agents' p99, s | Last controller, s | Caches' core-seconds |
| --- | --- | --- | --- |
| As it was | 1.52 (1.46–1.62) | 3.79 (3.67–4.10) | 53 |
| Reno alone | 1.58 (1.47–1.61) | 3.65 (3.58–4.04) | 50 |
| Bulk connections move to 32 threads at nice 10 | 1.50 (1.38–1.62) | 3.99 (3.96–4.58) | 54 |
| The same, 8 threads | 1.43 (1.38–1.50) | 4.05 (3.69–6.11) | 54 |
| Bulk answers pause while four smaller ones run | 1.32 (1.28–1.41) | 3.59 (3.30–3.99) | 49 |
| **Also, a small answer does not yield after each chunk** | 1.31 (1.25–1.40) | 3.39 (3.29–3.99) | 46 |

We expected the threads to win, since they also give way to another cache's refill. But each wake-up then
crosses from one runtime to the other, and priority probably does nothing for shared memory bandwidth. They are in
`e030978`, and left in `a51f22a`. The pause costs the controllers nothing, as the same work is done in another
order. It is bounded by the answer's size, 1 s for 2 GB, so a steady stream of small lists cannot starve one.

The agents now finish about 0.3 s after the last refill. The rest of their time is the refill's.

## A fleet that lists everything in a loop

Well-behaved reads had 1.5 to 4.5 times their normal p99. We had guessed that the bulk answers needed threads
of their own. A profile over time showed otherwise: the flooded lane costs a steady 0.4 cores, and the harm
came in two bursts of about 0.3 s, which is over 1% of a phase.

- The 8,000 requests arrive. Sampling 512 records to size each answer was the largest cost after clearing
  pages. With no selector, 32 are now enough.
- Ten seconds later they all ran out of patience in one tick and came back together. Meanwhile the queue was
  empty, so the lane ran at full speed. Patience is now spread over 4 s, and a lane stays slow for 5 s.

The second burst is gone. The first is half page clearing for new connections, in the simulator as much as in
the caches. `misbehaving` with shortened phases, on a machine shared with other work, p99 against the same run's normal:

| Servers | Reads | Deliveries | Writes |
| --- | --- | --- | --- |
| `388f6df`, two runs | 1.9, 5.1 | 1.5, 2.1 | 1.2, 1.9 |
| `c5cb076`, four runs | 0.9, 1.1, 1.2, **2.1** | 0.9, 1.1, 1.0, 1.3 | 0.8, 1.0, 0.9, 1.2 |

The normal p99 of a read ranged from 1.5 to 10 ms with the other work, and the newer servers hold other changes
too. One run in between, under the profiler, had 6.0. An idle machine has yet to confirm this.

## Waking a crowd

With 4,096 clients in a closed loop, a get spent 18 of its 22 ms at the barrier, and only 120 probes a second
went out. One task woke a thousand reads, each with a possible system call, and the next probe waited for it.
The list is now halved between tasks down to 16. Probes rose to about 230 a second, but gets only from 179,000
to 187,000 (one run each, idle machine). The rest of the profile is flat: the kernel 33%, finding the key in
cold memory 14%, and the allocator 12%, for requests that begin on one thread and end on another.

With 512 clients the rate is set by the barrier's round trip and not by the processor. At `c5cb076`, on a shared
Zen 5 machine, thousand gets a second in three runs of 2 s:

| Cache's threads | 512 clients | 4,096 clients |
| --- | --- | --- |
| 32 | 168, 184, 234 | 220, 332, 465 |
| 16 | 95, 281, 288 | 319, 460, 471 |
| 8 | 187, 217, 223 | 176, 206, 256 |

Lists of ten small objects reached only 119,000 to 132,000 a second beside those gets, and their profile showed
the locks of the lane and of the open answers. A list of up to 32 objects and 32 KiB is now answered like a get (`86fa08f`):
296,000 to 349,000, in three alternating runs with 4,096 clients on the shared machine.

## Counting answers was not enough

Ten times the bulk lane's queue is refused in about 250 MB. But that test failed on a starved machine, at 1.4 GB:
a piece is at least one object, so each stalled list of 1 MiB objects held a copy of its own, and unread gets
were not counted at all. A lane now counts the last two pieces of each answer, which is what hyper keeps, and
large gets pass through it. With the client stopped again and again, the same test peaks at 229 to 247 MB.

Not counted: a live event of that size in a stalled watcher, which only the stall timeout bounds, and unread
gets of up to 60 KiB and lists of up to 32 KiB.
