# When informers must list again after kube-apiserver restarts

**Result.** A resume gets 410 only if kube-apiserver's release, its emulated release or its feature gates have changed since that revision.
One key in the store remembers them. Gets of a kind with a conversion webhook are passed on.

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

While kube-apiservers of two releases run side by side, the key changes whenever a kind is located at the other release, and each change can cost
informers a list. A client can also carry old objects from one cache to another that has already moved on. It can do the same between two kube-apiservers.
Since 0.5.0, [all list again when that time ends](bugs/rolling_upgrade_keeps_old_defaults.md).

**Webhooks.** An upgraded conversion webhook leaves no sign in the store. kube-apiserver's lists and watches keep old conversions in its watch cache as ours do,
but it asks the webhook at each get. So only gets are passed on, in every version, since an object may be stored in any.
