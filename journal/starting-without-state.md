# Serving before the state has arrived

[Slices](slices.md) have since replaced the subsets and own pasts that this page describes. A large storm now [shares one past](shared-past.md) again.

## The problem

A restarted cache served nobody until it had copied everything, and every cache copied from the same three members. On 50
machines with 10 GB and twelve caches, the copy took 11 s at the members' full 2.1 GB/s. A resume, which is what stock
informers do, then walked back through history 8,192 revisions at a time, and 96% of the agents were told "too old" before it
reached them.

## Resumes

A resume needs the events since its revision and the versions that they replaced, and no state.

| Design | For | Against |
| --- | --- | --- |
| Open the feed some seconds in the past | One stream | The cache cannot know how far back before its clients come. One task decodes it all, and consistent reads wait behind it. Older clients still need a backfill |
| **Open the feed now, and fetch the past in parallel segments as clients ask** | Nobody waits for events that they do not need. Replaces the old backfill | A second kind of stream |

We built only the second. Segments are 1,000 revisions, which is what etcd sends a lagging watch in each of its ten rounds a second.
Twelve at once get the outage in one or two rounds where one watch would need eighteen for six seconds of Tidewater. Our own members send segments packed, and
compress each once for all caches (`Refill.Changes`).

That made sending resumes on from a filling cache needless, and `sightings.rs` left with `5eeb789`.

With the wait gone, a profile of the resume storm had 22% in each watcher's scan of the same events, and 15% in a second scan
for unreadable values. The first now uses the events' Bloom filters turned on their side (`history/src/search.rs`), and the second
runs only if the window holds such a value.

## Lists

| Design | What each of twelve caches fetches before its agents are served, at 10 GB | Against |
| --- | --- | --- |
| An outline of every key, then values on demand | About 300 MB of outline (estimated), then its twelfth of the values | The outline grows with the data and is sent to every cache |
| **An index by owner in the store; the cache asks for its own clients' nodes** | Its twelfth | The store decodes pods, off the write path |
| Keep the state in shared memory across the restart | Nothing | Nothing for a new machine, an upgrade of the layout or a crash that corrupts it. The [checkpoint](refill.md) that we measured gained 0.3 s |

We built the second, and neither of the others. Our first plan merged fetched objects into the shared state. At 1.5 µs for the tree and
ten postings each, that is over a second on the one writer for Tidewater. Instead each read gets a small state of its own, brought
forward by the window's events, and the shared state arrives in one piece later. So the shared state is either whole or empty.

## Figures

Tidewater on one 32-core machine, all caches killed at peak, three alternating runs, seconds.

| | Resume, agents' p99 | Last controller | Relist, agents' p99 | Last controller |
| --- | --- | --- | --- | --- |
| Released (`c5c512f`) | 1.50 to 1.95 | 1.45 to 2.00 | 1.16 to 1.28 | 3.48 to 3.77 |
| First version (`1ac14b2`) | 0.26 to 0.41 | 0.40 to 0.57 | 1.33 to 1.37 | 4.48 to 5.68 |

**The first version made relists slower.** We suspected that the copy competed with the subsets. The cause was a fair async lock
around the store's index, taken once for each node: 27 streams handed it from thread to thread. With one lock for each call
(`1047411`) we tried these, one run each:

| Variant | Agents' p50 | p99 | Last controller |
| --- | --- | --- | --- |
| **As kept** | 0.50 | 0.77 | 4.43 |
| The copy gives way to any subset, not only to a queue | 0.52 | 0.79 | 4.39 |
| And stops altogether | 0.48 | 0.75 | 4.08 |
| zstd at level -3 | 0.50 | 0.73 | 3.97 |
| 18 streams, not 9 | 0.61 | 0.75 | 4.13 |
| All of those, and values kept unpacked | 0.66 | 0.83 | 4.50 |

None differs by more than one run does from the next. The machine is out of processor time: in the first 0.8 s the caches take 10
core-seconds, the members 5.5 and the simulator 2.3. The largest items are unpacking (1.9), zstd in the members (2.5) and checking JSON (1.8).
With only three caches, each fetches a third of the data as subsets and then all of it again, so controllers that relist start later
than they did. With more caches that share falls.

## What 50 machines showed

Large: 10 GB, 15,000 writes a second, 100,000 agents on twelve caches. One run for each row, in protobuf; [many-machines](many-machines.md)
has them all, and JSON.

| Step | Resume, agents' p99, s | Relist, agents' p99, s | Write p99, ms |
| --- | --- | --- | --- |
| Backfill and subsets; the copy stops only while clients queue, and one stream never does | 5.5 | 7.6 | 225 to 313 |
| The copy is paced by how long probes take (`d40538e`) | 4.9 | 5.6 | 65 to 77 |
| The mirror has threads of its own, and the copy may stop altogether (`7c826f3`) | 3.5 | 6.3 | 68 to 73 |
| **Each agent resumes from its own past** (`233da60`) | 1.4 | 6.3 | 82 to 143 |

**We had expected the backfill to be small.** It was 170,000 events with their previous versions, 3 GB between twelve caches, because the oldest
agent decides its length. We expected 6 s of events from the outage and the bookmark interval, saw 11, and did not find out why.

| To shorten it | Why not |
| --- | --- |
| A bookmark every second | Four times the idle traffic, for a backfill that still grows with the write rate and the number of caches |
| Send previous versions only for deletions | Half the bytes at best |
| **Fetch each agent's own events** | Kept. The members send one copy of the past between all caches |

The store's index by owner now keeps each owner's events for as long as the window has them. A watch reads its own past from a tiny history
of its own, and then moves to the shared window, so the code that counts a revision's events is the same for both. Controllers still
use the backfill, and they are only as far back as the outage.

One more wrong guess: a filling cache's window had the least size, 1 GiB, since its limit follows the live data and there was none
yet. A paced copy took long enough for that to push out the events of controllers that were catching up, and up to nine of twenty had to
relist. `Split` now says how large the state will be.

## In front of etcd

A quarter of Tidewater on etcd 3.6.18, one run each on a machine that was far overloaded, so only the memory is to be trusted.

| | Resume, agents' p99, s | Relist, s | Largest member, GB |
| --- | --- | --- | --- |
| Released | 5.0 | 4.0 | 3.2 |
| Now | 0.75 | 6.0 | 1.7 |

etcd before 3.7 loads the values of a keys-only page, and each cache surveyed the range in pages of 100,000. A page is now a 32nd of the range.

## Not built

- **A cache that holds only its own clients' objects, on a filtered feed.** Every cache still applies every write and ends up with
  a whole copy. That is what limits a million agents: see [many-machines](many-machines.md).
- **Caches that exchange shares of the copy.** They do not know one another. The copy is no longer on the agents' path, but controllers wait for it.
- **State that outlives the process.** It is the one design here that would help controllers, and was not measured.
- **A refill in place of catching up with a bulk load.** A cache still refills only once the store has compacted what it needs.
