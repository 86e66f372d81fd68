# Counting who uses a cache

**Result.** Every request is counted, all the time, in a table of its thread's own. Users are counted within *activities*: the same groups, user agent, verb and resource. Totals are exact,
and only small users lose their names. It takes about 1% of a cache's processor time. This decision stands.

## The problem

`tidemark top` must find an add-on among 100,000 nodes, in memory that does not grow with them. It must cost next to nothing while 144,000 watches open in a second on all threads.

## Options

Only the last was built. The others fail on paper.

| Option | Verdict |
| --- | --- |
| A metric for each user | The series grow with the fleet |
| One table of heavy hitters, keyed by user, user agent and resource | An add-on with each node's own certificate is 8,000 small keys, and none survives |
| One such table for each column | Four updates for each request, and it cannot say what a given user reads |
| Count only while `top` is running | It is free, but the flood that raised the alert may be over, and a client that lists each minute is missed |
| Heavy hitters among the users of each activity | Chosen. A fleet is 18 activities. One update finds both the program on every node and the one user who changes its user agent |

The users of an activity are kept by Space-Saving with 32 places. A user whose rank is mostly inherited is not named, or each report would show 32 nodes that only came last.

Counts that can be evicted do not subtract, so the command cannot take the difference of two reports. The cache keeps 150 summaries of 2 s, of at most 1,536 rows each, and sums those.
For the same reason open watches are not a running count. Each has an entry of 32 bytes, and a report walks them off the serving threads.

A request goes to the table when its answer begins, and then once in each period or for each 64 KiB. So most events of a busy watch only add to the watch's own counter.

## What it costs

These are from 47fc8db4 with no LTO, on 16 cleared cores of a busy machine. `cargo run --release -p tidemark-clients --example meter_cost` opens 144,000 watches on 16 threads. Three runs gave:

| | For each watch | In all |
| --- | --- | --- |
| Opening | 446 to 488 ns | 0.07 core-seconds |
| An event | 24 to 27 ns | |
| An event that goes to the table | 120 to 126 ns | |
| Closing | 121 to 134 ns | 0.02 core-seconds |
| One report | 66 to 77 ns | 10 ms |
| Memory | 208 bytes and the user's name | 37 MB |

The first runs said 3.6 µs for opening. That was the C library's allocator, which the servers do not use.

In `tidemark bench nodes --scale 0.15`, perf put 0.8 to 1.6% of each cache's samples in the counting's own functions, and 1.0% over all nine processes. That leaves out their allocations and the reads of the clock.
While 800 looping listers took 6 GB/s from one cache that shared four cores with its stores, and waited up to 7 s each, `tidemark top` took 22 to 50 ms.
