# Comparisons in the store

**Result.** A starting cache no longer lists a large built-in kind. Running caches note in etcd which versions kube-apiserver has shown just as they are stored, and a starting one serves those from its copy.
For 400,000 pods that spares kube-apiserver 13 to 21 core-seconds and 1.2 GB for each cache. The decision stands, and amends [shown versions](shown-versions.md).

## The problem

A cache serves only what kube-apiserver has shown, so each start listed each kind. With 400,000 pods of 3.2 KB on Kubernetes 1.37:

| | Took | kube-apiserver's cost |
| --- | --- | --- |
| One plain list, by curl, on a machine at a load of 100 | 16.6 s | 13 core-s |
| One page of 10,000, there | 0.6 s until its first byte | A pass over all later keys. Forty of those add about 8 core-s (estimated) |
| Six caches' first lists, on three kube-apiservers with 8 cores each | 16 to 25 s | |

That came on top of the [replay](one-replay.md) that resumes need, at a server which its own garbage collector already keeps busy. On one machine the list also got 504 and began again.

## Options

| Option | Verdict |
| --- | --- |
| Put the list off until the fleet has resumed | That was the rule. One add-on, or one administrator, ends the wait |
| Spread the pages over all kube-apiservers | The same work, sooner |
| Take the list from another cache | It helps only if one still runs, and after an outage one of them lists all the same |
| A file on each cache | A cache keeps nothing on disk |
| **One note for each large kind in etcd** | Chosen, and the only one built |

With it, the pods' state was mostly there 0.7 to 3.5 s after the copy and the past had both come, and twice after 5 to 6 s. The state of 20,000 nodes took under 50 ms. Slow caches took longer.
Its gain for the fleet was not measured by itself at full size. With 150,000 pods on one machine, where no client listed, it gained nothing: 11.7 s against 11.0.

## Why it is right

The note says: *with these defaults, and as this release renders them, every version that was live at revision R was shown as it is stored, except under these keys.*

- A running cache already compares every shown version with the stored one, to share its memory. Nothing is sampled.
- A starting cache takes the note from its own copy. Any version there that is not newer than R was live at R.
- Newer versions come from the replay. The exceptions, and whatever else is missing, are fetched one by one. If those are over a fiftieth of the kind, it is listed after all.
- The result is checked against the store's keys and revisions, like any list.
- It rests on the [name of the defaults](new-defaults.md), as every resume across a restart does. So there is no note for services, claims or custom kinds, whose form depends on more, nor if the feature gates cannot be read.
- A restore takes the note back together with the objects. A cache that has not noticed a restore could still write one, so the write is conditional on the newest write that the cache has seen.

## Costs and limits

- All caches together write a kind's note at most twice a second, and only after 200 changes. An idle store gets no writes.
- With over 500 exceptions there is no note. That is so for an encrypted kind, and after an upgrade that adds a default to every object.
- The first start lists, and so does the first after an upgrade of either program.

## What failed

The first version never wrote a note under load. A listed version is compared only if the mirror still has it, so a history that lagged by a second had over 500 "exceptions". They are now compared when the list is installed.
