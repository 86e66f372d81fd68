# A cache with only the Kubernetes API

**Result.** A cache with no `--upstream` proves freshness through the Kubernetes API alone, and broke no promise in any record. When 2,000 pods start at once, kube-apiserver
does about a fiftieth to a ninetieth of the work. A consistent list of a quiet resource takes 0.3 s, against 4 ms with etcd. The decision stands. **[Some goals are missed](#the-storm-without-resets):** kube-apiserver's memory grows
by up to an eighth of the direct figure, not a tenth, and a read of a busy custom resource takes 0.2 s at p99, not 50 ms. It took 2,400 lines of source, where 2,000 were planned. No provider was tested.

## The problem

Most clusters are managed, and give nobody etcd's keys, a front proxy's certificate, or `/metrics`. Their outages come from daemon sets and controllers, which can be pointed elsewhere.
But a watch cannot be asked for progress, so [shown-versions](shown-versions.md) had rejected this design for its wait of a second. That still holds for gets. It matters little to an informer's first list, and a resume needs no barrier.

## The barrier

**The rule.** A consistent read of a resource may be answered once the resource's *position* has reached the revision of a *probe* that was sent after the read arrived, and that revision is whole.

- A probe is a consistent list of one name in one namespace. Its revision is that of the resource's etcd. For a custom resource it counts only if [its CRD is unchanged](bugs/cut_off_watches_hide_changed_crd.md).
- The position is a revision up to which the cache has every change. It moves in two ways only:
  1. The one long watch brings an event or a bookmark.
  2. Another unfiltered watch has shown that nothing changed after revision *a* and up to *b*, and the position has reached *a*. It then moves to *b*.
- A probe that answers with less than the position had when it was sent means another history. Nothing passes after that.

**Why that is right.** It needs four promises of the Kubernetes API, and one fact about kube-apiserver.

1. A list that names no revision is the most recent. So a write that was acknowledged before the read arrived has a revision at or below the probe's.
2. Revisions of one resource compare as integers. Those of two resources are never compared, since they may lie in two etcds.
3. A watch from a revision shows every later change in order, or fails. The long watch is always opened at the position, so after an event at *r* the cache has all changes below *r*. The exception is [the revision inside which it opened](bugs/watch_inside_revision_loses_its_rest.md), whose changes [a second watch counts](bugs/moved_watch_skips_rewritten_version.md).
4. A bookmark covers all that came before it on its own watch. A short watch that began at *a*, or whose last event was at *a*, and that then gets a bookmark at *b*, proves the range empty on every server.
5. A revision can change several objects, and kube-apiserver takes them in one at a time. So *r* is [whole](bugs/managed_list_shows_part_of_revision.md) only once a watch has shown a later revision, or a bookmark at *r* with no event there. Only if etcd stands still for 1 s is a bookmark after *r*'s events believed.

No other step uses a clock, or knows which process answered. Timers decide only when to ask, so if kube-apiserver changes when it sends bookmarks, reads get slow and not wrong.
`kinds/reflector/barrier.rs` is the rule alone, and its test runs it against a model in which probes and watches lag by any amount.

**Getting a bookmark.** A busy resource's next event passes the probe's revision. A quiet one needs a bookmark, which kube-apiserver sends 2 s before a watch's timeout, on a timer of 1 to 1.25 s.
So once a read has waited 50 ms, the cache opens a watch with a timeout of 3 s every 0.9 s. The bookmark is recent only if a probe has made that same process ask etcd for progress, so both use one connection.
There are three such connections, and the address that `/api` advertises tells whether they lead to different processes. A resource with watchers is also proven after 5 s of silence, which finds a frozen server.

### Options

A prototype in Go tried these, with 508 informers, on a machine at a load of 50 to 450. Each answer was checked against etcd.

| Option | Outcome |
| --- | --- |
| Answer when the probe returns | 19 of 1,191 answers stale with no fault, and 708 of 765 with the watch 1.5 s late |
| Compare `remainingItemCount` | 701 of 767 stale with the late watch, since it misses updates |
| The bookmark of a filtered streamed list | 676 of 722 stale. It says nothing of another watch |
| The clean end of a watch of 1 s | 75 of 5,389 stale while kube-apiserver was paused for 1.6 s at a time |
| Ordinary bookmarks alone | Every read of a quiet resource timed out at 5 s |
| Compare a list of metadata | 302 ms of kube-apiserver's time for 20,000 objects, and its revision is below etcd's |
| Write a marker object and wait for its event | Right, and 27 ms at p99. But it needs a permission to write each resource, and every watcher sees 70 writes a second |
| Probes and short watches on one connection | Right. 1,301 ms at p99 |
| **The same on three** | Right in over 32,000 answers. 913 ms at p99 |

A probe costs kube-apiserver 1 ms. Without the namespace it costs 24 ms, and `limit=1` costs 12.

The prototype applied the events of its short watches too. On a busy resource that lagged, those brought 300,000 duplicates, and during an upgrade they would mix two releases' defaults.
Here a short watch only names empty ranges, and is dropped after 32 events.

## Other decisions

| Question | Choice, and why |
| --- | --- |
| Reuse the history that is matched against etcd? | No. Nearly all of it waits for the second source. The list, the replay, the records and the window's rule are shared, and the HTTP side has no branch on the mode |
| Which process is that? | `/metrics/slis` is forbidden, so all processes of one release count as one. The long watch moves among them, [with a comparison](#each-connection-stands-alone). After 12 dials that find none which resumes it, watchers get 410. So an upgrade costs one relist, at its end |
| A second change at a published revision | The history ends with 410. kube-apiserver itself gave lists of 2,982, 2,583 and 2,134 objects at the revision that deleted all 3,000, so only a later revision shows that one is whole |
| Resumes from before the cache's start | [The replay](past-from-kube-apiserver.md), and one exact list from before its first change for the replaced versions. The first resume reaches up to 8,192 revisions further, because the rest of a fleet comes later |
| Gets, and lists of one name | Forwarded with no review. Two reviews cost kube-apiserver more than the read |
| Counting a forwarded resume | Not done. A cache that writes nothing could not [get its client past](counting-a-resume.md) a revision that fails |
| How a pod gets the CA | In an annotation, which the token's volume projects. The prototype's config map had to exist in every namespace. A webhook would work before Kubernetes 1.36, but each new pod of a storm would wait for a cache |

## Each connection stands alone

Ten bugs of 0.6.0 came from letting one connection vouch for another. No process has a name in this mode, so three rules replace that trust. The figures below are from before them.

1. **Objects come from a connection that has itself been checked:** its release, its store's revision, and a changed CRD's schema.
2. **Objects are trusted while the process that listed them and the one that watches them both run.** The watch is read during a list. A list has its own connection, which stays open afterwards. When either connection is lost, or all those for proofs are, the kind is listed exactly at the position. No newer state is served until that list has equalled the cache's in names, revisions and bytes. A new watch is compared where it began, and its changes and bookmarks are held back until [a whole list](bugs/stalled_revision_skips_rewritten_version.md) has done that. Watchers get 410 if the list differs, or if etcd has compacted that revision.
3. **A custom kind's revision is published only after its CRD and APIService have been read** at or past it.

| Option | Verdict |
| --- | --- |
| List in parallel pages over pooled connections, as before | During a rolling restart the list comes from an old process and the watch from a new one, which never loses it |
| List and watch at once on one HTTP/2 connection | A watch there was over three times slower in the prototype |
| Serve new states during a comparison | Consistent reads would show a lost history meanwhile |
| List and then watch on one connection | Built first. Whatever delayed the list silenced watchers: [a freeze](bugs/freeze_during_comparison_silences_watchers.md), [its size](bugs/slow_list_of_changing_kind_never_ends.md) or [a compaction](bugs/compaction_expires_moved_watch.md) |
| Publish a new watch's changes at once, and compare at the head | Built second. [A change hid a restore](bugs/later_write_hides_etcd_restore.md), or [let its watcher resume elsewhere](bugs/unchecked_event_hides_restore_from_watcher.md) |
| Hand the watch over to the connection that has listed | It saves a connection, but nothing would vouch for the changes that came during the list |
| Skip the comparison if the watch's connection is still open | Built first. [A balancer can lead one connection to several processes](bugs/http_balancer_hides_other_defaults.md) |

## Figures

`compat/bench managed`, on one quiet machine with 32 cores, which ran one etcd, three kube-apiservers, three caches and all clients. There are 20,000 config maps of 1 KB.
**Each figure is one run.** Storms and barrier on 1.37, and the faults, ran on 4cfb84ca just before it was rebased. The rest ran on 0fd0917f, likewise.

**2,000 pods start at once,** and each reads every config map. The caches had not listed them yet. The goals were a tenth, a tenth and a fifth.

| Through caches / directly | kube-apiservers' core-seconds | Their growth in MB | The last pod is fresh, s |
| --- | --- | --- | --- |
| 1.37, streamed lists | 15 / 1,355 | 213 / 1,830, **a miss** | 10.3 / 53.8 |
| 1.37, a list and a watch | 14 / 658 | 198 / 2,640 | 4.6 / 28.6 |
| 1.34, streamed lists | 15 / 1,274 | 171 / 2,187 | 12.5 / 49.2, **a miss** |
| 1.34, a list and a watch | 13 / 758 | 201 / 4,405 | 4.7 / 31.5 |

What is left at kube-apiserver is reviews. The caches reset 1,100 to 1,200 of the streamed lists, which then began again. That is probably their rule for a response that is left unread for 2 s while others wait,
since one process played all pods. It was not profiled.

**A small consistent list,** with its reviews, at p50 and p99 in ms. Another key of etcd is written 100 times a second.

| | Goal at p99 | 1.37 | 1.34 | 1.37 with `--keep-reviews 5s` |
| --- | --- | --- | --- | --- |
| 3,000 writes a second, 930 reads | 50 | 15, 38 | 16, 45 | 11, 31 |
| Quiet, 580 steady reads | 1,000 | 275, 963 | 334, 710 | 297, 699 |
| Quiet, the first read. The second figure is the worst of five or six | 2,500 | 655, 1,195 | 507, 1,091 | 643, 1,307 |

By kube-apiserver's timers, a first read can take about 2.3 s.

**Keeping reviews** saves a client that polls about 4 ms a read, and took the kube-apiservers from 0.30 cores to 0.23 at 33 reads a second. In a storm it can save only one review in four, since each pod has its own token and
asks each question once. That run was in fact the worst: 866 lists began again, and it took 11.5 s and 21 core-seconds. So the flag is off. `--cache-secrets` is off for safety alone, and was not measured.

**All caches away for 25 s** at 3,000 writes a second, under 2,000 stock informers. kube-apiserver then remembers 34 s.

| Replay | Listed again | Fresh at p50, and the last |
| --- | --- | --- |
| 4cfb84ca: eight segments at once, and the margin as a second replay | 652 on 1.37 | 16 s, 71 s |
| 0fd0917f: one replay with the margin, oldest first, and a bookmark each second | 0 on both releases | 14 s, 24 s |

We had guessed that more parallel watches would finish sooner. They slowed each other, so kube-apiserver forgot the oldest changes before they were read, and clients that were 1,000 revisions behind the first got 410.
The replay's own change and the bookmarks were not measured apart. It still takes 8 to 11 s, and each cache makes its own.

**Faults,** from 1.34, with 3,000 and 2 writes a second by turns. The checker compares with a watch on etcd.

| | Relists of 15 watchers |
| --- | --- |
| Each kube-apiserver frozen for 5 s | 0 |
| Each killed and replaced by 1.37 | 15 |
| All killed at once | 15 |

No promise was broken in 779 lists and 182,880 events. 79 responses did not come from memory, and 16 were refusals. A restore of etcd is tested only against the barrier's model.

## The storm without resets

The suspect above was right: [the eviction of unread answers](bugs/storm_resets_live_readers.md) reset the lists. These runs had 16 cores of a shared machine at a load of 30 to 250, so trust the counts more than the times.
The old build is d8582f5c, and the new one 6daa1f0c. The first new run on each release had the fix, but an earlier base and no LTO. Old and new took turns.

| Streamed lists | Lists reset | kube-apiservers' core-seconds | Their growth in MB | Fresh at p50, s | The last, s |
| --- | --- | --- | --- | --- | --- |
| 1.37, old | 769, 671, 615 | 8.1, 6.3, 9.1 | 174, 169, 207 | 5.0, 5.0, 7.8 | 7.4, 7.2, 11.8 |
| 1.37, new | 0, 0, 0 | 6.1, 5.9, 8.6 | 163, **209, 177** | 7.7, 6.1, 13.7 | 8.2, 6.4, **16.6** |
| 1.37, directly, one run | | 915 | 1,700 | 46.6 | 79.1 |
| 1.34, new | 0, 0, 0 | 6.0, 5.0, 6.7 | 191, 157, 128 | 7.2, 6.5, 9.5 | 7.6, 7.0, 10.1 |
| 1.34, directly, one run | | 909 | 2,058 | 61.4 | 109.7 |

Bold figures miss their goals. **We had guessed that the resets caused both misses, and these runs show no such gain.** The median even got worse, perhaps because each reset thinned the crowd for a second.

- **Memory.** With 12 pods, the three caches' lists grew kube-apiserver by 33 MB. So the rest comes with the 4,000 reviews. One review for each pod, in place of two, was not tried.
- **Time.** In a profile of the old build, set-up included, the process that plays all pods had 56% of the samples and the caches 17%. Nearly half of the former were in the kernel's spin locks and halts. The caches send over 40 GB of TLS in about 30 core-seconds.

**The barrier,** at p50 and p99 in ms, with reviews. Each is one run, and broke no promise. The goals at p99 are 50, 1,000 and 2,500.

| | Busy | Quiet, steady reads | The first read |
| --- | --- | --- | --- |
| Config maps, 1.37 | 14, 42 | 300, 1027 | 644, 1197 |
| Config maps, 1.34 | 17, 51 | 327, 988 | 877, 1118 |
| Custom, 1.37, a tenth of the objects and writes | 137, 218 | 433, 993 | 668, 955 |

Config maps lie right at two of the goals. **A busy custom resource misses its goal fourfold,** even at a tenth of the load. Its probe also lists the CRD consistently. CRDs are quiet, so that list probably waits
for kube-apiserver to ask etcd for progress, which it does every 100 ms. That was not traced.

The first three runs of `barrier-custom` failed. The one whose log was kept had a state that was not etcd's: the scenario stored objects with no generation, and kube-apiserver shows those with generation 1. It now stores that, and the check is unchanged.

**All caches away for 25 s,** one run on each release: none of 2,000 informers listed again, and the last was fresh after 23 and 24 s.

## Shard selectors

In front of kube-apiserver, with or without etcd, a read with a `shardSelector` comes from memory only if kube-apiserver applies one too. Without its feature gate it ignores the option. No speed was measured.

| How to learn of the gate | Verdict |
| --- | --- |
| `/metrics` | A managed cluster forbids it |
| Send a bad selector | The answer is a 500, which counts towards the cluster's alerts |
| Ask when a resource is first listed | Every cluster would pay, and a cache with only the API would miss a restart with other gates |
| **Look for `shardInfo` in a list of one name, every 10 s while such reads come** | Chosen. Lists of custom resources never have it, so for those the CRDs are listed |

Lists of metadata lack `shardInfo` too, and the cache leaves it out in both cases. Our parser took unmatched or very deep parentheses and Unicode spaces, which CEL refuses. It now refuses them, and whatever it refuses is forwarded.
