# The independent check of 0.6.0

**Result. No run lost a confirmed write, repeated one, or gave a wrong answer:** in every mode, at about 3,000 writes a second, and through 29 power cuts.
On `6daa1f0c`, which lacks only [one fix of the shedder](bugs/empty_answer_heals_sick_cache.md), 18 of 21 runs passed. [Of the others](#what-failed), one shows that a short delay can keep a cache unready for about a minute, which is not fixed. One was the check's mistake, and in one kube-apiserver did not come back in time.

The checker is a model that wrote none of the servers. Its loads share no code with them, and are not in this repository. [Earlier checks](earlier-checks.md) found several wrong answers, which are fixed.

## The problem

- **No independent load came near the peak of 3,000 writes a second.** All made under 400.
- Only their author had checked [writes over HTTP](writes-over-http.md).
- No machine had lost power under such a check since 0.4.0. The log now holds [packed values](one-record.md), and [some followers sync late](rounds.md#reserves).
- The checkers' own rules had been corrected with no second reader, and one flag was open.

## The promises

"Peak" is the new load below. The others are the earlier testers', at their own low rates.

| Promise | Made in | Checked by |
| --- | --- | --- |
| A consistent read or stream includes every acknowledged write, also under overload or partition | [Guarantees](../docs/guarantees.md) 1 and 5 | All loads |
| A response, with all its pages, is the snapshot at its revision | 2 | All loads |
| A watch has every change once and in order, or is "too old". A bookmark skips nothing | 3 | All loads |
| A streamed state ends with a fresh bookmark, and nothing older follows | 4 | All loads |
| No fault costs an acknowledged write, nor does a minority of empty disks | Guarantees | Peak; power cuts. Old disks only at low rates |
| A write is acknowledged only once a majority has synced it. Packing changes no value | [Storage](../docs/storage.md) | Power cuts |
| After a power cut the store serves by itself, once all members run | Storage | Power cuts |
| A write over HTTP is one linearizable compare-and-swap. One that changes nothing makes no revision | [HTTP API](../docs/http-api.md#writes) | Peak |
| A write of unknown outcome is never repeated, and every other error means that nothing changed | HTTP API; [etcd API](../docs/etcd-api.md) | Peak |
| Preconditions, finalizers, `dryRun`, `/status`, the uid and the generation work as in Kubernetes | HTTP API | Peak |
| Transactions are atomic, no lease ends early, a lock has one holder, and progress notifications skip nothing | etcd API | Low rates |
| An overrule, `resolve`, restore or import keeps what it says, and no client mixes two histories | [Operating the store](../docs/operations-store.md) | Low rates |
| After a restore of etcd no revision names two states. Caches refuse disks that have all gone back | Guarantees | Low rates |
| The promises hold during the upgrade from 0.5.0. Neither it nor `collections apply` makes an informer list again | [Runbook](../docs/runbook.md#restarting-and-upgrading) | Power cuts for the first; low rates for both |
| With only the API, a revoked right stops reads, secrets are forwarded, and a changed CRD is listed again | [Managed clusters](../docs/managed-kubernetes.md) | Low rates |

## The load at peak

Writers are paced by the clock, and never repeat a request. They write 20,000 pods and custom objects, mostly of 2 to 6 KB and some of up to 250 KB. Three quarters of the writes follow Zipf's law.
Over HTTP/1.1 and HTTP/2 they create, update, patch, write the status and delete. One JSON patch appends to a list, so that a repeat would show. Puts, compares and deletions over etcd v3 race with them on the same keys.
64 informers resume on any cache, and there are 40 lists a second. At the end, every server must return every object, and every member must replay its history.

Each server has a network namespace of its own. It is killed, stopped, paused, wiped, cut off in one direction or both, or has its connections reset. A sick one gets a tenth of the time, 20 Mbit/s, or 8% loss.

A watch on each member gives the history, and all must agree. The checker then takes the requests in the order of their answers. It puts each at the earliest revision at which a model gives that answer, and which is not before that of
any request that had already ended. Last, it matches revisions to writes, one to one. That is one linearization across all keys. Porcupine was not used, since it would judge each key alone and not know the revisions.

| Can it fail? | Result |
| --- | --- |
| 27 faults planted in a good record, 17 of them in writes and gets | All caught |
| The client secretly repeats writes of unknown outcome | 89 revisions have no request of their own |
| The members' syncs do nothing for 2 s, and then all lose power | 17,054 answers fit no linearization |

## Power cuts

**The question for the test cluster:** does every confirmed write survive power cuts at 3,000 writes a second? A killed process keeps the page cache, so only machines that lose power can tell.
Five will do: three members, the caches and the clients.

The cuts hit the leader, a follower, two members and all three. After four cuts of all, one member also lost its disk, which shows whether a majority had really synced. Five cuts came during the upgrade from 0.5.0.
For others a member was frozen first: while it wrote a snapshot, just after that, and while it fetched one.

| Build | Cuts | Confirmed writes | In the median second | Lost | Core-hours |
| --- | --- | --- | --- | --- | --- |
| `d8582f5c` | 14 | 988,578, half of them before the first cut | 3,279 | None | 2.1 |
| `dd824016`, whose store is the final one | 15 | 624,653 | 3,292 | None | About 2.1 |

These runs had 8,000 objects, so that snapshots came often. With the default `--commit-delay`, no follower was seen to sync late between these machines. So the last cuts of each run had 20 ms.
Just before three of those in the second run, one follower made under half as many syncs as the leader. No log mentions a torn record, so that path still rests on the simulation.

## Runs on one machine

All ran on 32 cores beside other work, at a load average of 20 to 250. So only limits of 40 s and more were judged. Rates count confirmed writes that made a revision, through all the faults.

| Peak load on `6daa1f0c`, with 3,600 writes offered a second | Faults | Confirmed writes | Over HTTP | A second: mean; median | Result |
| --- | --- | --- | --- | --- | --- |
| Three members, two caches and two edges | 18 | 389,657 | 34% | 3,274; 3,598 | Pass |
| Five members, some wiped | 12 | 302,432 | 31% | 3,360; 3,581 | Pass |
| Sick machines | 9 | 349,279 | 25% | 2,750; 2,813 | Pass |
| Only HTTP | 11 | 200,880 | All | 2,257; 2,482 | Pass |
| Only HTTP, on 1,000 objects of which a few are very busy | 15 | 197,071 | All | 2,214; 2,342 | Pass |
| In front of etcd | 18 | 588,305 | 31% | 3,286; 3,487 | Pass |
| In front of kube-apiserver | 9 | 482,258 | 6% | 2,649; 2,697 | Pass |
| With only the API | 8 | 567,436 | 7% | 2,940; 3,252 | **Fails** on time |
| Only HTTP, again | 12 | 286,713 | All | 3,185; 3,622 | Pass |
| In front of kube-apiserver, again | 12 | 602,783 | 7% | 3,464; 3,586 | Pass |
| With only the API, again | 16 | 646,570 | 6% | 3,298; 3,550 | **Fails** on time |

The last three had missed the rate on a starved machine, and ran again with the same seeds on a quieter one. The 21 runs above do not count them.
With kube-apiserver, most writes go straight to etcd, since it could not take that rate here.

The thirteen earlier loads also ran on that build, with new seeds and about 170,000 writes. They cover overrules, restores, imports, changes of members and collections, HAProxy and the upgrade. Eleven passed.

Before that, 18 runs at peak on `d8582f5c`, `59d7855b` and `dd824016` found no wrong answer either. Sixteen passed. They include sick machines in front of etcd and with only the API.

### What failed

| Run | Flag | Cause |
| --- | --- | --- |
| Changes of collections | A cache was unready 40 s after the faults | **The servers; not fixed.** Its link was slowed for its first 3 s. It counted as sick just before it was filled, [rested](shedder.md#the-rules-in-060), and had its full weight after 51 s. It served correctly meanwhile. An earlier run in front of etcd failed alike |
| Overrules | A lease ended early | The check's own new rule, [below](#the-checkers-own-rules). The same record passes without that rule, and with it mended |
| Peak with only the API | Two restarted kube-apiservers were unready for a minute | Every answer was right. The load average was up to 250, but one was as late on the quieter machine, where etcd refused it with "too many requests". In an earlier run a paused member of etcd was. So this load is at etcd's limit. We did not find out how much the caches' forwarded lists add |

### What else showed

- **With a starved kube-apiserver and etcd, the caches served no list from memory for 95 s,** in which they were down for 16. They refused, and recovered as the writes ended. It did not happen on the quieter machine.
- **One very busy object can slow all its writers.** With about an eighth of all requests on it, through four caches, the rate fell from 3,600 to about 1,300 with no fault, and in one run to 800.
  [An object takes one write for each round trip](writes-over-http.md#many-writers-of-one-object), and these clients stop at 300 open requests to a cache. We did not profile it.

## What was left out

- The brief's 400,000 objects and 8,000 nodes. [Other runs](ultra.md) have those, with the project's own checks.
- At peak: old disks, overrules, restores, changes of members, leases, locks, protobuf, HAProxy, [a past from another cache](shared-past.md), and whether a 410 was needed.
- TLS and nodes' rights on the own store, schemas, `generateName`, Events, quotas, damaged values and faulty clocks.
- Power cuts with five members, with slow disks, or that tear a block.

## The checkers' own rules

**The lease that ended early was the check's mistake.** It ended 2.1 s after a grant of 2 s, in the old history. The flag rested on a renewal 4 s later, when an overrule that still had the lease was serving too.
The same steps, made by hand, give the same record: the lease ends after 2.15 s, the overrule's member renews it, and the old members say "not found". The old record does not say who answered, so this is an inference.
Newer records do say, and none has an early end.

| Rule | Finding |
| --- | --- |
| A 504 or a cancellation is excused if it names a rival history that still confirmed writes | As strict as the promise |
| A missing key is excused by an unanswered deletion that a client saw, or whose transaction left a put | As strict |
| A renewal by the rival does not bind a history | Right. But only a lease's last end was judged, if it ended in both. Now each is |
| During an overrule, an answer need only include its own history's writes | **Too loose.** It also excused a history that no longer served. That must now have confirmed a write since. The old records still pass |
| A key with a lease, or within any unanswered deletion, may be missing from a new history | **Too loose.** Now its fellow keys must be gone too. Of 2,015 single planted losses it catches 1,774, where it caught 1,637 |
| With only the API: a patch may complete a pod's deletion | Narrow enough. The answer is kube-apiserver's own, and the next revision must delete that pod |
| The same: a revision of two objects may arrive whole | As strict as the third promise. It counted two events, and now names them |

Three rules demanded more than the manual, and failed two runs on `d8582f5c`:

| Flag | Evidence | The rule now |
| --- | --- | --- |
| A deleted key was back after an overrule | The deletion was confirmed just as all members were killed. The overruled member had served it, and not yet written it. The others had it, and paused until the operator discarded their history | A member that was killed within 60 ms of serving may begin from any whole revision of that time |
| A continue token expired needlessly | It was the overrule's, and the edge still followed the old majority | Excused on the same evidence as a 504 |
| A cache in front of etcd was unready a minute after its link had been silent for 3.8 s | It served again at once, but took its lag for sickness, and [rested](shedder.md#the-rules-in-060). It was well after 75 s | It must be ready, or say that it rests and serve a consistent list |

A model that did not write these changes accepted the first two. It found the third too loose, since a cache could stay sick for ever. So after the last fault a cache must also be ready within its rest and its trial, and it accepted that.

Judging each end of a lease then failed a correct run. A lease ended on time, came back with a restore, and was renewed there. A renewal no longer binds a history that had been replaced. Another model read and accepted that too.
