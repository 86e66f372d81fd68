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
hardly less than c3b6403's 2.9 to 5.4 (b728b74, three alternating runs). They now keep one core (5eec819). [Performance](figures-of-0.5.0.md) has the result.

The simulation now has remote crowds that take gzip. Of its 40 seeds, 19 catch a turn that wakes nobody, and 38 an event that is compressed against the wrong bytes.
Our first planted bug for that was never reached, because within one write a bookmark comes only after the events. The search for the link's speed has only its own model, in `scheduler/tests.rs`.

## The rules in 0.6.0

[The manual](../docs/limits.md#overload) has the limits of the classes Small, Medium, Shared and Bulk. An answer of 256 KiB or more is Shared once eight connections have lately read from the same key. Crowds have the weight 3.

- An object that is tested and does not match counts as 64 bytes, so a scan has a class although it returns nothing.
- Answers are produced and written in *turns* of about a millisecond. A turn is charged its time and its bytes. Classes and priorities that compete get turns in proportion to the product of their weights.
- A connection is *busy* if it has asked for over 1 MiB of small answers in 16 s, at 8 KiB or more for each, while the cache's threads are over 10 ms behind. Those answers then take Medium's turns, and while 64 wait for their first, the connection's further requests wait unparsed.
- Medium answers leave one core free. Shared and Bulk ones leave one for each waiting read of one name or node, but keep at least one.
- Clients that read the same large answer without gzip share its rendering, so the one in front pauses for those close behind. That costs it at most 100 ms, and 2 s for each GB.
- An answer whose objects are over 256 KiB counts as several, one for each 256 KiB.
- One client has at most three quarters of what its kind may have under way. Other kinds and priorities share an eighth more, so they do not wait for the end of slow readers' answers.
- New requests get 429 at once when their part of the queue is full, or when it has stood for the time above and they would time out. `Retry-After` is spread over the time that the queue would take, from 3 to 30 s.

A cache keeps its link from queueing, so that its own probes and feed stay on time, and so do small answers and small watchers.

- Writes of 8 KiB or more, and all writes of a crowd, wait for their share of the link. A crowd's changes then come later, in larger batches.
- The cache finds the link's speed from TCP's acknowledgements. It slows down when three quarters of the connections that it samples are 8 ms late, if they are at least four.
- An address that is on time while the others stay late is not slowed with them, because the congested link is then theirs.
- These are not paced: clients on loopback, including those behind a proxy on the cache's own machine; the etcd API; and requests that are passed on to kube-apiserver.
