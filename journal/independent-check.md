# The independent check of 0.6.0

**Result.** So far no run has lost a confirmed write or given a wrong answer, at about 3,000 writes a second in every mode, and through power cuts. The release candidate has yet to be checked.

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

On `d8582f5c`, 14 cuts lost none of 988,578 confirmed writes. Half of those came before the first cut, on 0.5.0. The median second had 3,279. That run took 2.1 core-hours.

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
