# Earlier independent checks

[The last check of 0.6.0](independent-check.md) came after all of these. It also settles the lease that ended early, and reviews the corrected rules.

The simulation and `tidemark bench` were written alongside the servers, and could share their
misreadings. [`audit/`](../audit/README.md) was written by a model that wrote none of that code, from
the five promises and the docs, in another language, on other people's clients.
[PROMISES.md](../audit/PROMISES.md) lists what it covers and what it does not.

**No audit run on unaltered code gave a wrong answer, lost a write or failed porcupine. That did not make the code
right:** [code reviews](reviews.md) found wrong answers and lost writes that these runs had not. Two seeds of
[the simulation](#runs-of-the-simulation) failed: one by the test's fault, and one by a bug, since fixed, that left the
store down. Two sentences of the docs were wrong, and checks by hand found [smaller faults](#by-hand). At `e6f41db`, the last
commit checked in full, every run passed. Two changes to the simulation's slow readers were found a little weaker, and are undone. Every run is below; none was repeated to make it pass.

That paragraph, and the sections from [Runs on ten machines](#runs-on-ten-machines) on, are about 0.1.0.
[The check of 0.2.0](#the-check-of-020) was made by another model that wrote none of the servers, apart from one fix that it names.
[That of 0.3.0](#the-check-of-030) was made by a third, which wrote none of them at all.
[That of 0.4.0](#the-check-of-040) was made by a fourth, which wrote only the fix of three lines that it names.
[That of 0.6.0](#the-check-of-060) used other loads than the audit, and found two wrong answers.
[That of caches in a managed cluster](#the-check-of-caches-in-a-managed-cluster) found a wrong list and a stranded watch.

## Design

The checker needs the store's true history.

| Source | Verdict |
|---|---|
| Acknowledged writes alone | Has holes: writes of unknown outcome, and lease expiries |
| Reading old revisions back at the end | Rules out compaction, which is a fault worth having |
| A watch of all keys on every member | Chosen. It comes from the system under test, so a model must explain each revision by exactly one write that was sent |

Porcupine runs on each key apart, since it keeps a bit for every request in every state that it visits.
That cannot see a wrong order across keys, so revisions are also checked against real time. Neither
alternative was built.

## The check of 0.6.0

**No run lost a confirmed write. Two bugs gave wrong answers, and one a needless 410. All three are fixed:**
[a cut-off cache after a restore of etcd](bugs/cut_off_cache_serves_lost_history.md), [a slice after a change of collections](bugs/outdated_read_spoils_slice.md), and [a resume during one](bugs/resume_during_apply_expires.md).
The checker wrote none of the servers but these three fixes, which nobody else has read. Its loads are those of earlier model testers, adapted, and one new one. They are not in this repository.

### What was checked, and how

| Promise | Check |
|---|---|
| The five promises; a write takes effect once; no lease ends early; a lock has one holder | Every answer is held against the history that watches on the members saw, and that history against the writers' answers |
| Members give up no confirmed write unasked, and `resolve` keeps the history that was named | Each new history's first state must hold all that its parent had confirmed, unless the operator discarded that. After an overrule it must hold what its member had served |
| Caches and edges follow the kept history, and no client mixes two | No watch or page crosses histories. While two can serve, an answer must include all that its own has shown. Afterwards every cache must serve the kept one |
| A restore holds all that was confirmed before the backup, and refuses older revisions | As in the second and third rows |
| After a restore of etcd, with or without a bump, no revision names two states for a client | The new load. Each client keeps a state, which must be the store's at that revision in one era. Some come back late, once the store has passed their revision again. Caches run, are paused, or start later |
| No fault of etcd passes for a restore | No cache may log that verdict |
| Running caches and edges refuse members whose disks have all gone back | No consistent read and no write may succeed through them |
| `import` keeps all that a lone store confirmed, and stops it | Writers go on. The cluster must begin with the lone store's last state |
| `collections apply` and the upgrade from 0.5.0 make no informer list again | A 410 for a recent revision that a client was given fails the run, unless that revision has several events |

### Runs

On 32 cores with a load average of 50 to 350, so no time was judged. "First" is `674af6be`, and "between" is a debug build with the first two fixes.

| Build | Run | Answered writes | Result |
|---|---|---|---|
| First | 3 and 5 members with caches and edges: 21 overrules, 12 of them beside a serving majority. Each side was kept 9 times. 7 restores | 49,230 | Pass, after mistakes A and B |
| First | 2 to 6 members, struck inside 22 overrules, 12 restores and 18 changes of members | 10,465 | Pass, after mistake C |
| First | An import, and 2 rollbacks of all disks | 6,193 | Pass |
| First | 6 restores of etcd, 3 of them without the manual's bump | 8,405 | **The cut-off cache** |
| First | 5 more in front of kube-apiserver | 4,239 | Pass |
| First | 4 restores of etcd by the manual, under faults; and faults of etcd with compactions | 35,457 | No wrong answer, and no false alarm. Both runs failed for [needless refusals](#what-else-showed) |
| First | HAProxy in `mode http`, rolling restarts and `collections apply`, twice | 27,338 | **The slice,** and [writes that gRPC resent](#what-else-showed) |
| First | Upgrades from 0.5.0: plain, with faults, and on etcd | 46,252 | Pass, but for 8 reads below the first revision at caches of 0.5.0 |
| Between | The failed run of restores again, with its seed; 2 rollbacks; 28 faults around a gateway; `apply` every 2 s | 36,121 | Pass |
| Between | etcd behind caches behind HAProxy, with locks and `apply` | 30,361 | No wrong answer. A cache with that proxy as its upstream refused it and exited, which failed the run |
| `03af7bed` | All of the above but compactions of etcd, and the upgrade with faults, in 12 runs: 23 overrules, 10 restores of the store and 7 of etcd | 138,766 | 9 pass. **The needless 410** failed two, and mistake D one |
| `03af7bed` | `scripts/upgrade` from 0.5.0 | 45,246 | 3 of 3 pass |
| `b0a56ad6` | The two that had met the 410, with their seed; overrules; both upgrades | 103,513 | 5 of 5 pass |

| Mistake of the check | Now |
|---|---|
| A. Its operator wiped a member, kept the history that had then lost most disks, and did not overrule. That run was stopped unjudged | It keeps the other history there |
| B. It demanded that an overrule's first state is one of the old history. But the member's log may end in writes that the others never committed | Beyond what that member had served, any value that a client sent counts. The same record passes |
| C. It took a history's id for 16 digits, and leading zeroes are not printed. So it never ended one pause | It takes shorter ids |
| D. It newly judged locks in front of etcd, also at caches of 0.5.0, whose header does not say when the lock was had | Only at upgraded caches. The same record passes |

### What else showed

- **A Go client that itself dials HAProxy in `mode http` [can write twice](bugs/proxy_refusal_repeats_write.md).** The check excuses a repeat only if the client's library reported that it had resent that write. No cache repeated one.
- **A cache that has started over in front of etcd refuses revisions before its new copy, and watches from the future.** That follows a restore, or a loss of all connections during which etcd compacted. The manual says so, and the checker still fails it.
- `tidemark_cache_revisions_refused` is 1 for up to 2 s while a new connection to etcd is unchecked. Its alert waits 30 s.
- After a rollback of all disks, `tidemark status` says that the members serve another history, but not what ends that.

### What was left out

TLS and rights outside the gateway; power cuts that lose unsynced data; an overrule with a low `--revision`; three histories at once, and reversing a choice; a restore of etcd from a backup without the note; etcd before 3.7;
changes of definition that must expire a resume; tenants and `collections move`; damaged values; the upgrade of a gateway. The simulation and the bugs' scripts cover several of these.

## The check of 0.4.0

**On the final servers, `a313cb3`, no run gave a wrong answer or lost a write. Two runs were reported as failed, both by the audit's own mistakes.**
Before that the audit found one bug, a missing bookmark on edges, which is fixed. Cases [tried by hand](#new-cases-by-hand) still get wrong answers in odd set-ups.

### What the audit gained

| Addition | Why in this way |
|---|---|
| `strays`: a member comes back as an empty cluster of its own, and the good ones then freeze or die while caches and edges restart | The stray sits behind the member's proxy, so servers meet it and clients do not. A client's own write to a stray would be rightly lost. 0.3.0 fails this as `durable` (2,782 times), `fresh` (85,660) and `snapshot` (13,427), among others |
| `edges-tls`: the edges serve TLS | Without kube-apiserver, the new HTTP/2 server was audited only in plain text |

### Runs

On a machine of 32 cores with a load average of 20 to 440. "Earlier" is a build from a few minutes before `533ef9f`, whose commit was not noted.

| Commit | Run | Acknowledged writes | Reads | Events | Result |
|---|---|---|---|---|---|
| Earlier | long, seed 51: `disks`, `processes`, `edges` | 128,277 | 258,197 | 4,547,160 | 3 of 3 pass |
| Earlier | long, seed 51: `edges-tls`, `strays` | 147,625 | 363,852 | 4,906,978 | Both fail by **the bug**; `strays` also by mistake A |
| Earlier | Seven machines, 300 s, 28 power losses | 149,116 | 246,900 | 5,924,732 | Fails by **the bug** |
| `533ef9f` | long, seed 52: `strays` | 53,376 | 129,547 | 1,422,016 | Fails by **the bug** and mistake A |
| `533ef9f` | Upgrades from 0.3.0, seed 52 | 27,725 | 46,022 | 548,122 | 3 of 3 pass |
| `12733cc` | long, seed 53; the counts are of those that pass | 699,687 | 1,478,067 | 20,739,573 | 19 of 22 pass; mistake B |
| `12733cc` | The three of those with kube-apiserver, with B mended | 94,892 | 82,083 | 913,237 | 3 of 3 pass. So does the short set |
| `a313cb3` | long, seed 61 | 898,783 | 1,765,550 | 24,657,473 | 21 of 22 pass; mistake C. That record passes with C mended |
| `a313cb3` | Upgrades from 0.3.0, seed 61 | 41,753 | 76,284 | 767,527 | 3 of 3 pass |
| `a313cb3` | Seven machines, 330 s, 32 power losses | 161,100 | 274,796 | 6,272,329 | Fails once, by mistake D |
| `a313cb3` | The first 190 s of the same faults, with D mended: 19 power losses | 94,726 | 157,150 | 3,727,635 | pass |

All five simulations, `random_faults` and `random_members` pass seeds 70000..70100 at `12733cc`, and 71000..71200 at `a313cb3`.
With C and D mended, three short scenarios pass at `a313cb3`, and all 45 planted faults are caught in their records.

The seven machines were three members, a full cache, two edges and a client. Of the 51 power losses at `a313cb3`, 23 hit all members, 14 one, 8 the cache and 6 an edge.
There were also 9 partitions and 8 pauses. Disks and links were not slowed this time. No log of the run of 330 s mentions a torn tail, so that path still rests on the simulation.

### What failed

**The bug: an edge that dropped a slice ended its watches with no bookmark.** It showed whenever the full caches that an edge follows restarted. No event was lost, but a quiet
client resumed from further back than it had to. It came with `dbef877`. The auditor fixed it, with a test that failed first.

| Mistake | Cause | Now |
|---|---|---|
| A | `strays` had no readers of shards, so it was inconclusive. At first its stray also heard the others before it had founded a cluster, and then waited for them | It has those readers, and most strays start unheard |
| B | The witnesses' range ended before the new key `tidemark_defaults_registry`, so the history had a hole. In the one store that was opened, that key's revision was the missing one | They watch to the end of the keys |
| C | A starting cache waited a second for a resume point, and then listed at a revision of several events, as the docs say. The check took the next revision for a resume point, but that one had several events for the list too | The cache must have reached a real one. **This demands less than before, and nobody else has read it yet** |
| D | client-go met broken JSON just after the load had ended. The audit breaks a watch by dropping bytes and giving an error. Go's decoder can ignore that error and read on, and once the load had ended it got the bytes after the hole | A broken connection stays broken. The bytes were not recorded, so the evidence is the moment, and a small trial of the old code that gave the same message |

### New cases by hand

| Kind | Tried | Still wrong at `a313cb3` |
|---|---|---|
| A stray named twice | Nine lists of addresses, on caches and edges, with the good members running and frozen | `--upstream` names one good member, and twice a cache that follows a stray. A starting cache or edge can then follow the stray, even while the member runs. It listed 1 pod, where the cluster had 10 |
| Wrong prefixes | 21 spellings | Only the documented case: a prefix with keys and no objects |
| Valid JSON that is no pod | 34 values over a node's pod, on a cache and an edge, also after compaction and a restart | JSON with no `kind`, such as `{"error":"timeout"}`, is served as a pod with no node. Another kind with labels or a `status.phase`, or a value that only names another `apiVersion` or name, leaves its node's list with no error. A label whose value is no string drops out of selectors |

A number as `spec.nodeName` also hid a pod from its node. `f2f2c3d` fixed that.

### Tests that changed since 0.3.0

Only these were read.

| Test | Finding |
|---|---|
| `bad_values.rs` | Stricter: the list of the damaged pod's node must fail, where it had to be empty |
| `selectors.rs` | As strict. A damaged value with no past no longer matches `spec.nodeName=`, which is the new rule |
| `lists.rs` | The same assertions. One pod named another namespace than its key, which is now a bad value |
| `formats.rs` | Stricter: a third fixture, and no file of format 2 may be added to |
| `object_model.rs`, `objects.rs` | As strict. What the model no longer serves, the decoder must now refuse |
| `3303de9`: the client of the waiting lists waits for its pings | The same load and assertions |
| `a313cb3`: the tests' stray is cut off from its old cluster | The same assertions. A stray that hears that cluster is left to the audit's `strays` |

## The check of 0.3.0

**On the final servers, `6b84826`, every run passed.** Before that the audit found two bugs in edges, both fixed: events of one revision
in the wrong order, and a needless relist. One failure was the checker's own mistake. No run lost a write. Every long run is below, with its verdict at the time.

### What the audit gained

| Addition | Why in this way |
|---|---|
| Three edges: with the defaults, behind full caches with little memory, and tied to one member | Each has a way of its own to go wrong. Only the second showed bug 2 |
| Readers that ask for a new shard each time | The audit has three nodes and few keys, so an edge soon holds every other slice and joins nothing. With random bounds a join is always under way |
| An edge's busiest source is killed behind a slow link, and streams are torn inside messages | Timing a kill by the clock would seldom hit a join. A run is inconclusive unless some join was answered across such a death |
| 24 machines, each with four stock clients on one HTTP/2 connection with gzip | A cache shares blocks and paces writes only for some 32 watchers of one collection, which no earlier client reached |
| Two kube-apiservers, on etcd or the store, with three caches in front | The audit used to need a store to itself. Witnesses now mark the revisions of other writers, so the same checks apply. A second checker would have repeated most of the first |
| Pods stored with no defaults, each version read from kube-apiserver at its revision | A model of the defaults could share a misreading with the cache. kube-apiserver is the definition |
| Role bindings that are taken away under load | The binding is handed to a stand-in, and the ban begins once every kube-apiserver allows that one. A 403 alone could come from a server that has just started |

### Can the new checks fail?

Ten bugs were built into real servers, and each was given the short `edges` or `gateway` scenario. Two passed at first, and a third showed only in a check that was added for it.

| Bug | Caught as |
|---|---|
| An object is lost as it moves between slices | `snapshot` (5 times), `stream` (4) |
| A join is cut at the wrong revision | `stream` (6) |
| Progress runs ahead of a slice | `snapshot` (1,432), `stream` (320), `fresh` (261) and others |
| An edge skips the gap between two streams | `snapshot` (3,063), `stream` (167), `linearizable` (31) |
| A join whose source dies is not asked for again | **Missed:** its reader only timed out, as many do during faults. A run now ends by tearing streams, and the last 500 shards must then be answered: `conduct` (11) |
| A cache applies RBAC with no proof of freshness | `rights` (5) |
| A consistent read does not wait for versions to be shown | `fresh` (60), `linearizable` (1) |
| A pod is served as it is stored | `shown` (1,406) |
| A write is sent to kube-apiserver twice | **Missed:** no fault broke a connection after kube-apiserver had acted. With `tearAnswers`: `durable` (7), `linearizable` (7) |
| A crowd's block refers back to the wrong event | `conduct` (62 on edges, 65 in front of kube-apiserver). client-go takes damaged gzip for a broken connection, and recovers |

CI also plants 45 faults in three sound records, and each is caught.

### Runs

On a machine of 32 cores with a load average of up to 230. Short runs made while the audit was being written are listed only for the scenario that failed.

| Commit | Run | Acknowledged writes | Reads | Events | Result |
|---|---|---|---|---|---|
| `46da424` to `8a3eaa6` | short `edges`, seed 1, four times | | | | 3 of 4 fail by **bug 2**, the first also by **bug 1** |
| `9979731` | long, seed 31, edges and gateways | 274,555 | 532,975 | 6,326,075 | 5 of 6 pass; **bug 2** |
| `273b2bb` | long, seed 32, in part | 618,782 | 1,190,244 | 19,449,122 | 10 of 10 pass |
| `9d9ce24` | Upgrades from 0.2.0, seed 33 | 39,328 | 73,660 | 817,303 | 3 of 3 pass |
| `9d9ce24` | long, seed 33, in part | 440,516 | 897,564 | 12,876,437 | 8 of 9 pass; the checker's mistake |
| `2af331d` | long, seed 34, in part | 554,978 | 1,162,056 | 18,605,988 | 9 of 9 pass |
| `6b84826` | long, seed 41 | 1,222,803 | 2,477,059 | 34,976,176 | 20 of 20 pass |
| `6b84826` | Seven machines, 290 s | 200,472 | 340,185 | 8,539,249 | pass |

In the last long run, client-go delivered 12.8 million of those events. Edges answered 23,594 joins, 47 of them across their source's death. In front of
kube-apiserver, 81,578 versions were compared, and none of 24,383 reads during a ban was served.

The seven machines were three members, a full cache, two edges and a client. There were 27 power losses (7 of all members, 7 of one, 6 of the cache,
7 of an edge) and 8 partitions (5 one-way, from the members to an edge). The members' disks were held to 1,000 operations a second, and the cache to 300 Mbit/s with 100 MiB to copy.
The cache gave 503 answers before its copy was done, and the edges answered 12,863 joins. No log mentions a torn tail, so that path still rests on the simulation.
No kube-apiserver took part, so power loss in front of one is not checked.

| Commit | Seeds of each of the simulation's three tests | Seeds of `random_faults` and `random_members` |
|---|---|---|
| `2af331d` | 60000..60400 pass | 60000..60300 pass |
| `6b84826` | 61000..62000 pass: 12 simulated hours, 917,651 acknowledged writes | 61000..62000 pass |

### What failed

**Bug 1: an edge reordered the events of one revision.** After it had lost its stream, it merged the pasts of overlapping slices wrongly. No event was lost,
and revisions stayed in order. The simulation found it at the same time. Fixed in `5b5f109`.

**Bug 2: an edge behind full caches said "too old" needlessly.** A full cache fetches older events for its own watchers, but did not for the slices that it serves.
So it refused whatever lay before its own start. Fixed in `4f02b9b`.

**The checker's mistake.** All members died while a starting cache stood at a revision of several events, so a watch ended with no bookmark, as the docs say.
The check held that against the cache, because another watch there had gone further. But that one had been served from its slice's past, which comes straight from
the store; readers of the feed passed the revision 2.5 s later. Since `2af331d`, a watch that may have joined a starting cache after the write is no proof.
The saved record then passes. Another model read the change and accepted it.

### The rule behind seed 29261

`f490038` stops a slow reader's clock while its window is full, and fails it for any idle step on a stream that is under way. The checker accepts it as right.
Other clients have the same 10 s as before, and no check of contents, order or freshness changed. It is stricter about idle steps, and less strict in two ways:

- A slow reader's server may take 10 s to recover or to accept it again, on top of the backlog. That is what every other client is allowed.
- Full windows are added up across connections. So a reader that is cut off again and again inside its initial state is excused. Promise 5 allows such a cut.

In the 4,200 seeds above, it excused no reader.

### Tests that changed since 0.2.0

The checker read every change that removed a line from a test, apart from unit tests that share a file with their code.

| Change | Finding |
|---|---|
| A watch from the future gets 410, and the old case runs on a lagging cache | Right, and stricter |
| A value may be 3 MiB; the "later format" is 3; metrics and calls are renamed | The same checks, under the new rules |
| Tests of rights no longer wait 5 s for a review to expire | Stricter |
| The tests of comparing kinds and of a watcher's rest are gone | Right: so are those mechanisms, and their successors have tests |
| The gateway's own test no longer demands that it is unready during a fill | Right: the cache fails `/readyz` before it asks the gateway |
| A deeply nested object must be served, and its error is no longer searched for names | Stricter. No error arises now |
| A kind is given up after 10 s only if kube-apiserver refuses a fetch | Right: a busy one gets 5 min, which has a test of its own |
| Only an exact list counts as a read of the past | Right: watches no longer use that field |
| Tests of a starting cache set `--slice-bytes`, and open two watches earlier | The same assertions |
| The gateway's metrics in the alert rules are checked in `compat` | As strict |
| A test of locks sleeps 150 ms, where it waited for a write that no longer happens | **A little weaker:** on a slow machine it can pass without meeting its case. It cannot fail falsely |
| `aaf8e9b`: after a CRD's change, watches start from the cache's list, not from kube-apiserver's | **A little weaker:** the other resume now costs a relist, which promise 3 allows and the docs state |

## The check of 0.2.0

**No run gave a wrong answer or lost a write.** Stricter checks found two bugs that cost a needless relist or a long wait, and both are fixed.
Three failures were the new checks' own mistakes, one was the fault driver's, and one the simulation's. Every run is below, with its verdict at the time.

### What the audit gained

| Addition | Why in this way |
|---|---|
| Six stock informers, whose contents are sampled | It is what a controller sees. But a hot key is overwritten within a second, which heals a gap |
| Six stock reflectors, each recorded as one watch across all its connections | A reflector holds all of an informer's resume logic, and here no gap heals |
| Their connections break at a random byte, and each client is replaced after 5 to 15 s | Killing a cache seldom breaks a stream inside a revision. client-go backs off for up to a minute, and would soon sit idle |
| A third of the pods are stored as protobuf | Both conversions are then checked in every scenario |
| Ballast and narrow links, so that a restarted cache copies for seconds | The first try, at 2 MB/s for each connection, filled in 0.7 s, because a copy uses many. A run with ballast is now inconclusive unless gets, nodes' lists and resumes were all answered early |
| No bookmark, list or served resume may use a revision of several events | These promises had no check. The audit had only been taught to excuse them |

The audit needs a store that nobody else writes to, so kube-apiserver got a smaller check of the same kind in `compat`.
It passed twice at `233da60` and once at `4525864`, with 1,400 to 2,300 changes and 8 rounds of killed caches each. It fails no store member.

Two of the simulation's planted bugs were built into real servers. "Resume inside a revision" failed the short `processes` scenario as
`snapshot` (45 times, in informers' contents), `stream` (8) and `resumes` (6). "A subset is not brought forward" failed `starting` as
`snapshot` (373) and `linearizable` (63). All 33 faults of `audit/plant` are caught at `4525864`. Before that commit one of them made the checker hang, which a time limit had hidden.

### Runs

On a machine of 32 cores with a load average of 40 to 190.

| Commit | Run | Acknowledged writes | Reads | Events | Result |
|---|---|---|---|---|---|
| `300d51a` | short, seed 1 | | | | All 4 fail: the audit did not know that list items stored as protobuf have no `kind`. One also shows **bug 1** |
| `300d51a` | short, seed 1 | 23,505 | 110,975 | 557,034 | 3 of 4 pass; mistake A |
| `233da60` | long, seed 21 | 701,621 | 1,321,879 | 16,119,854 | 11 of 13 pass; **bug 1**, mistakes A and B |
| `2b6ab1b` | long, `tight-caches`, seed 21 | 78,235 | 112,419 | 1,235,964 | Fails by mistakes A and B; passes without them |
| `2b6ab1b` | Ten machines, 520 s | 311,690 | 929,623 | 7,364,387 | Fails once by mistake A; passes without it |
| `207f774` | long, seed 22 | 609,103 | 1,166,029 | 13,078,070 | 11 of 13 pass; **bug 2**, mistake C |
| `207f774` | Upgrades from 0.1.0, seed 85 | 30,646 | 45,151 | 586,418 | 3 of 3 pass |
| `4525864` | long, seed 23 | 689,336 | 1,372,413 | 14,814,791 | 12 of 13 pass; in `replacements` the driver left the store without a majority |
| `4525864` | long, `replacements`, seeds 23 to 25, with the driver mended | 219,139 | 492,978 | 5,236,966 | 3 of 3 pass |
| `4525864` | Ten machines | | | | Not run: no machines could be had |

`4525864` has the final servers. Power loss on real machines was last checked at `2b6ab1b`.

The ten machines were three members, six caches and a client. There were 30 power losses (15 of all members, 7 of one, 4 of all caches, 4 of one),
10 partitions (2 one-way), 6 pauses and 3 spells of disks at 50 operations a second. Disks were otherwise held to 1,000, and caches to 200 Mbit/s with 200 MiB to copy.
Caches gave 1,321 answers before their copy was done. No member reported a torn tail, so that path still rests on the simulation.

| Commit | Seeds of each of the simulation's two tests | Seeds of `random_faults` and `random_members` |
|---|---|---|
| `233da60` | 50000..51000 pass | 50000..50600 pass |
| `207f774` | 51000..54000: **52100 fails** `the_promises_hold`; the rest pass | 51000..52200 pass |
| `4525864` | 54000..56000 pass | 54000..55000 pass |

### What failed

**Bug 1: a healthy cache evacuated a watch.** A streamed list that arrived before its cache was overtaken, and was served from the
new window, was still sent away. At a revision of several events it got no bookmark, and had to list again. The audit's
loosened bookmark check had excused exactly that. Fixed in `2b6ab1b`.

**Bug 2: a small list waited for the whole copy.** On a starting cache, a list that twice met a revision of several events waited for the
full state: 7 s in that run. If the window had moved on by then, it was answered at the first of those revisions. The checker
fixed this itself, in `1d82fb3`, with a test that failed first. Another model then read it, and found it right.

**Seed 52100 was the simulation's fault.** A cache's clock jumped by 12 s while a request's head was on its way, so it answered 408, as its limits say.
The simulated client knew no 408. It now repeats such a request, but only during the faults of a run that has clock jumps. With that change alone, the seed passes at `207f774`.

**The driver wiped one of two voters.** With seed 23 it added a member again, saw it ready, and 2 s later wiped another. The first was
still a learner, behind a link to the leader that had been slowed until 0.15 s before. So the store waited, as the docs say it does, and no answer was wrong.
The driver now waits until the new member votes, and fails the run if that takes a minute. Another model, which did not write that change, read it with the record and found it as strict. An operator could make the same mistake, so the docs warn of it.

The checker corrected its own new checks three times, and judged the saved records again. With all three corrections, the two records of `233da60` still show bug 1, 8 times.

| Mistake | Correction |
|---|---|
| A. A reflector's record took the bookmark with which a cache sends a client on for progress | That bookmark only repeats the client's revision. It is skipped, and what was owed stays owed. The docs now say so |
| B. Any later revision on the same cache counted as proof that a bookmark was possible | A cache that has filled again has no way from the old window to the new. Only another watch that went past the revision is proof. The docs promised a bookmark here, and now name the exception |
| C. That proof was also held against a reader that was 48 s behind when the window went | A reader over a second behind is excused, in scenarios where a cache can lose its window |

Another model, which wrote none of them, read these three corrections and the change for seed 52100. Each excuses only a retry or a
relist in the case that it names, and none touches the checks of gaps, order, contents or freshness.

### Tests that changed since 0.1.0

| Change | Finding |
|---|---|
| `8dafa1c`: the audit accepts the caches' own key, and "too old" from a revision of several events | Right, but it only excused. The matching demands are added, as above |
| `0477fd2`: no bookmark is demanded after such a revision | **Weaker than it needed to be,** and it hid bug 1. Mended |
| `9669f45`: a slow reader is excused if its window was full in every step for 10 s | Right. Applied to `e86b459`, where seed 29261 failed, that seed passes with exactly one reader excused. In the seeds above it excused nobody |
| The tests' gRPC client uses the product's dialer again | As strict as it first was: 5 s for a pong |
| `bench`: resumes among transactions may relist | **Weaker than it needed to be:** every client could have. Now at most a tenth of the agents may |
| `5d99fd5`: simulated watchers resume as stock informers do | Stricter: a resume after part of a revision is a gap |
| `random_members` also puts back disks from a time as the only voter; `leaving` takes a removed member out of `--members` | Stricter. The second follows a documented break: such a member now waits |
| Tests that name revisions start from 1; two expect the bookmark one revision later; restores under one identity run as if on etcd | The same checks, under the new rules |
| Protobuf is no longer a foreign value, nor a lone surrogate a bad one | Right: encrypted and CBOR values take its place |
| A failing fill's memory is measured with a window of 16 MiB | Right, since a filling cache now keeps a window. The cap is the same |
| Slots for large reads are tested with Range, not RangeStream | Right: RangeStream has a budget and a test of its own |
| `74a1d05`: a long window in the differential test with etcd | Right, and stated in the docs |
| `50f0e94`: the caches' own config map is left out of a comparison | Right: it changes between the two reads. Other config maps are still compared |

## Runs on ten machines

Nine two-core servers and an eight-core client, with `audit record` and faults drawn at random from
outside. One cache was fed by two others. Power loss drops unsynced writes.

| Commit | Members | Time | Faults | Acknowledged writes | Unknown | Reads | Events | Result |
|---|---|---|---|---|---|---|---|---|
| `1314f40` | 5 | 615 s | 12 power losses (4 of all members), 7 pauses, 19 partitions (5 one-way), 4 spells of slow disks | 434,661 | 2,414 | 915,812 | 7,768,387 | pass |
| `0e21c29` | 3 | 335 s | Disks held to 500 operations a second throughout; 8 power losses (2 of all members), 4 pauses, 8 partitions, 3 clock jumps of an hour and back, 8 spells of packet loss | 192,446 | 3,145 | 425,789 | 2,977,933 | pass |
| `388f6df` | 3 | 630 s | 22 power losses (13 of all members), 4 pauses, 18 partitions (8 one-way); disks mostly at 500 operations a second, three times at 50 | 376,081 | 15,103 | 980,866 | 6,702,150 | pass |
| `388f6df` | 3 | 100 s | 22 power losses of all members | 105,933 | 6,031 | 157,138 | 2,077,713 | pass |
| `d080c6d` | | | | | | | | no verdict: cut off by a machine shutdown |
| `9cf503d`, as reported | 3 | 600 s | 18 power losses (9 of all members), 4 pauses (caches only), 15 partitions (5 one-way), 7 spells of slow disks; members' disks otherwise at 1,000 operations a second | 411,029 | 5,391 | 1,072,841 | 8,134,982 | pass |
| `e6f41db` | 3 | 600 s | 16 power losses (5 of all members, 6 of one), 5 pauses (2 of members), 17 partitions (5 one-way); members' disks at 1,000 operations a second, four times at 50 | 441,148 | 6,555 | 1,096,787 | 8,688,578 | pass |

The second offered 3,000 writes a second, but 32 writers that each wait for an answer reached 570 on those disks.
The first two had four caches. Those from `388f6df` on had six, and a snapshot after each 8 MiB of log. At `388f6df` and
`e6f41db` no member reported a torn tail, so that path rests on the simulation. At `e6f41db` the faults ended after 512 s, and two
of the one-way partitions did nothing: they cut the members off from the cache that other caches feed.

Three controls ran beside those at `388f6df`. With `fdatasync` made to do nothing, on all files and then on the log alone,
a power loss of all members failed the run as `conduct`: the members found the loss and refused to serve.
The patch that acknowledges before the sync lost no write in 12 such power losses, probably because a
killed process finishes the sync that it is in. So these runs would catch a missing sync, but not a late one.
That third run did fail, by the checker's own mistake: its script left two members stopped.

## Runs on one machine

It had 32 cores and a load average of up to 280 from other work, so the long set reached about 70 to 520
of the 600 writes a second that it offers. The audit grew between runs, as the next section says.

| Commit | Set | Seed | Acknowledged writes | Unknown | Reads | Events | Result |
|---|---|---|---|---|---|---|---|
| `1314f40` | No faults, 6 s | 1 | 2,697 | 0 | 4,897 | 44,219 | pass |
| `1314f40` | short | 1 | 11,516 | 790 | 54,347 | 189,971 | 3 of 3 pass |
| `1314f40` | long | 1 | 226,109 | 25,645 | 522,243 | 3,382,243 | 10 of 10 pass |
| `0e21c29` | long | 2 | 350,735 | 48,509 | 601,311 | 5,817,800 | 10 of 10 pass |
| `0e21c29` | Two caches on etcd 3.7.4, killed and paused, 45 s | 1 | 13,173 | 166 | 15,728 | 163,849 | pass |
| `194a548` | long | 3 | 336,635 | 43,253 | 570,101 | 5,642,298 | 10 of 10 pass |
| `9fd3c8e` | `audit/run` held to two of those cores: 2 min 33 s, built beforehand | 1 | 15,411 | 1,378 | 44,137 | 310,417 | 3 of 3 pass |
| `9fd3c8e` | long | 4 | 409,358 | 72,083 | 671,592 | 7,601,082 | 10 of 10 pass |
| `9fd3c8e` | long, `replacements` | 5 | 58,980 | 6,767 | 101,879 | 1,191,661 | pass |
| `c1a9653` | long | 6 | 331,396 | 71,530 | 509,406 | 5,927,446 | 10 of 10 pass |
| `e2f2d83` | long | 7 | 556,037 | 56,659 | 954,667 | 11,128,248 | 10 of 10 pass |
| `e2f2d83` | short, with compressed answers counted by size | 1 | 18,234 | 807 | 85,283 | 383,942 | 3 of 3 pass |
| `7d48f82` | short, with odd JSON | 1 | 17,830 | 967 | 78,600 | 349,236 | 3 of 3 pass |
| `7d48f82` | long, `maintenance` | 8 | 42,882 | 2,903 | 79,849 | 993,215 | pass |
| `a9ff2db` | long | 9 | 596,303 | 59,924 | 1,013,034 | 11,703,110 | 11 of 11 pass |
| `f764511` | long | 10 | 630,956 | 49,464 | 1,102,652 | 12,904,995 | 11 of 11 pass |
| `c503a6a` | long, as reported | 11 | | | | | 11 of 11 pass |
| `d080c6d` | Several, as reported | | | | | | no verdict: cut off by a machine shutdown |
| `9cf503d` | long, as reported | 12 | | | | | 4 pass; 7 have no verdict: cut off when the check stopped at the simulation's seed 25886 |
| `e6f41db` | long | 12 | 708,509 | 51,516 | 1,256,563 | 13,983,284 | 11 of 11 pass |

**The one failure.** The docs said that a revision of several events is followed by a bookmark. A check
of that, applied to the first short run's `processes` record, failed 2,467 times: the bookmark comes
only if no later change follows in the same write. The resume rule is right either way. The guarantee
now says "a later change or a bookmark", and that check was dropped.

**Compression.** `e98f0f1` compresses answers from 64 KiB, in another way than the shared ones from 4 MiB.
With seed 7, 1,560 answers were compressed, but the record could not say which way. It now does: the
short set read 113 whole lists and states under 4 MiB, and 54 above. By hand, with curl on `e2f2d83`, a
47 KB list came plain and a 78 KB one compressed. So did a table, which the docs said is never
compressed. Its contents decoded, and `1152d86` corrected the docs.

## Runs of the simulation

| Commit | Seeds 20000..30000 | Planted bugs |
|---|---|---|
| `c503a6a`, as reported | **One failed**: 29261, not fresh in time | 11 of 11 caught |
| `9cf503d` | **One failed**: 25886, store down | 11 of 11 caught, each by 3 or more of 300 seeds |
| `e6f41db` | All pass: 42 simulated hours, 2,806,786 acknowledged writes | 11 of 11 caught, each by 3 or more of 300 seeds |
| `7eb08d7` | All pass: 42 simulated hours, 2,807,586 acknowledged writes; recovery in 1.4 s (median) and 10 s (slowest) | Not run |

At `e6f41db`, the consensus crate's `random_members` also passed with `MEMBER_SEEDS=30000..33000`.

The simulation's slowest recovery at `e6f41db` was 10 s, which is its limit. A second run, which also printed the slow seeds, passed
and showed 45 at the limit. A seed passes at the limit only if each client that lags has missed no change, as when a quiet
watcher waits for its next bookmark. The median was 1.4 s.

**29261 was the test's fault.** Replayed at `e86b459` with every segment traced, the late connection got a full window of
8 KiB in each round trip of 24 ms, for all ten seconds: 3.4 MB. No server could send more. `8be2d59` changed the test,
and `7eb08d7` tightened it: a slow reader's connection loses its latency only after 5 s of calm, and only if the server has sent
enough on it. Later servers play that seed differently, so it was replayed on those of `e86b459`.

| Simulation | Seed 29261 |
|---|---|
| That of `e86b459` | **Failed**, as before |
| With the changes to `crates/sim` up to `7eb08d7` | Passed: fresh again after 6.102 s |
| The same, printing each relief | The same result. One connection was relieved, after 5.008 s, having sent 1,706,087 bytes of 1,395,379 required |

**That test is still a little weaker than the original.** Stalls, and a server that idles for every other round trip on this
connection, earn no relief. But the rule does not ask for a full window in every round trip, nor whether any server could have
been in time. These gaps come from reading it and from the figures above; no wasteful server was built.

| Gap | Effect |
|---|---|
| It asks for an average of one window per round trip plus 8 ms, whatever the world's step | On this connection, 82% of what the server sent. With a backlog of 2.8 to 3.4 MB, a server at that rate failed the original, which one at full rate passed. Now both pass. With steps of 1 ms and less latency, the share is smaller |
| Over HTTP/1.1, a read frees the buffer at once, so a window takes only the one-way latency. The rule counts both ways | With 10 ms each way, about 40% of the possible rate is enough |
| Relief is for good, and any bytes count towards it | Round trips wasted after it cost little, and needless bytes help to earn it |

Each matters only where a slow reader has a backlog of more than 5 s.

**25886: a member was ready before its log held anything.** At first boot `store-1`'s syncs take 855 ms. It serves on the
others' syncs and becomes ready, then is stopped with only a header in its log. `store-0`'s disk is emptied. `store-1` returns
at term 0 and so counts as empty too, and all three wait for the overrule. Waiting is the safe choice, and no answer was
wrong. But every member had been ready and only one disk of three was lost, which the docs say needs no operator.

`8b036df` fixed it: a member serves only once its log holds a synced entry. The term is synced with that entry, so the member
cannot return at term 0. A fix can change what a seed does, so the better evidence is the commit's own test, which passes, and
fails with that one condition taken out.

## By hand

A second checker used `tidemark up` clusters at `388f6df` and `a9ff2db` as a user would, with etcdctl, kubectl and
plain HTTP: 40 odd or broken values, 130 odd requests, unreadable values under live and resumed watches, limits at
their edges, four identities, gzip over objects of up to 1.5 MB, and reformatted configuration files. Under writes, nodes
were restarted from `argv` with empty and old disks, and one backup was restored twice. No answer was wrong and no write lost.

| Found | |
|---|---|
| `bench` and the tests chose ports from 20000, which some hosts give to outgoing connections | Nine tests failed on such a host. Fixed in `7d48f82` |
| A member with a damaged `member` file advised a restore, where emptying it loses nothing | Fixed in `2dc0c05` |
| A relative path in `--cache-arg` gave an `argv` that worked from one directory only | Fixed in `3f043b0` |
| Each open list held a copy of the object that it was writing | At `f764511`, 500 stalled readers of 1 MiB objects took a cache from 77 to 700 MB |
| A watch from before an unreadable value gets 500 even once the key has healed | Until the window passes it. A client must list again, as the docs say |

The systemd units pass `systemd-analyze verify`, but were never started: no machine at hand runs systemd.

A third checker changed members at `9cf503d`, under four writers and a watch on each cache. It removed and re-added a follower
and two leaders, one of them emptied; replaced a dead leader; promoted a learner; went from four voters to one and back to
three; and killed all. All 4,320 acknowledged writes were kept and read back at once from a cache, and both watches were exact.
Removed members exited with 3, and removals that would lose the majority were refused. Secrets, `certs`, a half-close, and
resumes and a continue token after a replaced history were as documented. One fault: a cache's warning about a refused probe
spanned several lines, where the docs promise one event a line. `e6f41db` fixed that: in its run on ten machines, no event did.

## Can it fail?

Each of the 26 faults in `audit/plant`, put into a real record, is caught as the right kind. CI repeats that.
They were also caught in each of 60 shuffles of one record, so this does not depend on where they land.

That tests the checker, not the load. So the bugs in `crates/sim/sabotage` were also built into real
binaries, at `83d3260`, and given the short set.

| Bug | Scenarios of 3 that failed | As |
|---|---|---|
| No barrier | 3 | `fresh`, `linearizable` |
| A read joins a probe in flight | 3 | `fresh` |
| Progress ahead of events | 3 | `stream`, `snapshot` |
| The leader vouches alone | 2 | `fresh`, `linearizable` |
| A watcher skips trimmed events | 1 | `stream`, `snapshot` |
| An old disk is trusted | 1 | `durable`, and most others |
| A refill is served before its replay | 0; with `refillSlowly` added, 1 and then 0; the long `tight-caches` failed | `snapshot`, `stream` |
| A watch outlives a refill | 0, three times | |
| The same, also leaving the skipped revisions unmarked | `tight-network`, the only one tried | `stream`, `snapshot` |

The two misses led to `refillSlowly`, `outlastHistory` and watchers that stay for 30 s. The short set
still finds an early refill only by luck. The miss on the watch was taken for a hole in the load, but
that patch leaves a second guard standing, so within one history watchers still get "too old".
Acknowledging before fsync was not tried here: on one machine, a killed process loses no unsynced write.

Another wrong guess: 16 writers choosing servers at random all got stuck on a frozen one within
moments, so that little was written during exactly the faults that matter. After the first long run
and the first on ten machines, there are 32, and they avoid a server that holds two of their writes.

## Changed fault tests

| Change | Finding |
|---|---|
| `296f199`: a re-added founder rejoins, where it used to stop | As strict: it demands one history, every write and a new id |
| `ecf7174`: the simulation counts a disk that was never used as a bad one | Right: two empty disks of three are outside the promise. No check changed |
| `74ecbc0`, `033ba72`: the storm tests count the refill as compressed | As strict, or stricter |
| `488a5dc`: the stalled readers get 800 objects of 50 KB, not 400 of 100 KB | The same bytes and checks |
| `74ecbc0`: the test proxy moves no byte once a link is cut, after one hang | The test is unchanged. By reading, a starved proxy could still miss a short cut altogether, which would hang it in the same way |
| `0825c27`: the proxy counts cuts, and healing keeps the counts | Stricter, and closes that gap: a relay that slept through a cut ends. It can still miss a short black hole, but every test that makes one waits for its effect |
| `374b3ca`: two tests of `--max-watches` become one | A little weaker, though not a fault test. One closed watch of 5 had to make room for another; now all 50 close first, so a leak of some places would pass |
| `374b3ca`, `512176b`, `a8a80f3`: shared helpers for leases and loading; a setting's new type | The same loads and checks |
| `738f205`: the simulation no longer takes an empty member for the leader | Stricter: faults aimed at the leader reach it. No check changed |
| `6394ba2`: the planted "watch outlives a refill" removes the second guard | Right: the old patch was the harmless one above |
| `a2a3ad8`: the simulation flips no byte in a file's trailing zeroes | Stricter for data, as `damageDisk` already was. Neither now damages the zeroes. This and `738f205` change what a seed does |
| `8ddf08c`: the test client dials again when connecting times out | As strict. Only a timeout is retried, before any request is sent, and a server that never accepts still fails the test |
| `1b8f19a`: fewer tests at once; two get more threads; one closed watch of 50 must make room | The same loads and checks. The last undoes the weakening in `374b3ca` |
| `a9ff2db`: the audit waits until a frozen member has stopped, and until a damaged one serves or exits | It used to allow 200 ms and 1 s. No check changed. Made by the checker; a later one found it sound, though a damaged member that is still starting when the faults end now has up to 60 s more |
| `8be2d59`: a slow reader's connection loses its latency when the faults end | Justified, as above, and a little weaker: a server that wasted round trips on a small window would have passed. Gaps, order, stalls and the 10 s were checked as before, and other connections kept their latency. Narrowed by `7eb08d7` |
| `68a9da7`: the test asks a cache for its home member | Stricter: it sees where the watch is. No test reads `tidemark_cache_feed_moves_total` any more |
| `98ae659`: the tests' gRPC client waits 90 s for a pong, not 5 | The same assertions, but a server that leaves pings unanswered that long no longer fails these tests. Servers keep 5 s between themselves |
| `e86b459`: reads in a crowd are repeated after "request timed out" | **Weaker.** "Other clients go on" needed an answer at the first try, and then allowed 90 s of refusals, from the member too. One client's passed-on reads could delay a cache's probes, which promise 5 allows. Undone by `e6f41db` |
| `909abdf`: a cache catches up before three tests compact | As strict. Being overtaken has tests of its own |
| `640ca23`: the planted "watch outlives a refill" also stops watchers being sent away | Right. The runner takes any failure for a catch, but all 13 were gaps or wrong events, none the added half's needless relist |
| `5ef3156`, `7d48f82`: other ports; a path is compared after resolving links | The same loads and checks |
| The rest from `e86b459` to `9cf503d` | Tests and harness features were added. No assertion was removed or loosened |
| `d5145ea`, `8b036df` | Tests were added, and none changed |
| `e6f41db`: probes get a connection of their own, and reads in a crowd are asked once | As strict as before `e86b459`: the test, its helpers and its memory bound are the same, line for line. It passed 10 runs of 10, held to two cores of a busy machine |
| `7eb08d7`: a slow reader's connection loses its latency only after 5 s, and only if kept busy | Stricter than `8be2d59`, but **still a little weaker** than at `e86b459`: [some wasted round trips pass](#runs-of-the-simulation), in runs that a better server could have passed unaided. The 10 s, the load and the checks are the same. Both changes are since undone, and `crates/sim/src` is as at `e86b459` |

## The check of 0.5.0

A model that wrote none of the code checked records of clients under faults at `c4e777af`, which has the release's programs. Its 25 runs had about 2,500 faults and 377,000 transactions.
They covered three and five members, caches, edges, etcd, locks, leases, overrules, restores, proxies and an upgrade. Four more ran in front of kube-apiserver. Its checkers caught all 33 planted faults.

No run lost a confirmed write. It found [one bug](bugs/proxy_refusal_repeats_write.md), which is open. Two flags were seen once each, and are not explained:

- At an edge, a watch that began while a pod was encrypted got no 500, and got `MODIFIED` when that pod healed.
- A slowed, starting edge over members of 0.4.0 gave 410 to a resume from about 870 revisions back.

It did not check scale, rights, limits, the quota, import and export, faulty clocks, a given-up overrule, or a restore of etcd without the manual's flags.
Another tester saw up to five reads through a cache fail in each rolling restart of the members, with 0.4.0 too, and did not look into them.

## The same check after packed records, fair shares and shedding

Its twelve loads ran once on `fc924a3b`, beside a full test run. **None lost a confirmed write or judged a state wrong. Three were flagged.**

| Load | What was flagged | What the logs show |
| --- | --- | --- |
| Restores of etcd, in front of kube-apiserver | One node's informer lacked the store's state 60 s after a restore with a bump, which followed one without | A cache that had started over [held resumes for a minute](bugs/refilled_cache_holds_resumes.md), where it should have answered 410. That is fixed |
| Overrules | Two etcd watches were cancelled, and one continue token expired, with no need | That record was not kept. Such cancellations showed again, and were the check's mistake E below. The token did not, and stays unexplained |
| Changes of collections | A chained cache was unready 40 s after the faults | Its feed lagged while it filled. The shedder took that for sickness, and gave back its full weight after 51 s. [That is fixed](bugs/refilling_cache_counts_as_sick.md) |

The model that made those two fixes then ran the load of overrules seven times, six of them on `3df4bc53`. Five runs passed. A model that wrote none of the servers judged the other two from their records.
**Neither lost a confirmed write. The records prove that E and F were mistakes of the check. G very likely was too, but its record cannot prove it.**

| Flag | What the record shows | The check now |
| --- | --- | --- |
| E. Four needless cancellations, and a 504 for a revision that the store had | Each request named a revision of the overrule. Each refusal names a revision of the old history, which was still confirming writes | Excuses a refusal only on that evidence |
| F. Two keys were lost when the old history was kept | Each had a deletion that timed out. Its member had just joined the kept history, which was waiting for a majority. A client's watch saw the first deletion. The puts of the second's transaction are in the kept state. The oracle missed those revisions | Excuses a late deletion only if a client saw it, or its transaction's put survives |
| G. A lease ended early | It was granted before the cut, and expired in the old history. A renewal succeeded 4 s later, 1.2 s into the overrule, which would still have had the lease. Both histories were serving, and the record does not say which answered | Records which history answers each renewal. The old record still fails |

The first reading of F said that the member was paused. Its log shows that `resolve` had reached it 0.1 and 0.3 s before the deletions.

Two new runs, with 18 overrules, pass the mended check. In them the other history renewed a lease ten times. The check catches all 27 planted faults, three of which are aimed at the excuses for E and G.

To test the excuse for F, each key was dropped in turn from each history's first state in the two flagged records. **The comparison of histories noticed only 2,995 of those 4,339 losses,** with or without the new excuse.
It let any later deletion in the old history excuse a missing key, and even one that was never sent. It now notices 3,575. Of the rest, 257 are keys with leases, 32 were written after the revision that had to be kept,
and 475 have a deletion that may have taken effect. This trial left out the other checks.

## Floods that someone else wrote

The same model wrote floods for [fair sharing](fair-queue.md), without reading its code. **Three shapes missed the goals: patches of many objects, a leak of watches, and resumes in a loop.**
Two more missed them only in their slowest sync. The goals are a controller's sync and an administrator's read within 1 s, and 99% of events within 100 ms. No other client's request failed, and no event was missing.

One cache on 3 cores served 20,000 pods of 3 KB over TLS. The members, the other clients and the flood each had cores of their own. The build already took writes over HTTP, and its commit was not noted. Each flood ran for 9 s.
Times are in ms, from the best run to the worst. Syncs and the administrator's table of 1,000 pods show each run's slowest. Every flood with several runs also ran with 100 certificates of one kind.

| Flood | Runs | Streamed sync | Sync in pages of 500 | Events, p99 | Heartbeats, p99 | Administrator |
| --- | --- | --- | --- | --- | --- | --- |
| None | 8 | 68-125 | 148-212 | 0-4 | 3-64 | 25-41 |
| 1,000 loops of pages of 2 | 2 | 118-157 | 238-261 | 2-3 | 6-10 | 54-73 |
| 1,000 loops of a label selector that matches nothing | 1 | 135 | 271 | 2 | 7 | 87 |
| 300 tables of all pods | 2 | 238-299 | 302-382 | 2-4 | 6-7 | 54-55 |
| 5,000 loops of gets on one connection | 1 | 91 | 170 | 1 | 10 | 42 |
| 10,000 on 200 connections | 3 | 306-619 | **1,017-1,843** | 3-4 | 16-24 | 334-997 |
| 100 loops of etcd ranges of all pods | 4 | 212-524 | 522-**1,153** | 6-11 | 29-96 | 93-224 |
| 300 of one namespace | 1 | 185 | 526 | 9 | 27 | 95 |
| 1,000 of a namespace's newest key | 1 | 106 | 195 | 2 | 6 | 38 |
| 500 loops of patches of one pod | 1 | 84 | 183 | 1 | 6 | 31 |
| 3,000 of any pod | 3 | 774-**1,196** | **1,666-3,112** | 67-**129** | 371-486 | 287-417 |
| 3,000 that change nothing | 3 | **1,157-1,745** | **2,685-4,734** | **154-227** | 427-665 | 465-822 |
| 500 loops that resume 20,000 events back, for 200 ms | 3 | 174-189 | **1,050-1,297** | 3-4 | 5-14 | 296-431 |
| The same, with selectors that match nothing | 3 | 260-293 | **1,997-2,235** | 2-3 | 5-8 | 583-638 |
| 4,000 new watches a second, with distinct selectors, never closed | 3 | **2,572-3,816** | **4,410-4,829** | 21-26 | 79-169 | 863-**4,333** |
| The same, for 16 s | 1 | **5,691** | **7,691** | 58 | 292 | **6,621** |
| 30,000 such watches, already open | 1 | 471 | 917 | 22 | 77 | 300 |

A cache also started under the pages, the tables and the resumes with selectors, three times each. Alone, a controller was fresh after 0.36 to 0.39 s, and ten nodes after 0.12 s.
Under a flood the controller took 0.23 to 0.90 s, and the nodes 0.04 to 0.60 s. That missed the goal of 1.5 times in three runs for the controller, and in five for the nodes. An administrator's get took at most 0.35 s.

From the manual alone, `tidemark top` named an add-on that listed 148 times a second, and `tidemark limit` held it to one.

Four floods ran once more, with one certificate, on a work tree's build from just before `4054d037`. It had [seats for writes](writes-over-http.md#a-flood-of-writes) and work on [the leak](bugs/leaked_watches_starve_lists.md). Both floods of patches met every goal.
**A sync in pages still missed its goal:** it took 3.7 s beside the leak of 16 s, and 2.6 s beside the resumes with selectors. The administrator's slowest table beside the leak took 1.04 s.

## The check of caches in a managed cluster

A model that wrote none of the code recorded clients of two caches, before three kube-apiservers that were frozen, cut off from etcd, killed and upgraded from 1.34 to 1.37. Caches were killed and paused. In two runs at about 150 writes a second, **8,261 lists, 1,390 streamed states and 143,937 resumed events from memory matched etcd's history.** The checker caught all 11 planted faults.

Reading the barrier led to **two faults:**

- **A wrong list.** With one kube-apiserver cut off, a CRD got a default. In two of three runs, one cache still listed the old form 16 s later, unlike the other cache. It recovered within 30 s.
- **A stranded watch.** One kube-apiserver was cut off, and the others restarted. A watcher got neither a write nor 410 in 65 s, even on resuming. Lists were forwarded until the link healed. With that server frozen, a CRD's lists stayed forwarded too.

All 210 reads after a revocation got 403, and no secret came from memory. After bumped restores, lists were right. Resumes got 410 only after 7 to 16 s, often missing the check's own limit of 10.

Two of the check's rules were wrong, and were corrected without a second review. A patch may complete a pod's deletion, and a revision of two objects may arrive whole.

Both faults have been fixed since: [the list](bugs/cut_off_watches_hide_changed_crd.md) and [the watch](bugs/cut_off_watch_strands_kind.md). All seven of the check's cases then passed, once each.
