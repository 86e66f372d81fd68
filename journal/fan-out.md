# Fan-out: a wake-up for each event, or batches

When 8,000 agents watch one collection, each event is 8,000 socket writes. A watcher is a position in the shared window,
so batching needs no queue: after a write it rests, and whatever arrived meanwhile goes out in its next write. The rest is
proportional to the number of watchers on its topic, and skipped under 1 ms, so an agent on its own node's pods and twenty
controllers never rest.

Commit `f3f1b38` makes the rest per watcher a variable. `broadcast`, 8,000 watchers on one cache, 32 cores, loopback; the
range of three runs. 0 and 4 µs alternated in one sitting, and 2 µs ran in the next.

| Deliveries a second | Rest per watcher | p50, ms | p99, ms | Cache, cores | Readers, cores |
| --- | --- | --- | --- | --- | --- |
| 0.1 million | none | 13–14 | 23–25 | 1.7–2.0 | 1.4–1.6 |
| | 2 µs | 15 | 29–35 | 2.5–2.8 | 1.7–1.9 |
| | **4 µs** | 17 | 41–57 | 2.1–2.5 | 1.4–1.7 |
| 1 million | none | 11–12 | 24–25 | 10.8–11.6 | 8.3–8.9 |
| | 2 µs | 13–14 | 28–31 | 10.8–10.9 | 7.1–7.2 |
| | **4 µs** | 21–22 | 42–45 | 6.1–6.5 | 4.3–4.6 |
| 4 million | none | 16 | 35–36 | 14.0–14.6 | 10.2–10.9 |
| | 2 µs | 15 | 32–35 | 13.1–13.2 | 8.4–9.0 |
| | **4 µs** | 22 | 40–43 | 8.0–8.7 | 6.1–6.5 |

Waking for each event is 20 ms quicker at p99, and takes nearly twice the CPU on both ends. It batches too, but only once
the machine is full, which is when other watchers and reads suffer. 2 µs saves almost no CPU, since a round of 8,000 writes
takes about that long anyway. 4 µs stays: it bounds one topic at 250,000 writes a second whatever the event rate, and most
caches have far fewer than 32 cores.

Resting loses at light load, where it adds delay and saves nothing. Worth trying: rest only once the topic's recent writes
exceed the bound.

The rest has since been replaced by a beat, and a pacer for the link: see [whole-nodes](whole-nodes.md).

## Timers that fire together

An idle fleet still cost CPU, and a thread was woken about once for each bookmark. Every connection had timers of its own for bookmarks, pings and the
check for a dead peer. They now fall on a grid of 20 ms, and a connection that is awake for a bookmark makes its check then. 8,000 idle
watchers, before and after side by side, one run each on a busy machine:

| | Cores before | After | Context switches a second before | After |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 0.103 | 0.061 | 3,480 | 932 |
| HTTP/2 with TLS | 0.211 | 0.129 | 4,845 | 925 |

With 3,000 writes a second and 16,000 agents on one cache, context switches fell by a fifth, but the CPU (0.48 and 0.47 cores) did not change by more
than that machine's noise. What is left there is a wake-up for each batch from the store, and one for each delivery.
