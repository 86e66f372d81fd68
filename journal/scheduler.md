# One scheduler

**Result.** `net/src/scheduler` decides who writes next, for cores, link and memory together. It replaces the cache's lanes, their running and parked states, the courtesy,
the flood limiter, the pacer's budget, its turns and its instalments. It stands, and supersedes [admission](admission.md) and points 2 to 4 of [whole-nodes](whole-nodes.md).
Its places, its order of turns and its one core for floods have since given way to [one fair queue](fair-queue.md).
It does not yet replace the refill's throttle or the members' rationing of copies and slices.

## The problem

Each of those mechanisms had its own timer and its own idea of who was in the way. A bulk answer slept in steps of 10 ms to be polite, then again for a flooded lane, and then for the link.
And the pacer had one rate for everybody: 300 clients behind a link of 1 MB/s cut it to 4 MB/s, and a near client's list went from 0.04 s to 11.

## The design

- **A turn belongs to a connection, and lasts one poll of its task.** If an answer held it, one whose stream had no window would keep a core from the others. Given back at the end
  of the poll, it cannot leak, and all of a connection's watchers write together.
- **Few turns are out at once,** one fewer than there are threads. Large answers then never fill the runtime's queue, so handshakes and small reads pass them without any rule.
- **One weighted queue serves cores and link.** A turn on loopback needs a core, one on the link needs both, and a small one on loopback needs neither and never comes here.
- **Memory is a count of places.** An answer that waits for its reader simply asks for no turn, so the states "running" and "parked" are gone.

## Whose link is full?

| Option | Why not |
| --- | --- |
| A rate for each source network | A fleet has dozens of networks behind our one link. Each would start at full speed, and classes would be fair only within one |
| Slow down only if the probes to the store are late too | A cache beside its store has them on loopback, and would never be paced |
| Count each address once among the witnesses | It passes the test, whose far clients share an address, and no real site |
| **An address that is on time while the majority stays late is not paced** | A queue on our link delays everybody, so one timely acknowledgement clears us for that address |

These were judged by reasoning, and only the last was built. A queue that is just beginning lets a few samples through on time, so it takes two late steps in a row.

## A quiet crowd

Writing at once whenever a watcher has not written for one period would put a whole crowd in step with its events, and 2,667 writes at once delay everybody's own events. So only a connection
whose crowds have been quiet for a second writes at once. Nodes' services, at 2.2 changes a second, are that quiet before a ninth of their changes.

## What it gains

It landed in one commit with the watcher as plain data (3c90040), so [own-http2](own-http2.md) has the units of both together. The scheduler's own share of those is unmeasured.

At first, shared and bulk answers kept an eighth of the cores however many small reads waited. On one machine with three caches, a relist of the nodes' own pods then took 2.8 to 3.1 s,
hardly less than c3b6403's 2.9 to 5.4 (b728b74, three alternating runs). They now keep one core (5eec819). [Performance](../docs/performance.md) has the result.

The simulation now has remote crowds that take gzip. Of its 40 seeds, 19 catch a turn that wakes nobody, and 38 an event that is compressed against the wrong bytes.
Our first planted bug for that was never reached, because within one write a bookmark comes only after the events. The search for the link's speed has only its own model, in `scheduler/tests.rs`.
