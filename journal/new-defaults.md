# When informers must list again after kube-apiserver restarts

**Result.** A resume gets 410 only if kube-apiserver's release, its emulated release or its feature gates have changed since that revision.
A set in the store remembers them, and an upgrade costs one list, at its end. Gets of a kind with a conversion webhook are passed on.
Since 0.8.0, the kinds whose objects have not changed are [exempt](upgrade-exemptions.md) from that list.

**Problem.** kube-apiserver applies defaults as it reads, so a restart with another gate changes objects at the same revision. Its own watchers get 410 after
every restart, and so see the new form. Ours resumed, and kept the old form for good: a stateful set never gained `maxUnavailable`.
This is a matter of right answers, so only the chosen option was built.

| Option | For | Against |
| --- | --- | --- |
| 410 after every restart, as kube-apiserver does | Nothing to detect | The whole fleet lists again, which is what the cache is there to prevent |
| Compare the new list with the old state, byte by byte | Exact, and spares the kinds that did not change | Only a cache that held the old state can tell. One that restarts too, or had not followed the kind, cannot |
| Release and gates, remembered by each cache | No write | The same gap |
| Release and gates in a config map | Visible with kubectl | The cache's user would need a right to write, and admission webhooks would stand in the way of a start |
| **Release and gates in a key of the store** | Any cache can tell, and the write's own revision is the limit for resumes | One read for each kind at a start. Every kind lists again after an upgrade, as it does at kube-apiserver |

The gates come from the metric `kubernetes_feature_enabled`, because `/flagz` is off before 1.36. An idle 1.34 sends 1.6 MB for it, and 1.37, which
takes a filter, 19 KB. So each process is asked once, and beside the first list instead of before it.

The first record notes no change. Otherwise the first start of a cache would refuse every client that moves over from kube-apiserver.

**Webhooks.** An upgraded conversion webhook leaves no sign in the store. kube-apiserver's lists and watches keep old conversions in its watch cache as ours do,
but it asks the webhook at each get. So only gets are passed on, in every version, since an object may be stored in any.

## The record is a set

While kube-apiservers of two releases run side by side, a revision does not tell which of them a client has seen. 0.5.0 kept one name outside the prefix. Caches polled it, wrote their own over it as contested,
and ended the contest after 5 s of silence by their own clocks. A cache that [died before its next poll](bugs/stopped_cache_leaves_old_defaults.md) left no trace of what it had served.

**The rule.** The record lies under the prefix, and holds a set of names and the revision of the last removal.

1. A kind's history begins only once its defaults are in the set, and resumes nobody from before the last removal.
2. It never passes a revision at which the record has another removal, or lacks its defaults. The record comes on the same feed as the objects, so that is exact.
3. A cache holds each name that it serves by a key with a lease in the store. It removes only other names than its own, and only those with no holder.

**Why that is right.** Between two removals the set only grows, so it has every form that was handed out with a revision of that time. If a client holds a form that no cache serves any more, a cache with another form
removes it, and by rule 2 no watch gets past that. A lease that ends too early or too late changes only when informers list. So no answer rests on a clock, and a paused cache finds the removal before anything that follows it.

| Option | Outcome |
| --- | --- |
| Mark every change of the one name as contested | Built. Every upgrade then ended all watches twice |
| End older watches when a name is added, too | An upgrade of one node would be told sooner, but every upgrade would cost two lists |
| Heartbeats in the record, timed by each reader | Each cache would write for ever, and move the revision of an idle store |
| **Holders with the store's leases** | Two writes for each run of a cache, and a renewal every 2 s. The lease is 8 s, which outlasts an election and a quick restart |

- **A kind that moves to other defaults** starts a new history, and its watches end cleanly. Ending them with 410, as before, would cost a list at each move of a rolling upgrade.
  A later process must name its defaults before it shows anything, or its events would reach watchers unrecorded.
- **A kind keeps its hold from one history to the next.** Otherwise each removal would let the other cache's hold lapse, and two caches would remove each other's defaults for ever.
- **If the store refuses the write,** the kind is passed on. 0.5.0 served it anyway, and could then miss an upgrade. Refusing every resume would make informers poll a read-only store, and failing `/readyz` would keep away the deletions that mend a full one.
- **The first record takes over** 0.5.0's name and limit. The old key stays, since caches of 0.5.0 may still run. Those hold no lease, so kube-apiserver should not be upgraded while they do.
  `bugs/scripts/upgrade_keeps_gateways_informers.py` checks the step with a build of 0.5.0.
