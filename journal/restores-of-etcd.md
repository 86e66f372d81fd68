# Noticing a restore of etcd

A cache notices a restore of etcd from etcd's Raft index, even if it starts afterwards. If the restore may have reused revisions, all caches
answer "too old" to every request that names a revision, until etcd is restored properly or the operator runs `tidemark accept-restore`.
Nothing rests on what a connection did before, or on a clock. Built in c0da77af.
It supersedes [continuity](continuity.md)'s verdict on the Raft index, and the guards that the bugs about reused revisions describe.
Since 0.8.0 a cache also keeps [a witness](witness.md) on disk, so what this entry says of a running cache holds for a restarted one too.
[A later entry](acceptances.md) replaces what this one says about the count of acceptances, and about a proper restore during an alarm.

## The problem

`etcdutl snapshot restore` keeps the cluster id and goes back to the backup's revision, unless it is given three flags. Revision 1,000 then
names two states, and a resume carries nothing but that number. 0.5.0 guessed which one a client held, with three memories of what each
connection had listed, and with limits of a million revisions and two minutes. Three wrong answers got through, and five other open bugs were
harm done by the guesses. The journal said that a cache which starts later cannot notice at all. That was wrong.

## What etcd shows

Call the revision minus the Raft index the *lead*. Every revision takes one entry of the log, and some entries make no revision. So **within
one log the lead never rises.** A restore keeps the revision and starts a new log at an index of a few.

| Lead of a lone etcd | 3.7.4 | 3.4.16 |
| --- | ---: | ---: |
| New | −3 | −3 |
| Restored at revision 2 | −1 | −2 |
| After 20 puts with a lease, and after its revocation | −2 | −3 |
| After a compaction and a defragmentation | −3 | −4 |
| After a kill and a restart | −5 | −6 |
| After `--force-new-cluster` | −7 | −8 |
| Restored at revision 23 | 20 | 19 |
| The same with `--bump-revision 1000000000` | 1,000,000,020 | It has no such flag |

In 3.7.4's source, `Restore` sets the index to the number of members. `Status` reads the revision first and the committed index afterwards, and a
member raises that index before it applies the entries. So one answer of `Status` never overstates the lead, once the member has served a linearizable read: one that has just started may still show an index of 0.

## The rule

A **reading** is a linearizable read of the note, `Status` at the same member, and a probe, all on one connection to one run of one server. A cache takes one before it believes
a new connection's first probe, and once a second. A cache behind another takes its own, through that one. A reading that would raise an alarm is taken again, and only the second counts.

A **mark** is the cluster id, the index in the status, and the probe's revision. Its lead is at least that of every later point of the same log.
A reading **breaks** a mark if the cluster id differs, or the revision is lower, or if the status shows a higher revision and a higher lead.
(A member that only lags can show a higher lead, but not with a higher revision.)

The **note** is the key `tidemark_etcd_history`. It holds a mark, the highest revision known to have been issued, whether revisions are reused, and how often
an operator has accepted. Caches write it when it is missing or broken, when the verdict changes, and every 100,000 revisions, always by compare-and-swap.
A running cache also remembers its own last mark, and the highest revision that it has seen.

| The cache finds | Verdict |
| --- | --- |
| Nothing broken | It keeps its own, or takes the note's if that is worse |
| The note broken, or its own mark broken, or a comparison that differs | **Trusted** if the restore was proper, and otherwise **reused** |
| A sound note with more acceptances than it last saw | It forgets what it knew, and takes the note's verdict |
| On starting, no note, and a lead of −2 or less, as in a log that began empty | **Trusted** |
| On starting, no note, and a higher lead | **Unexplained:** etcd was restored, and nothing says when or how |

A restore is **proper** if the new lead is above every revision that the note or the cache knows of, and at least 900,000,000 above a revision that the backup
is known to be near: that of a note which caches kept renewing, or else the highest that this cache saw. And etcd must [show no write](bugs/earlier_bump_covers_later_restore.md) in the 900,000,000 revisions below its new log.
Another cache's sound note proves all but the first of these.

| Verdict | A watch from a revision, a later page, or a read at a revision | Everything else |
| --- | --- | --- |
| Trusted | Served. A cache that has started over still refuses what is older than its new window | Served |
| Reused | "Too old", in the client's format, also if it would be passed on. Open watches end | Served |
| Unexplained, or a new connection has had no reading yet | "Try again", so that nobody lists again. It first [waits 3 s](bugs/election_refuses_resume.md) for a missing reading | Served. An unexplained cache fails `/readyz` |

`tidemark accept-restore` writes a sound note with one more acceptance. It says that no client holds a revision of a lost history any more.

## Why it is right

1. **No false alarm.** Take a mark (i, r), where r is at least the revision at index i, and a later answer (i′, r′) of the same log with r′ > r. Then i′ > i, and at most
   i′ − i revisions lie between, so r′ − i′ ≤ r − i. Restarts, elections, compaction and changes of members only add entries.
2. **A restore shows.** A backup holds a note (i, r) that is sound for the old log, and has a revision R > r. After the restore the lead is R − k, where k counts the new
   log's entries that made no revision. That breaks the note while k < i + R − r: until the new log has had more idle entries than the old one had entries of
   any kind. The first cache that looks records it, and the record outlasts that.
3. **A proper restore reuses nothing.** Its first revision is at least the lead. The backup lay within about 100,000 revisions of the note, so the bump was about the
   1,000,000,000 that the manual asks for. etcd compacts all below, so etcd and kube-apiserver refuse the lost revisions themselves. A smaller bump proves nothing,
   because the note went back with the backup, and nobody knows how far the lost history came.
4. **No answer comes between.** The verdict is set before the probe's answer releases any read, and before the feed may use the new connection. A request is
   judged after it has its view. It waits for a probe first, also if it is to be passed on to kube-apiserver.

## The hard cases

| Case | What happens |
| --- | --- |
| Several caches | Each judges for itself. "Reused" wins over "trusted", in the note and in memory. Only a proper restore or an acceptance ends it |
| A cache that is cut off until etcd has compacted what it holds | It copies again and ends its watches, as before. No mark is broken, so it raises no alarm |
| A cache that sleeps through a restore and its acceptance | It sees more acceptances, and raises no new alarm. The number [is taken from the clock](bugs/returning_cache_undoes_acceptance.md), so it does not go back with a backup |
| A cache that may not write, or a full etcd | Every cache derives the same verdict from the broken note, so none needs the record. An acceptance needs room, and a user who may write |
| A note that only an operator wrote | Nobody may have renewed it, so it proves no bump. A cache that can write takes it over at once |
| A cache that may not read the note | As if there were none |
| A user who may not call `Status`, as in some releases with auth on | The cache refuses to start, and names the cure |
| A backup from before the first note | A running cache judges by its own mark. A later one finds it unexplained |
| The upgrade from 0.5.0, or a first installation | An etcd that was never restored is trusted. On any other the first new cache stays unready and sends nobody to list again, until `accept-restore` |
| Import | Tidemark's store names its histories, so none of this applies, and the verdict is dropped |
| Export | It writes an accepted note, since it has checked that etcd lies above the store |
| A way back to the old etcd, an emptied etcd, or a copy by `make-mirror` | A running cache's mark breaks, as does a copied note, and the lead is low: reused |

## The floor

A rollback or a restore replaces all of etcd's processes, whatever the Raft index says. So the note holds the **processes** that caches have seen, and the Raft term. etcd has *kept running* if one of those still runs,
or if the term is the same and no member in sight has restarted. Anything else was a chance to go back. The term alone would not do: a restore begins again at term 2, and a plain election would make clients relist.
Where no cache can read the metrics, [the term has to do](bugs/split_ports_hide_rollback.md).
A process is a digest of `etcd_server_id` and `process_start_time_seconds`. A cache reads `/metrics` at each of its addresses when it connects, after each election, and every 30 s.

Even under a good verdict, such a chance leaves single revisions in doubt:

| In the note | Which revisions | Who obeys it | What it does |
| --- | --- | --- | --- |
| The **unwitnessed** spans | Those after the note's own write, and after the last that the finding cache had applied, up to etcd's present one | Every cache, but for what it has seen itself | Reads from them are "too old". A version that has one [gets a new revision](bugs/revision_below_floor_passes_precondition.md) before a precondition that the cache applies can match it |
| The **floor** | All below etcd's present one, if the finding cache is starting, or [has been away for a minute](bugs/paused_cache_resumes_across_two_rollbacks.md). It cannot rule out a history that had branched off before the note | Caches that start later | Reads from them are "too old" |

A starting cache also sets the floor after a proper restore, since the backup knows nothing of later restores. Accepting a restored etcd that has no note sets the floor too. An acceptance clears the spans.
The note keeps eight, and joins the oldest. A cache behind another sees no processes, and only obeys the note.

**What is left.** Unless a cache has [witnessed](witness.md) the lost writes, the cases of the next section [still get through](bugs/prompt_cache_resumes_across_rollback.md) if etcd issues the client's revision again only after a cache has looked.
They also do if the disks are [from before the caches' upgrade](bugs/rollback_to_before_upgrade_is_missed.md), or if machines are set back with their memory. A running cache vouches by comparing its own prefix, so lost writes of other keys escape it.

## Preconditions after a restart

A mere restart of all of etcd may cost a relist or one conflict, and never needs an operator. Only evidence of a restore makes a cache refuse writes.
A cache judges only the preconditions that it applies itself: those of a standalone cache's writes over HTTP, after authorization, and never in a dry run.

At first a cache also put an unwitnessed version again before a transaction compared it, and before a write went on to kube-apiserver. Where it could not, it refused.
But it knew neither what such a request meant nor whether it was allowed. Model testers needed only a plain restart to show that:

| It did not know that | So |
| --- | --- |
| Its user may not write the keys of Kubernetes | [Leader election stopped](bugs/restart_stops_leader_election.md) |
| The write is forbidden, or a dry run | [The object was rewritten](bugs/forbidden_update_rewrites_object.md) |
| The client will never read the compared key again | [A fence broke for good](bugs/restart_breaks_fence_for_good.md) |
| etcd takes only deletions | [A full etcd stayed full](bugs/full_etcd_refuses_deletes_after_restart.md) |

It also missed [other API versions](bugs/other_version_passes_lost_precondition.md), [evictions](bugs/eviction_passes_lost_precondition.md) and [bounds](bugs/lost_bound_passes_compare.md).
Each needed another exception, so that part was withdrawn, and only [the witness](witness.md) guards them now. After an unseen rollback, such requests fare as they do without a cache.

## What no server can tell

Each of these gives a cache that starts afterwards the same answers from etcd, and the same request, as a lawful run. A running cache notices them if they lose
anything that it has seen, and records that for the others.

- **All of etcd's disks are rolled back,** or `--force-new-cluster` runs on a member that lagged. That is the state of a lawful etcd that was stopped at that moment.
- One backup is restored twice with the same bump. That is a rollback to the moment after the first restore. Two backups with one bump collide in the same way, so the manual now takes the bump from the date. A bump below the number of lost revisions is alike: the same
  backup and flags would be right had less been lost.
- A backup is taken after a proper restore but before any cache has renewed the note, and is restored with no bump, and [its last writes no longer show](bugs/later_cache_resumes_across_rolled_back_etcd.md) below the new log.
- No cache looks until k has grown as in point 2. A lawful etcd with that many idle entries gives the same answers.

While revisions are in doubt, [writes that may have a precondition are refused too](bugs/lost_revision_passes_precondition.md).
A cache that cannot reach etcd [serves nothing from a revision](bugs/cut_off_cache_serves_lost_history.md), and what it passes on is kube-apiserver's own answer.

## Reads of any age

In front of etcd, `resourceVersion=0` and serializable reads wait for a probe too. A cut-off cache [used to answer them](bugs/cut_off_cache_lists_lost_history.md) from a lost history,
and it cannot tell that from an ordinary outage.

| Rule | Verdict |
| --- | --- |
| Every read waits for a probe | Chosen. It is one line on each port, and needs no clock |
| Refuse them after 3 s without proof, and have `accept-restore` wait that long | It costs the same in an outage, and a suspended machine's clock would decide an answer |
| At the acceptance, go on refusing the reused revisions | Only the cut-off cache may know how far the lost history came, and a running etcd cannot be bumped |
| Answer with a revision that no watch can resume from | Such an answer promises its true revision, and each object carries one too |
| Have every cache confirm the acceptance | Nobody has a list of the caches, and a dead one would block it |

| Where | Cost while etcd is up | Cost while it is down |
| --- | --- | --- |
| In front of kube-apiserver | One shared probe, which the watch after a list waits for anyway | Those reads were already [passed on](standing-in.md). In the first 3 s they now wait |
| On its own in front of etcd | The same | They get 429 or `Unavailable`. Such a cache is unready and serves no watch, but a starting informer used to get its list there. Running informers keep what they have |
| In front of Tidemark's store | None | None, since its histories share no revision |

The added time was not measured.

## What the refusal costs

Informers that list and then watch get "too old" each time, so they poll until the operator acts. client-go's backoff spaces their lists 30 to 60 s apart.
**That load stays at the caches.** kube-apiserver got about one list a second of any kind, and etcd only the probes, so nothing had to be mended.

`KUBE_FEATURE_WatchListClient=false compat/bench nodes -routes tidemark -scenarios restore-prompt` ran three caches, three kube-apiservers 1.37 and three etcds 3.7.4, with 14 informers
a node and 300 writes a second. etcd and kube-apiserver were killed, and etcd was restored without a bump. Each cell is: before, the first minute, the second minute.

| | 2,000 nodes, 10,000 pods | 8,000 nodes, 40,000 pods |
| --- | --- | --- |
| Caches, cores | 0.64, 1.16, 1.14 | 1.19, 1.10, 1.06 |
| Caches, GB | 1.2, 1.9, 1.8 | 2.1, 3.2, 3.2 |
| kube-apiservers, cores | 1.34, 1.00, 1.23 | 2.29, 1.14, 1.36 |
| kube-apiservers, GB | 2.6, 3.3, 4.4 | 7.1, 6.8, 9.4 |
| Lists a second at kube-apiserver, of the commonest kind | Under 1, 1, 1 | Under 1, 2, not recorded |
| etcds, cores | 1.20, 0.86, 1.14 | 1.48, 0.86, 0.99 |
| Write p99 at etcd, ms | 72, 209, 222 | 216, 234, 460 |
| Informers that listed, % | 0, 100, 100 | 0, 69, not recorded |
| The machine's load | 211, 308, 265 | 235, 321, about 315 |
| From the acceptance until all nodes were fresh | 61 s, with every informer's contents right | Not reached |

These are single runs, on 32 virtual cores that builds and other tests were using too. **The clients were starved,** above all at 8,000 nodes: they took 46 GB and got 3 cores, and that run was stopped
after its second minute. So it offered less load than 8,000 real nodes would, and its figures are lower bounds. By the backoff, those would send about 2,500 lists a second. Scaling the half core of the smaller
run gives 2 cores more for three caches. Why kube-apiserver's memory grew was not looked into. Informers that use streamed lists were not measured: by reading, they load again only when a watch ends.

## Options that lost, and wrong guesses

| Option | Why not |
| --- | --- |
| Trust a revision on the connection that listed it, as 0.5.0 did | Two informers share a connection, and one vouched for the other. It also could not help a cache that started later |
| Refuse only up to the highest revision that the cache saw | Other caches and kube-apiserver may have seen more |
| Stop the caches | Lists and writes are right, and the operator needs them most just then |
| A file on each cache | It helps only on the same machine. It was [added later](witness.md) |
| Trust an etcd that has no note | A backup from before the first note would slip through. Refusing with "too old" instead would make a fleet poll at its upgrade, hence the third verdict |
| Read the index from `/metrics` where `Status` is kept for root | By reading, that gauge may lag behind the revision, which is a false alarm. etcd has opened `Status` again in later patch releases |
| `Status` first and last, with the read between | A model that attacked the rule saw that a member which has just started shows a low index. Now a linearizable read comes first |

- The note takes a revision at the first cache's start. Tests that counted etcd's revisions, or passed Tidemark's store off as etcd, had to allow for it.
- The way back from an import was expected to need nothing, since no revision is reused. But clients may hold the store's revisions, for which kube-apiserver would wait in silence, so it needs an acceptance too.
- After a bad restore, kinds that lie in another etcd are refused too. Telling where a kind lies had caused two bugs.
