# What the caches cost with no fault

**Both goals are missed.** Probes of etcd fell by 60%, and kube-apiserver no longer sends every lease to every cache. But on 32 quiet cores, in one run each, 1,000 calm nodes took 3.10 cores at 3bc84a2e and 3.27 on 0.7.0, where the direct route takes 2.23.
A reserve of idle workers saved about 7% of a cache's processor time, and was removed again.

**No figure below is from a quiet machine.** All are single runs of `compat/bench nodes -scenarios calm-haproxy` with four workers, on eight shared cores, at a load of 25 to 150. So trust the counts.
Times compare only caches that ran side by side in one cluster, whose shares of the nodes differ by a few percent. [ordinary-days](ordinary-days.md) has the quiet baselines.

## Where the time went

At 22298ec6, with 1,000 nodes, 62 writes of pods and endpoint slices and 100 of leases a second. Each figure is for all three servers of a tier.

| Each second | With caches | Directly | With caches, after the changes |
| --- | --- | --- | --- |
| Cores: caches; etcd; kube-apiservers | 0.63; 1.07; 0.84 | 0; 0.83; 0.93 | Not comparable |
| etcd: watch responses | 996 | 526 | The same as before |
| etcd: reads, of which probes | 94, 74 | 1 | 55, 29 |
| etcd: greetings (by the timers); other calls of ours | 30; 15 | 0 | 6; 15 |
| kube-apiserver: events of pods; of endpoint slices; of leases | 375; 11; **302** | 254; 2,339; 1 | 398; 11; 1 |
| The caches' wake-ups: threads that follow; that serve | 3,679; 3,189 | | See below |

The caches' profile is flat. The kernel has 39%, over half of it in switching and waking threads, tokio 9% and the allocator 5%. No function of ours has over 1%.
With 700 pod writes a second, the kind's history takes 14%, clients' connections 17%, the feed's decoding 6%, the mirror's tree 4% and packing 4%.

## Changes

| Change | Commit | Gain by itself |
| --- | --- | --- |
| A get of a lease does not put leases in use. Each kubelet gets its own once, after which every cache followed every heartbeat at kube-apiserver too | 75bde8a6 | 300 of the 500 events a second that kube-apiserver sent the caches |
| Each `/readyz` sent a probe, and each balancer asks four times a second. Now one check in 200 ms does, the others wait for the next probe, and a heartbeat is sent only if no probe was. A check is still proven by a probe that was sent after it came | 7c79b312 | 74 probes a second became 29 |
| Idle members of etcd are greeted once a second, since their sentinel shows nearly every break | 7c79b312 | 24 calls a second |
| The ends of connections and of processes are awaited, and not polled. The kinds' ticks share one beat | e014e9e0 | About 400 timers a second in each cache, by their periods |
| Idle workers are held in reserve | fe97266c and 50088e12, since removed | Below |

## The reserve

tokio wakes a second worker whenever two tasks are ready. The store avoids that by [moving tasks](write-cost.md) between two runtimes, but sockets cannot move, and a cache's storms need all their threads.
So `net/src/threads/reserve.rs` gives each idle worker a task that blocks it. A timerfd is set while the others are all busy, and lets it go. Under more than one core's load no worker is held, and the runtime is tokio's own.

Three caches of one build, side by side. Each cell has milliseconds of processor time a second, and then wake-ups.

| Patience: threads that serve; that follow | Calm: follow | Calm: serve | 600 writes a second: follow | 600 writes: serve |
| --- | --- | --- | --- | --- |
| No reserve | 82; 869 | 112; 1,060 | 193; 2,089 | 82; 1,084 |
| 0.5 ms; 3 ms | 75; 586 | 122; 916 | 172; 1,039 | 85; 753 |
| 2 ms; 10 ms | 74; 563 | 106; 662 | 167; 1,027 | 75; 623 |

**In 50088e12 only the threads that follow kept one, with 3 ms.** Among those that serve, a short patience gained nothing, and a long one would delay each crowd's event by as much. 2fb322aa has that design. With 0.5 ms for both, and 700 writes a second,
the alarm rang 200 times a second, and 2fb322aa took as long as 22298ec6 beside it.

We had guessed that half the wake-ups would be half the time. They were a tenth, probably because most of a wake-up's cost is running with cold processor caches, which the one useful wake-up still pays.
A quiet machine, whose cores really sleep, may gain more.

Two ways to hold a worker were rejected from tokio's source. In the park hook it still counts as searching, which suppresses every other wake-up. And a plain blocking task can strand the tasks that have yielded on that worker, or its LIFO slot.

**It was removed** because its safety rested on which queues of a tokio worker others can steal from, which tokio does not promise. A change there could strand the task that follows the store.
That risk, 270 lines and up to 3 ms on the path of an event were too much for 7%.

## What stands in the way

- **The direct route has little to save at this size.** kube-apiserver's watchers cost it 0.1 to 0.2 cores, and three more watches of all keys cost etcd about as much. To break even, etcd must send each write once for all caches, and leases not at all.
- **Each pod write wakes a cache twice, and is applied to two trees.** One history for both would remove perhaps a fifth. A half needs batches, which delay events.

## Batches, tried later

A later profile, with 700 pod writes a second, was as flat: the threads that serve had 36%, and those that follow 61%, of which the kernel and tokio had 18 points and both histories' own code about 6.
We had the mirror rest after each batch unless a read waited. Three caches ran side by side at 1,000 writes a second, on six cores of a busy machine, for two spans of 10 s.

| Rest | The threads that follow, ms a second | All threads |
| --- | --- | --- |
| None | 223, 227 | 316, 326 |
| 3 ms | 220, 225 | 311, 322 |
| 10 ms | 209, 211 | 307, 319 |

That is 3% for 10 ms on every event, so it was dropped. It was one `sleep` at the end of `Ingest::apply`. Each event still wakes the connection's task, and costs as much again on its way from kube-apiserver.
