# Five minutes of history

**Result.** At 3,000 writes of 5 KB a second, the default 2 GiB of history last 340 s where they lasted 124. A wide reader that is too far back gets its 410 before any event is fetched.
Both came with 1036b5df. The first also needs a value to be packed before it enters history, which members do since fe94f653.

## The problem

History and windows counted each replaced value at its full length, although it was held packed. So a member compacted while its history took about a third of its limit, and every agent
relisted after two minutes. A restarted cache fetched events for a controller until its window was full, which is 1 GB, and only then said 410.

## What an event counts for

| | Bytes counted for a write | 2 GiB last, s |
| --- | --- | --- |
| The unpacked length | 5,770 | 124 |
| The size as held when the event is made, with values packed up to a second later | 3,800 to 4,500 | about 175 |
| **The same, with values packed before they are applied** | 2,090 | 340 |

We expected the second row to be enough. Probably the busiest keys are overwritten before the packer gets to them. An event keeps the size that it was made with, because a window has to subtract what it added.
A member's resident memory grew by 2,470 bytes for each write, and a cache's by 1,860, so the count is now within a fifth of the truth.

A value counts for at least an eighth of its length. Without that, a history of values that pack to almost nothing could take hours to unpack.
The limit on a slow list, and the estimate of a transaction's work, still go by unpacked lengths.

**Real pods pack less well,** to between a half and a third. By calculation 2 GiB then last 215 to 290 s, so such a store needs `--history-bytes 3GiB` at this write rate. We kept the default, because the documented
memory of a member rests on it.

`long-outage` ran once, with one member, one cache and 100,000 pods, on a machine with a load of over 200. None of the 8,000 agents relisted, and the two controllers were fresh after 3 s with a new list.
The run does not count as valid, since the starved member committed only 86% of the writes.

## Refusing a past unfetched

| Option | Why not, or why |
| --- | --- |
| Extrapolate from the first segments | A burst of large values just before the restart would refuse readers that fit. Not built |
| **Ask the store once** (`Refill.MeasurePast`) | Each event now holds its own size, so a member adds them up without reading a record. The same answer decides on [a shared past](shared-past.md) |

A past is refused if it would take more than seven eighths of the window, or if it has more events than there are keys, and more than 100,000. A list is then the shorter way. With etcd, a cache or a
member of 0.5.0 upstream there is no measurement, and the cache finds out by fetching.
