# Kinds from peers

**Result.** In front of kube-apiserver, a starting cache takes each kind's objects and past from another cache, with the replaced versions, in compressed blocks. Beside a running cache it neither lists nor replays.
Among caches that start together, one reads for all. The decision stands, and supersedes the sharing in [one replay](one-replay.md).

**At full size the replay still fell short in two storms of three** (7cebea7a). The nodes' p99 was then 53 s, and otherwise 19, against 81 and 88 before. See [where the time goes](where-the-time-goes.md#with-one-copy-and-one-past).

## The problem

[At full size](where-the-time-goes.md) the pods' past set the time, and not the copy of etcd. It came in five steps, one after the other:

| Step | 20,000 nodes, s | 300 nodes on 8 busy cores, s |
| --- | --- | --- |
| One cache replays it from kube-apiserver | 8 | 2.1 |
| That cache reads the replaced versions from etcd | 4 | 1.4 |
| The others watch it there, as clients | 1.5 | 0.7 |
| Each of them reads the replaced versions again | 2 | 1.1 |
| A second round, for the clients whose last bookmark was older than the replay | 1.2 | 0.5 |

In two storms of four the oldest third of the replay was lost, and every informer of pods relisted. And each cache listed each kind that has no [note](comparisons-in-the-store.md): six lists of 400,000 pods took 13 to 60 s.

## What is handed over

A cache gives from the kind's own history, which holds only what it would serve to a client. So one call covers a running cache, a replay, a gap from etcd, and versions that were fetched one by one.

| Part | Sent | The taker checks |
| --- | --- | --- |
| The past | Each event's version. The version that it replaced goes along only if a selector could tell the two apart | Order, range and prefix. If it has its copy, that each version written in the range is there |
| The objects | Only those that are shown otherwise than they are stored, and a digest of all keys and revisions | The digest against its own copy at that revision, and then all that it checks of a list |

| Option | Verdict |
| --- | --- |
| Each cache replays a share | kube-apiserver gives one cache three watches at once already, and is the limit. More readers add only a slow one |
| Pass the replay on before it is linked | Each taker would read etcd and fetch again. Those were the slow steps |
| A ranking of the peers, in place of a key in etcd | It needs an answer from every peer, and may pick the slow one. The first to claim is usually the quickest |
| The channel of [the stored bytes](read-once.md) | Its offer shows a right to etcd, which does not cover decrypted secrets |
| A claim for every kind | Two round trips to etcd cost more than a list or a replay of under 256 objects. Those are still read by each cache that starts with the others |

## Why it is right

- **No lost history.** Both sides follow [the rule for transfers](read-once.md). A cache that has seen its store replaced takes nothing.
- **The same form.** Both name kube-apiserver's release and gates, our release, and the kind's prefix and version. A kind with a conversion webhook, services that depend on a flag, and hidden gates have no such name.
- **The same definition.** A history passes no change of its CRD. Both histories hold the revision of the state, or that at which the past ends.
- **Rights.** The request goes through the gateway's own check, as a list and as a watch of all namespaces.
- **A peer's refusal ends nothing.** Only kube-apiserver and etcd can show that a past is gone.
- **A list after a move to another kube-apiserver is never taken from a peer,** since it is there to compare forms.

A wrong form in one cache can now reach the next one that starts. A restart of all caches cures that, and so does `--peers never`. Nothing samples the forms, because [sampling proves nothing](shown-versions.md).

## A slow or dead reader

The reader holds a request while it works, so its silence says nothing. A killed one resets the connection. A frozen one misses HTTP/2's pings for 1.5 s. One that calls itself sick during its replay releases those who wait.
Each time, one taker takes the key over and the rest wait for that. We set no deadline by the expected speed: a slow replay usually means saturated kube-apiservers, and a second one would slow them further.

## Getting the past sooner

| Change | What it removes |
| --- | --- |
| Replaced versions are read from etcd during the replay, 3,072 keys at a time | The second step, but for its last batch |
| The note records the oldest bookmark that a client may hold, and the first replay reaches back to that | The second round |
| The note vouches for replaced versions too | A fetch for each write that changed a label or a field |
| A watch within 6,000 events of a full watch cache's end goes to all kube-apiservers, and the first with 512 events wins. Any other goes to a second server after 3 s of silence | The lost third. Its four watches had each waited 1 s for one busy server, and then 4 s for another |
| A giver does not wait for its own kind to be fresh, since the past is as good | 3 and 5 s in two storms |
| A sick cache sends away reads that it has held for 1 s | The slow cache's tail: the p99 was 1.7 s after the median, where it had been 10 |

## When the replay falls short

After 30 s at 3,000 writes a second the margin is about a second, so a miss has to be cheap.

- What was read before a watch was overtaken is kept. If etcd names those changes, only the hole is fetched.
- The fetches of a long past go to whichever kube-apiserver has the fewest under way, 96 at once. They were 32 at one.
- If over a tenth of a kind would be fetched, it is listed first. That leaves only the versions that were overwritten since.
- A reader that has reached the gap keeps its takers even if it is sick, and no gap is read from over 150,000 revisions away. At 20,000 nodes that means 410 at once.

## What was measured

The row `capped` on 32 quiet cores, as medians of three runs. That build also [shares the copy](read-once.md), and still had the first race.

| | 0.7.0 | ba3a3508 | Ratio; the goal |
| --- | --- | --- | --- |
| Nodes fresh, p99, s | 17.6 (17.3 to 18.3) | 8.3 (7.4 to 9.6) | 0.47; 0.35 |
| The controller, s | 17.9 (17.1 to 17.9) | 13.5 (11.7 to 14.2) | 0.75; 0.5 |
| Write p99, ms | 122 (97 to 159) | 150 (148 to 172) | **Worse** |
| An administrator's slowest list, s | 2.0 | 3.1 | **Worse**, and not traced |

| | 0.7.0 | With peers | How |
| --- | --- | --- | --- |
| Lists and fetches at kube-apiserver, after all caches and kube-apiservers missed 5,400 writes to 20,000 pods | 16,061 | 8,563 | `compat/bench nodes -restart all -outage 15s`, three caches, def8045b, one run each |
| Objects that it listed or replayed then | 324,751 | 150,867 | The same |
| Lists of a kind, and replays of pods, beside a running cache | One each | None | `TestGatewayBesideARunningCacheNeedsNeitherAListNorAReplay` |

That machine was at a load of 300, so its times say nothing. One of the three caches was refused by the reader, which had yet to read kube-apiserver's client authorities, and fetched for itself.

The next figures are from 30 s away, with 100 nodes, 30,000 pods and 800 writes a second. Both builds ran at the same time on 32 busy cores, once, and ours had no LTO.

| | 0.7.0 | def8045b |
| --- | --- | --- |
| The replay has ended, s after the start | 1.8 | 1.5 |
| All caches have the past, s | 3.9 | 3.0 |
| Nodes fresh, p99; the controller, s | 5.0; 8.1 | 4.4; 8.2 |
| Objects that kube-apiserver listed or replayed | 85,070 | 56,774 |
| What etcd sent, in copies | 3.9 | 1.45 |
| The caches' processor time until fresh, s | 14.3 | 19.1 |

With 300 nodes on 8 saturated cores, one run after the other, our nodes took 11 to 19 s in four runs, against 7.5 and 9.5 before. Other work on the machine differed by a factor of two between runs,
and those builds had the first race, so this shows a risk and no more: where cores are short, overlapping the steps gains nothing. The changes were not timed one by one.

**What is left** is the 1.5 s from the end of that replay to the last taker: 0.5 to link it, 0.3 for the matcher on one core, and 0.7 to compress it for each taker and decode it. Each still waits for the
whole of the step before. A controller also gets no event until the whole past is there, and then takes as long again to decode it. Kinds from peers are not in the seeded simulation.

## What failed

Our first version was **worse than 0.7.0 at full size**: after 30 s away the nodes were fresh after 141 s, and after 20 s away they took as long as before. Four of our own choices did that.

| Choice | What happened | Now |
| --- | --- | --- |
| We raced every watch within 15,000 *revisions* of the end, gave the others a second server after 1.5 s, and removed the pacing, whose gain no run had shown | Leases are revisions too, and a lost watch costs its server as much as a won one. kube-apiservers counted 3.6 million objects against 1.3, and the replay brought 6,500 events a second | The kind's own events count, and the pacing is back |
| We listed a kind rather than fetch over a fiftieth of it | The list took 80 s at a saturated server, and all caches waited for it | A tenth |
| A sick reader released its takers at any stage | It was sick because the kind had stalled. The next reader read the gap again, and writes waited 10 s | Only during the replay |
| The first replay went back a sixteenth further than the note | It began beyond the end of the watch cache, and chased that end with ever longer leaps | The oldest bookmark, at most 101,000 revisions, and leaps that only double |
