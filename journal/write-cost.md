# What a write costs

[rounds](rounds.md) supersedes the choice to leave gathering off.

**Result.** With `--commit-delay 2ms`, which is not the default, and 3,000 writes of 5 KB a second, three members take 2.4 to 2.5 cores where c3b6403 took 4.2 to 4.3: 0.57 of it. The goal was
half, with no worse p99, and both parts are missed: p99 is 6.9 to 8.4 ms, against 5.4 to 6.0. In one restart storm it was no worse. This
supersedes the choice of three threads in [write-path](write-path.md).

**Problem.** A member slept five to seven times for each write, and in a virtual machine each sleep costs roughly 40 to 150 µs, with the cold
caches that follow it. Nearly every second write had a round of its own: appends, three syncs, answers, a commit, and a hand-over
to the applier and to the feed. The profile had no peak but switching threads.

**Method.** An idle machine of the slow kind with 32 cores, and one disk for all members. 50,000 pods, three caches and 50 agents, with every
answer checked and Poisson arrivals. Phases took 5 s at 3,000 a second, 3 s at 15,000, and 1 or 2 s with writers that each wait for their answer. That
is short, so **a p99 is good to about 1 ms**, and cores to about 0.15. The variants are switches of 47a3823 unless noted.

## Each change

Each row adds one change to the row above. Several figures are several runs.

| At 3,000 a second | Cores | p50, ms | p99, ms |
|---|---|---|---|
| c3b6403 | 4.20, 4.26, 4.30 | 2.3, 2.2, 2.3 | 6.0, 5.4, 5.8 |
| No answer to a message that only commits (0854578), with the new HTTP/2 server and the other changes of that hour | 4.09 | 2.3 | 5.7 |
| Raft's thread applies a few small writes itself (90d1c9f) | 3.92 | 2.2 | 5.1 |
| The next round gathers while one is under way | 3.06 | 2.7 | 6.6 |
| **One serving thread**, and a follower's commands sent with its answer, which changes nothing | 2.48, 2.40 | 3.1, 3.1 | 6.9, 8.4 |

| Cores; p99 in ms; writes a second | c3b6403 | Without gathering, on three threads | With gathering, on one thread |
|---|---|---|---|
| 15,000 a second | 7.9 to 8.1; 9.5 to 12.5 | 8.0; 9.7 | 6.0, 6.1; 10.8, 12.1 |
| 1 writer | 1.8 to 2.4; 3.7 to 5.2; 590 to 690 | 2.2; 4.2; 720 | 2.0, 1.7; 4.2, 3.1; 670, 650 |
| 16 writers | 5.5 to 5.9; 5.0 to 6.0; 6,300 to 6,600 | 4.7; 4.8; 6,400 | 2.7, 2.7; 6.3, 5.9; **4,800, 5,200** |
| 256 writers | 10.7 to 11.1; 16.1 to 17.0; 30,000 to 32,000 | 11.7; 14.9; 33,000 | 9.5, 9.7; 16.2, 16.1; 31,000 |
| Tidewater at 0.4 of its size and 3,000 writes: steady | 4.3, 4.4; 7.1, 5.6 | | 2.7; 6.5 |
| The same, while all caches restart | 4.8, 4.6; 30, 39 | | 3.4; 28 |

**Gathering is a trade.** It saves 0.9 cores, adds 0.5 ms to the median, and costs 4 to 16 writers that wait for their answers a fifth of
their rate. It was on at first (7ac6899), since Tidewater's writers are thousands that do not wait for each other. But Tidewater's write to event then had a p99
of 7.6 to 8.7 ms against 6.4 to 9.4, and nobody should be slower after an upgrade to save a third of a core on each member. So it is off, and `--commit-delay 2ms` turns it on.

**One thread** sleeps 5,700 times a second where three sleep 19,500, because tokio wakes a second worker whenever two tasks are ready or one
comes from another thread. It wrote as fast as three. But a store that serves readers itself needs more, and Raft must not queue behind them. So
connections and watches move to `--threads` others for half a second whenever the first thread has hardly slept for 20 ms. That move came after the
table, whose last row is `--threads 1`. It has been run only on a machine with a load of over 100, so the rows for 15,000 a second and for 256 writers, where
it should set in, want measuring again.

## Tried and dropped

| Idea | Cores | p99, ms | 16 writers, a second |
|---|---|---|---|
| Rounds 2 ms apart, while the leader has lately seen as many commands under way (9938977), on two threads | 2.3, 2.6 | 7.8, 11.1 | 4,100, 3,900 |
| The same on one thread | 2.2 | 10.1 | 3,400 |
| The same, 4 ms apart (9938977 itself, in an earlier sitting) | 1.8 | 9.6 | 4,500 |
| The same, 1 ms apart, on two threads | 3.0 | 8.3 | 4,200 |
| A follower sends its commands with its answer to an append (4c777c9), on three threads | 3.08, against 3.06 | 6.7 | 4,700, against 5,200 |
| Two threads | 3.0, 3.0, 3.1 | 6.8 to 8.3 | 4,400 to 5,100 |

So half is within reach, at 2 to 4 ms more of p99. I expected the first idea to spare writers that wait for their answers, since it stopped
waiting once all had come. It did not: their way round took longer than the interval, so they never were all there. To the leader, 16 such writers look like
6,000 independent writes a second.

## What is left

Of the 2.45 cores, the serving thread has 1.4, the log 0.4, the feeds 0.4, and packing and indexing 0.35. The floor is 0.55.

- A sync sleeps twice, and its thread is woken once more. That is now nearly half of all sleeps.
- Members still receive from each other through tonic and h2. A plain framing would spare perhaps a tenth of the serving thread, and no wake-up.
- A feed's threads wake twice for each round.
