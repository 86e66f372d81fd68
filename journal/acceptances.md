# What ends the evidence of a rollback

**Evidence only grows. Only a later acceptance ends it, or a restore as documented.** "Later" is shown by naming etcd's runs, and never by a clock.
This replaces the count of acceptances in [the first design](restores-of-etcd.md), and the table "Which etcd it speaks of" in [the witness](witness.md). The decision stands.

## The problem

Model testers of 0.8.0 showed six ways in which a cache dropped what it knew, after over a dozen had been mended one by one. They had three causes.

| Cause | Rule now |
| --- | --- |
| Any higher number in the note passed for a new acceptance | An acceptance ends a memory only if it is shown to be later |
| A running cache and a restarted one took different paths, and each dropped evidence that the other kept | Whenever etcd may have restarted, a running cache compares its own witness. The judge weighs its own memory and those of earlier runs by one function |
| A witness that might be of another etcd was dropped | It makes that cache refuse revisions, and stays on disk |

## Later, without a clock

An *epoch* is a time in which etcd has kept running. The first cache that finds a restart gives the new epoch a random name, in the note. The note and each witness list the last eight.
A disk that is put back takes a restart, so each epoch has one history. An acceptance that a cache has not seen before is later than its memory in three cases.

| Proof | It ends |
| --- | --- |
| etcd has kept running since the acceptance. The cache has not read this run since, and every other run had ended | Everything |
| The acceptance lists the cache's last epoch as ended. The command copies the note's list, and each cache that hears of it in time adds its own | Everything |
| The acceptance was made within the cache's last epoch | The verdict. A loss that shows now has come after the acceptance |

The first does not hold for [an epoch that the cache has left before](bugs/running_etcd_with_old_acceptance_ends_alarm.md), since two etcds have then run at once.

**One case cannot be decided.** A cache returns and finds its writes missing, and an acceptance that it has never seen, and etcd has restarted since that. Either etcd was rolled back, accepted and restarted.
Or it was accepted long ago on a disk that was then moved aside, while the cache followed a copy, and that disk is back. The disk and the witness hold the same bytes in both, unless another cache has noted the order.
The cache raises the alarm, and the operator accepts again. 0.8.0 guessed by the clock, and was wrong in the second case.

| Option that lost | Why |
| --- | --- |
| Keep the highest number ever seen | It rests on the operator's clock, and misses an old acceptance that the cache has never seen |
| Remember the numbers seen | It misses the same |
| Let an acceptance name the alarm that it ends | A cache that slept through the rollback has no alarm yet. It would raise one after every acceptance |
| Only the first proof | Any restart of a lone etcd would make a returning cache raise a second alarm |

A witness of 0.8.0 has no epoch, and is judged once by the old rule. A cache of 0.8.0 or 0.7.0 drops the epochs when it writes the note, which can only cost a second acceptance.
The files of overlapping restarts are now emptied once the new witness is on disk. They would otherwise outlive the list of epochs, and raise an alarm after every power cut.

## A witness of another etcd

| etcd contradicts the witness, and has | Who refuses revisions |
| --- | --- |
| The witness's root | All caches |
| Another root and the same cluster id, and the cache has `--state-dir` | All caches |
| Another root, otherwise | Only this cache |

The last row also holds if the root differs and compaction has left nothing to compare. There the cache writes no verdict and leaves its file alone. So a mistyped `--upstream` stops no other cluster, and raises no alarm once it is corrected. [A list from the other etcd](bugs/corrected_upstream_resumes_other_etcd.md) can then still be resumed.
Writing the verdict wherever etcd has no note was rejected: deleting the file would then be no way out, and the protection would depend on which cache starts first.
The price is that a cache with no witness, such as one behind this one, still serves in that row.

## After a documented restore of reused revisions

The bump moves etcd's revision and no key's. So the alarm now passes into a second stage, which ends when every key has been written again. Whoever does that then writes an acceptance.
A cache does it if it may write all keys and etcd holds at most 256 MiB and [has the room](bugs/unasked_rewrite_fills_etcd.md), and `accept-restore` does it otherwise. A cache's acceptance ends only verdicts, since no client was restarted for it.

| Option that lost | Why |
| --- | --- |
| Renew a key when a precondition names it | That covers only a standalone cache's writes over HTTP. For the others it was [withdrawn](restores-of-etcd.md#preconditions-after-a-restart) |
| Rewrite only the keys after the backup's note | A disk that was put back has a note from after the histories parted |
| Let a cache rewrite an etcd of any size | It could fill etcd with nobody watching |

A compare of `create_revision` or `version` can still match a lost key, since only deleting the key would change the first.

## The exhaustive check

`crates/mirror/src/restores/sequences/` runs the judge against a model of etcd and two caches. It takes every sequence of five out of 16 steps, from five beginnings, and then brings back the caches that are away.
That is 6.4 million sequences, in about 25 core-seconds. Its only failures so far came from a mistake in the model. No fault was planted to see that it is caught.
The operator's clock runs backwards, and clients pass every lost revision before a cache looks. The promises are checked against what each cache has seen in the model, and never against the judge's own state.
It does not model the calls to etcd, a write of the note that fails, chained caches, or members that diverge.
