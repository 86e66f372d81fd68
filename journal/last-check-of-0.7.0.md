# The last check of 0.7.0

A model tester who wrote none of the code ran the program of commit 500d1cab under faults in all four modes, and checked what clients sent and received.
The loads and checkers are those of an earlier model tester. For this check, the full-speed writers were changed to avoid a stalled server, and most records were judged a second time with most excuses taken out.

**No run lost a confirmed write, and no answer from a cache's memory or from the store had wrong contents or was stale.** Five of the 26 runs failed, as described below. The cause of one is only likely. No failed run was repeated.
The three controls each leave out a failed run's suspected trigger, and replace no verdict. One new bug was found, a needless 410.

## Runs

Members, caches, edges and kube-apiservers were killed, stopped, paused, slowed and cut off, for 45 s at full speed, and otherwise for 70 to 140 s. The machine had 32 cores and was shared, with a load average of 14 to 230.
Events are those that watchers received. Reads are lists, pages, gets, ranges and initial states. Rates count confirmed writes, over the seconds that had any. The count of faults includes the operator's commands.

| Mode | Run | Faults | Revisions | Events | Reads | Writes a second, median / peak | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Own store | TLS, rights, restores and overrules | 119 | 49,094 | 544,616 | 28,441 | 639 / 1,132 | Passed |
| Own store | Full speed, TLS, rights | 81 | 100,377 | 354,240 | 21,013 | 3,442 / 4,073; 3,000 or more in 25 of 32 s | **Failed** (1) |
| Own store | Control: full speed, TLS, no renewals or checks of rights | 53 | 170,482 | 604,433 | 38,059 | 3,470 / 3,969; 3,000 or more in 48 of 51 s | **Failed** (4) |
| Own store | Small windows, compaction, damaged values, two members at once, HAProxy | 96 | 30,724 | 364,579 | 22,543 | 455 / 967 | Passed |
| Own store | Changes of members, lost disks | 80 | 21,930 | 278,338 | 17,133 | 325 / 917 | Passed |
| Own store | Rival histories and `resolve` | 78 | 23,991 | 241,916 | 22,418 | 213 / 687 | Passed |
| Own store | Frozen disks, 6 s of history | 27 | 29,473 | 683,988 | 29,289 | 284 / 665 | Passed |
| Own store | Upgrade from 0.6.0 | 89 | 31,092 | 415,904 | 26,131 | 318 / 592 | Passed |
| Own store | Power cuts that lose unsynced sectors, sick members | 14 | 23,492 | not counted | 43,865 | about 490 (mean) | Passed |
| Over etcd | TLS, rights, restores | 75 | 26,922 | 313,633 | 22,210 | 330 / 699 | Passed |
| Over etcd | Full speed | 26 | 135,813 | 374,293 | 49,593 | 3,145 / 3,862; 3,000 or more in 27 of 49 s | Passed |
| Over etcd | etcd 3.5, locks, compaction | 47 | 39,604 | 349,283 | 23,217 | 416 / 900 | Passed |
| Over etcd | Rollbacks, restores without the bump | 6 | not counted | 40,947 | 1,229 | about 16 (mean) | Passed |
| Before kube-apiserver | 1.34, rights, restores | 43 | 36,584 | 582,555 | 5,563 | 520 / 641 | **Failed** (2, 3) |
| Before kube-apiserver | 1.37, full speed | 26 | 192,533 | 697,829 | 1,843 | 3,412 / 3,740; 3,000 or more in 53 of 60 s | Passed |
| Before kube-apiserver | 1.37, small windows, compaction | 53 | 31,186 | 251,261 | 3,865 | 434 / 630 | Passed, but met an open bug (2) |
| Before kube-apiserver | 1.37 on Tidemark's store | 55 | 27,052 | 405,310 | 4,322 | 336 / 671 | **Failed** (2) |
| Before kube-apiserver | Control: 1.34, restores, one key a revision | 46 | 24,027 | 201,731 | 1,671 | 326 / 533 | **Failed** (3) |
| Before kube-apiserver | Control: Tidemark's store, one key a revision | 59 | 24,985 | 240,239 | 5,192 | 327 / 548 | Passed |
| Before kube-apiserver | Rollbacks, restores without the bump | 5 | not counted | 26,646 | 1,598 | about 12 (mean) | Passed |
| Before kube-apiserver | 1.34 and 1.37, CRDs, secrets, services, revocations | 25 | 13,559 | 19,258 | 5,262 | about 59 (mean) | Passed |
| API only | 1.34, rights, restores | 47 | 39,801 | 394,574 | 4,298 | 509 / 773 | Passed |
| API only | 1.37, full speed | 33 | 166,068 | 458,350 | 1,471 | 3,137 / 3,394; 3,000 or more in 46 of 56 s | Passed |
| API only | 1.37, small windows, compaction | 53 | 33,538 | 376,214 | 2,976 | 396 / 664 | Passed |
| API only | 1.29, nearly idle | 60 | 998 | 5,705 | 2,504 | 8 / 20 | Passed |
| API only | Services, leases, a custom kind, upgrades | 15 | not counted | 3,990 | 1,913 | about 17 (mean) | Passed |

Every mode held a median of over 3,000 writes a second under faults. In those runs etcd ran without fsync, the store with it, and there were only some hundreds of objects.
Before kube-apiserver and with only the API, the main load writes straight to etcd or the store. The main checker caught 34 of 34 faults that were planted in a record.

## What failed

1. **A member did not start. This was the harness's fault.** It restarted all members while it was replacing one's certificate and key. That member exited, since the two did not match, and was not started again for 127 s.
   The others waited for it, as the manual says, and all served within a second of its return. No write was lost and no answer was wrong. Only the first 27 s of that run had both faults and full speed.
2. **A forwarded streamed list showed part of a transaction,** once in each of two runs. That is kube-apiserver's answer. With no cache, 14 of 806 streamed lists at kube-apiserver 1.34 did the same.
   It takes a program that writes several objects to etcd at once. Neither control with one key a revision showed it.
   In both runs, the cache that forwarded the list wrongly reported at about that time that pods lie in another etcd, which is [an open bug](bugs/list_inside_revision_looks_elsewhere.md).
   That bug showed in 3 of the 4 runs of the main load with such transactions, and 24 later pages in those runs got its 410. It shows on 1.34 too.
3. **A watch from memory ended cleanly with no last bookmark,** five times in two runs. Each ended over 2 s after its timeout. In one the cache was paused, and the others fit a slow reader or a delayed cache.
   By reading, the cache does that on purpose (`DEADLINE_GRACE`), so as not to send what was written after the deadline. No event was skipped. The manual promises the bookmark to an idle watch, and does not name this case.
4. **Edges answered three resumes with 410, though their revisions were under 40 s old.** The watched object had not changed. All three answers put the oldest revision at the moment when one member, given an old disk, fetched a snapshot.
   So the likely cause is that older events were asked of that member, which has none from before its snapshot, while another member still had them. [The manual](../docs/http-api.md#resuming) promises such a resume if "the store still has the events".
   There was no time to confirm this in the code or to repeat it, so it is a lead with no script. The cost is a relist.

## Two flags from earlier runs

- **A later page got 410 just after a restart, with only the API.** It failed no run here, but is now traced, and is [a new bug](bugs/starting_cache_expires_page.md). A cache that forwards a later page before it has read discovery takes the token for expired.
  A script shows it in 4 runs of 4, on 1.29, 1.34 and 1.37, and on 0.6.0 too. It passes with the trigger left out. The cache fails `/readyz` meanwhile, and the client lists again.
- **A cache over etcd stayed unready for 40 s.** It did not recur in the three runs that check this. The earlier log shows a feed that lagged at a load average of 150, and a cache that recovered by itself about 5 s after the limit. Why it lagged is not traced.

## What the checkers excuse

| Excuse | Judgement |
| --- | --- |
| A 410 after all of etcd or all kube-apiservers restart, or after a compaction before kube-apiserver | Sound for safety, since a 410 is never a gap. It is wider than the manual: whether a 410 was needed is not judged for any earlier history, nor for watches with small windows |
| An unchanged rewrite after all of etcd restarts | Sound. It is documented |
| etcd answers a transaction of only compares from an old state | Sound. Those calls went straight to etcd. At the store and at caches they are judged |
| Forwarded watches: bookmarks, and 410 | Sound for bookmarks. The rule is too wide, since it would also hide a watch that stops, or a resume inside a revision. Without it, neither showed. It did hide 32 answers of 410 to recent revisions. Those that were looked at followed a restart of both a cache and a kube-apiserver |
| Forwarded lists and watches at a revision of several events | Within the promises, which give forwarded reads only kube-apiserver's. But clients are harmed: 10 lists showed part of a revision, 4 watches skipped an event with no 410, and one got a bookmark too early. The rest of such a watch is not judged |
| Any "continue token can no longer be used" before kube-apiserver, as the open bug above | Too wide. It would hide the new bug in that mode. Each run in which it applied also logged the open bug's message |
| Any cancelled etcd watch from a future revision, over etcd | Too wide, since it asks for no restart or restore. It applied 167 times in a run with both, where the manual allows it. It applied once with neither, to a watch that goes on to etcd, in a run with compaction |
| A 410 for the first 1,500 revisions after a restore of etcd | Covers [an open bug](bugs/late_cache_expires_restored_revisions.md), with an arbitrary bound. It hid 5 answers of 410 at a chained cache, and a forwarded one |
| With only the API, a clean end with no bookmark | Not sound: it excuses nearly every case. Without it one showed, 3 s after its timeout, like the third failure |
| With only the API and an idle etcd, bookmarks that lag | Not needed in this run |
| A cache that has shed all its clients may stay unready | Documented, but the checker sets no limit on it |
| With kube-apiserver, any status of a refusal | Too wide. In one run with restores, 14 reads by a permitted user got 403. They were not traced, nor counted in the other runs |
| In the load of several kinds, a 410 for a recent revision is only noted | Leaves resumes unjudged there. There were 326, in bursts after restarts and a CRD's change, with two releases of kube-apiserver. They were not traced singly |

The loads also avoid open bugs. With only the API they write one key a revision, so the fix for a watch that opens inside a revision was not exercised.
The rollback runs start no cache during a rollback, and before kube-apiserver send no preconditions. So they say nothing about the three open bugs that lose data.

## Not judged

- Size, speed and memory: 8,000 nodes, 400,000 objects, mass relists, limits and overload.
- Fair sharing, and the shares of shedding.
- Schemas, finalizers, certificate chains, the rotation of a CA, etcd's authentication and audit logs.
- Import, export, most other commands, the upgrade from 0.5.0, five members, full disks and lost packets.
- Clients other than Go's, and the tutorials.
- Rights and implied namespaces were judged, but no planted fault shows that those checks can fail.

## Leads, by reading

- The new bug's code also runs in a cache that reads etcd.
- The end of a watch after its deadline may fall inside a revision of several events. Its resume would then get 410.
