# A lone store skips to the clock at each restart

**Result.** A lone store that finds a log on its disk raises its revision to the time in microseconds, and compacts all before, before it answers anybody. It keeps its keys and leases.
That closes the two wrong answers after a start from an old copy, to [an early](bugs/watch_from_unissued_revision_skips_changes.md) and [a late](bugs/late_resume_at_old_lone_disk_skips_changes.md) resume.
The cost falls on every restart: caches copy the store again, clients list again, and a waiting `etcdctl lock` fails. Clusters are unchanged.

## The problem

A member of a cluster asks the others whether its disk is current. A lone store has nobody to ask, and an old copy has the bytes that were once current. If it counts on, it issues the lost revisions again.
A client that holds one then resumes in the wrong history, or passes a precondition on a version that it never read.

## Options

| Option | Verdict |
| --- | --- |
| Skip to the clock, and keep the history | Built before 0.7.0, and taken back. Much code walks revisions one by one, and an edge's list failed in 10 runs of 36 |
| Cancel watches from the future after a restart | Built, and taken back. It missed the late client, and cancelled lawful watches |
| Skip only after a crash | A copy of a store that was stopped cleanly is just as old |
| Add a constant to the revision | Two starts from one copy choose the same number |
| Spare the first start after a restore | A restored directory can be copied too |
| **Skip to the clock, and compact** | Chosen. It is the command with which a restore begins, and caches of 0.7.0 already follow it |

## A clock that is behind

If the clock is not above the store's revision, it says nothing about the lost ones. These were weighed by reasoning.

| Option | Verdict |
| --- | --- |
| Go on from the revision plus one | It reissues lost revisions, and only a warning would say so |
| Wait until the clock has passed the revision | It then starts exactly where the lost revisions lie, and the member's clock does not see a correction |
| Jump by a random amount | It takes the store ever further from the clock, on which a later restore relies |
| **Exit, and name `--first-revision`** | Chosen. A machine that boots before its clock is set needs no operator, since the unit file starts the store again |

A clock that is wrong but above the old copy's revision goes unnoticed, as it does in a restore.
`--first-revision 1` counts only at the founding, so such a store also skips when it restarts.

## A flag that stays in the settings

0.8.0 restarted at the higher of the clock and `--first-revision`, so [two starts from one copy chose the same](bugs/lone_store_repeats_first_revision.md). These were weighed by reasoning.

| Option | Verdict |
| --- | --- |
| Use the flag only if the clock is behind the store | A copy that is ahead of the clock still repeats |
| Record on the disk that the flag was used | The old copy lacks the record |
| Add a random amount | Half the time the second start is below the first |
| Add the clock only while the flag is above it | The start falls back once the clock has passed the flag |
| **Always add the flag to the clock** | Chosen. With the same settings, a later start is always higher. The store then stays ahead of the clock, and needs the flag for good |

A store that starts read-only [skips only when its alarm is lowered](bugs/restarted_lone_store_overtakes_export.md).

## Tests that need a history

Most tests of a cache use one process in the place of etcd or a cluster, and put an old disk under it to have revisions issued twice. With the skip most still passed, but no longer tested anything.
So their harness gives the hidden flag `--trust-lone-disk`. The tests of the store itself do not, unless they read a history from a disk, as those of earlier releases' fixtures do.
The simulation skips only in its runs with restores, since its checker can follow a skip only where it keeps several histories.
