# The deterministic simulation

**Problem.** The promises break in orderings that real processes reach rarely and never twice. We
want the real store and cache under thousands of fault schedules, each of which replays.
[docs/testing.md](../docs/testing.md) says what it covers and how to run it.

## Design

Only the chosen column was built, so these are judgements, not measurements.

| Question | Rejected | Chosen |
|---|---|---|
| Where to cut | At `http::Request`: faster, but no flow control, keepalive, or break inside a message | At TCP's bytes. Slow readers and half-sent revisions then need no special code |
| Scheduler | One runtime for all: it cannot kill or freeze the tasks that a server has spawned. turmoil: we wanted freezes, clock jumps and power loss with no FIN, and had our own disk | One paused tokio runtime for each process, stepped 1 to 4 ms at a time. A crash drops it; a freeze skips it |
| The truth | A watch on the store: the system would vouch for itself | Each write also puts a ledger key. The ledger settles unanswered writes, and a model replays them |
| What is stale | Older than an acknowledged write | Older than any revision that any client had seen, which is stricter |
| Which faults | All kinds in every run | A random subset for each seed, so that some runs go deep in one kind |

A seed is about 15 simulated seconds and costs 0.5 s of one core, with debug assertions on.

## What did not replay

- `tokio::sync::watch` wakes its receivers in an order drawn from tokio's own generator. Seeding that
  needs `--cfg tokio_unstable`, hence `.cargo/config.toml`. Found by reading tokio.
- hyper's `Date` header changes the length of HTTP/2 headers. The simulation sets its own.
- 5 of 200 seeds replayed alone, but not beside other seeds. I suspected h2, which expires reset
  streams by the real clock. It was tokio: a dropped runtime drops its tasks in an order that depends
  on task ids, which all threads share, and each socket's close drew a random delay. After that was
  removed, 300 of 300 replayed.
- h2's clock did show in the end: on a busy machine, a seed now and then took over five real seconds and did not replay. Pausing the process
  again and again repeated that in 4 of 6 runs. The simulation's HTTP/2 clients now remember a reset stream for a day, and no such run has failed since.

## It can fail

`SEEDS=0..100 crates/sim/sabotage/run` applies each patch to a scratch copy. The first seven rows are
from `ecf7174`, the last two from `7336d5e`.

| Planted bug | Seeds of 100 that caught it | First | As |
|---|---|---|---|
| No barrier | 98 | 0 | stale answer |
| A read joins a probe in flight | 5 | 11 | stale answer |
| Progress ahead of events | 34 | 3 | gap |
| Acknowledge before fsync | 8 | 38 | lost write |
| A leader confirms reads alone | 4 | 15 | stale answer |
| A refill published before its replay | 7 | 3 | wrong contents |
| A watcher skips trimmed events | 27 | 3 | gap |
| No recovery from an old disk | 8 | 8 | lost write (6), not fresh, store down |
| Watchers outlive a refill | 9 | 9 | wrong event |

Since `71fd4c2`, of 300 seeds: a probe that overlooks deletions is caught by 164 (gap), and an overtaken cache that keeps
its watchers by 3 (needless relist). Watchers now leave before a refill, so only one seed still caught the last row; that
patch now keeps them too, and 14 do.

Two earlier patches were not caught, because they planted no bug. One let a backfill keep events
without previous values, which only real etcd sends. The other removed one of the two things that
each make a watcher too old after a refill.

## What it found

Each now has a test of its own.

| Bug | Seeds | Fix |
|---|---|---|
| A sole voter crashes while adding a learner, then waits for a learner that is told it is no member | 2 of 1,300 | `8cff420` |
| A removed and re-added founder, with only itself in `--members`, founds a second, empty cluster | 1 of 100 | `a04f6bd`, then `90c0d81` |
| A re-added member applies its log twice, and **acknowledged writes are lost** | 10 of 3,000 | `90c0d81`, made before the run ended |
| After a power loss a learner holds the longest log, and nobody can campaign | 4 of 3,000 | `6277255` |
| Two recovering members ignore the third's pre-votes for a term that it never heard of; down for good | 2 of 10,000 | `aa6603e` |
| A member dies inside an answer that a cache pipes through, and the client gets an error that it does not retry | 1 of 10,000 | `7336d5e` |

The first 1,000 seeds, with fixed members, found nothing. Four of these six needed the operator who
changes members, and two needed more than 4,000 seeds, so the 300 in `cargo test` are a smoke test.

Three failures were the simulation's own. Seed 29261 had a reader that stopped being slow when the faults ended, but kept its
window of 8 KiB, through which no server could send 3.3 MB in time. We tried two replacements that took away such a connection's
latency (`8be2d59`, `7eb08d7`). The [independent check](earlier-checks.md#runs-of-the-simulation) found each a little weaker, so the
original test is back: a rare false failure is better than a false pass. Seeds 20000..30000 pass it today. That includes 29261,
but only because later changes to the servers changed what that seed does.

A third version leaves the network and the clients alone, and changes only the verdict. It watches each slow connection, HTTP/2's flow
control included. A late reader is excused only if its server could not have sent one more byte in any step for 10 s on end, sent no more
bookmarks than events, and the reader still lacks events. No server could then have passed on that connection, so no run that a better
server would have passed is excused. With 60% of objects large, 9 of 200 seeds were excused and one more still failed: its reader had changed from one slow
connection to another. We left that, since allowing for a reconnect would also allow for a server's waste. With this version, seed 29261 [passes on the old servers too](earlier-checks.md#tests-that-changed-since-010).

The fourth version separates the two questions that the third had answered together. *Was it late?* A reader's clock stands still in each step
in which its window is full, over all its connections. *Was any of that time wasted?* Once every server has recovered, a stream that is under way
must be full in every step until its last event. So an election or a reconnect before a backlog of 9 s now passes, and an idle step before ten
full seconds, which the third version forgot, now fails. What it gives up is that a slow reader with a large backlog no longer shortens the 10 s
that a server has to recover or to accept it again. That was the false failure itself.

With 60% of objects large and nine in ten readers slow, on seeds 200..400:

| Version | Seeds that failed | Readers given more time |
|---|---|---|
| Third | 15 | 7 |
| Fourth | 4, all among those 15 | 33 |

The four have no full window to blame. In the two that we traced, one watch of a stream was "too old" again and again, which ended the stream
each time for its neighbour. One of those runs keeps less history than one large object. The other two are readers whose lists never succeeded.

Earlier, it damaged one disk while another member had never got past
first boot: two empty disks of three, where the store waits by design. And h2 asserts, in debug builds,
that no stream is open when a connection is dropped, which an abort does on purpose; that assertion is
now off.

## The long run

```sh
SEEDS=0..10000 cargo test -p tidemark-sim promises -- --nocapture
```

| Commit | Failed | CPU time |
|---|---|---|
| `ecf7174` | 3: the last two bugs above, neither a wrong answer | 85 min |
| `7336d5e` | **0** | 87 min (8 min on 26 shared threads) |
| `1152d86` | **0** | Not recorded (5 min on 32 shared threads) |

The second covered 41.7 simulated hours: 2.8 million acknowledged writes, 3.3 million gets, pages,
streamed lists and etcd reads, 10.7 million events, 110,000 HTTP resumes and 9,757 added members. In the
median run the last client was known to be fresh 1.4 s after the faults ended. The slowest runs show
the full 10 s, because a quiet watcher may get no bookmark to prove it fresh; the checker then
confirms from the true history that it is missing nothing.

## Caches that start

A simulated store is so small that a cache has its copy within a few round trips, so few seeds met a cache without a state.
`the_promises_hold_while_caches_start` restarts all caches in half of its faults, and lets `Scan` through only one second in five.
Each planted bug was tried on seeds 0 to 59 of both tests, which is 120 runs:

| Planted bug | Runs that caught it |
| --- | --- |
| `serve-an-incomplete-state` | 116 |
| `early-event-forgets-its-past` | 54 |
| `subset-not-brought-forward` | 44 |
| `owner-index-loses-a-move` | 37 |
| `own-past-misses-a-departure` | 10 |

The other fifteen planted bugs were caught too, the rarest by two runs.

## All planted bugs

At f3b35cc every patch applied and was caught. On seeds 0 to 39 of the six tests, the rarest were `older-disk-passes` and `source-dies-during-a-join` with one run each, and
`leader-vouches-alone` with two. `outline-vouches-for-another-name` needed more: 19 of seeds 0 to 299 caught it. A cache now ignores the outline of a value that has a note of damage, so only a
misnamed first version meets that bug.

## A rollback

`the_promises_hold_after_a_rollback` lets unjudged clients write, and then puts every member back on its disk from before, while the caches keep running or sleep. The
judged clients start only then, so the checker still knows one history. They only write and read consistently, since nothing else is promised of a cache that
holds lost writes. The planted bug `older-disk-passes` is caught by 2 of its 60 seeds.

Members that move and replaced processes are simulated only [without caches](recovery.md#seeded-tests-of-these-rules).

## Etcd, restores, overrules and definitions

**Result.** Most open bugs of 0.5.0 lay where the simulation did not reach. Six new tests go there, with 320 seeds that take about 5 minutes of one core. Their first runs found two wrong answers in the new designs.

| Question | Rejected | Chosen |
|---|---|---|
| What plays etcd | A model of etcd: it would need Raft, disks and watches of its own, and their bugs | Our members behind a front that hides every extension, and gives ids by the cluster token. Its Raft index is one entry for each revision, because our log puts several commands in an entry |
| The ledger of a lost history | Booting its disks afterwards: a member sets them aside. A watch at each member: it ends when the member pauses | After each step the simulation asks each member for its revision, past the network. If that is new it opens a backup, which costs nothing until it is read at the end |
| Which history an answer is from | The cluster id: HTTP has none, and a restored etcd keeps it | Any in which it is exact. A watch or a later page inherits the candidates of what it continues, and must leave one |
| What is stale | Older than any revision seen: two histories' revisions do not compare | Older than a confirmed write of its own history, or from a history that no member has served since the read began |
| Which writes may be lost | All that an overrule lacks | Only those above a restored backup, or in a history that `resolve` has named. The operator runs that only once a member has paused, so a silent loss is never excused |

| Found | Seeds | Fix |
|---|---|---|
| [A slice that was ahead of the feed took a client past a change of definition](bugs/slice_runs_past_new_definition.md) | 2 of 80 | Its reader passes the barrier first |
| [A cache that slept through a restore of etcd served the lost history to a client of the new one](bugs/cut_off_cache_serves_lost_history.md). A model tester found it in the same minute | 1 of 60 | In front of etcd, a request that names a revision passes the barrier first |

Further seeds of the older test of bad values found [a wrong type of event](bugs/mended_object_is_modified_unseen.md) in 1 of 400. One more of those was late, and is not mended: its store kept only 16 KiB of
history, a cache was overtaken six times, and [the cache behind that one](bugs/chained_cache_waits_out_evacuation.md) served after 10.01 s.

Each planted bug was tried once, on the seeds of one test:

| Planted bug | Seeds that caught it | As |
|---|---|---|
| `resume-across-a-restore` | 12 of 60 | crossed histories |
| `resume-across-a-definition` | 43 of 80 | crossed definitions (36), wrong contents, wrong event |
| `every-kind-relists` | 38 of 80 | needless relist |
| `slice-ahead-of-the-feed` | 2 of 80 | crossed definitions |
| `rollback-outside-the-prefix` | 13 of 20 | lost write |
| `longer-log-given-up` | 25 of 60 | lost write |
| `discarded-revisions-not-skipped` | 2 of 60 | lost write: a revived history issued its revisions again |
| `write-repeated-after-a-reset` | 1 of 60 | repeated write. The simulation resets connections, and has no proxy that resets one stream |

These failures were the simulation's own:

- **A write in two histories** (4 of 300 seeds). A leader logged it and was cut off, the others proposed it again, and the leader was overruled. Each history has it once, at another revision. The checker had called that a repeat.
- **Restores that no later cache can see.** One backup was that of an etcd at revision 1. Another was taken after a bump and before any cache had renewed the note, so its restore passed for that bump. Both are
  [beyond any server](restores-of-etcd.md#what-no-server-can-tell), and the operator now takes a later backup.
- **An operator who had not read the manual.** It bumped by less than 1,000,000,000, overruled a member whose log was not the longest, and never swapped the ids once the kept history had no member left.
- **A relist in front of etcd.** A cache that loses all its connections and finds its revision compacted ends its watches with "too old". That is documented, so the checker allows it where etcd compacts.
- **A watch that its own client starves** (seed 0 of the restores of etcd). The simulated client dropped a whole stream when one of its watches was compacted, where etcd's clients end only that watch.
  The store keeps 16 KiB of history, so the first two watches, which lie outside the prefix, expired in turn, each while the other listed. The third was asked for 18 times after the faults, and the client never read as far as its cancellation.
  In a trial the client read on for 1 s, once the faults had ended. The third watch's cancellation had arrived in the same step as the first's, and the seed passed. The client now lists again and opens a new watch on the same stream, and that seed is among those that always run.

## An operator who lost time

Once a lone member [waited 2.5 s longer](bugs/former_sole_voter_serves_alone.md) at its start, seed 564 failed. That member restarted as the faults ended, and the operator had 7 s left to grow the
cluster to five. It chose a random machine for each step, most of which were no members yet, and was late by a fraction of a second. For a while it skipped its rest after asking such a machine, but that would hide a slower start.
So it always rests again, and [seed 564 fails](bugs/loosened_checks.md#what-a-second-reader-found-weaker).

## Seeds beyond the default ones, in front of etcd

Four of about 2,000 runs of the three tests with etcd failed, in seeds from 30000 on.

| Seed | Cause | Fix |
| --- | --- | --- |
| 30373 | A cache's first write of the note met a broken connection. It took that for a refusal, and tried again only after 30 s. So there was no note after a restart of etcd, and it rightly doubted. The checker saw no reading without a note | The cache pauses only after a refusal. The checker counts such readings, by the term that the cache read last |
| 30061, 30236 | A later page went to another cache, which had an excuse for its 410. The checker asked about the first cache | It asks about the one that refused |
| 30270 | A member's disk failed before its first write, and then both others crashed. The store waits for `member disk-lost` there, which the simulated operator never ran. With it, the member [ignored the order](bugs/emptied_member_ignores_disk_lost.md) | Both are mended |

The second showed once the excuse for inherited doubts was narrowed, from those of any cache to those of the caches that this one has asked. Seed 30403 had failed on an earlier commit, and no longer does. It was not traced.
