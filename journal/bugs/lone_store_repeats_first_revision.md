# A lone store with a fixed `--first-revision` issued lost revisions again

Status: fixed.

**Found by** a model tester who checked clients' records against the promises.

**How it showed.** A lone store had a `--first-revision` above its clock in its settings. It confirmed a write, and was started from an older copy of its directory. The next write got the same revision, and a write "if unchanged" since the lost one replaced it.

**Cause.** A restart went to the higher of the clock and the flag. So the flag took the place of the only thing that tells two starts from one copy apart.

**Fix.** A restart goes to the clock plus the flag. [The options](../lone-restarts.md#a-flag-that-stays-in-the-settings).

**Test.** `store::lone_restarts::a_lone_store_on_an_old_disk_issues_no_revision_twice`, with its third set of flags. The script is `bugs/scripts/lone_store_repeats_first_revision.py`.

**Cost.** A lone store that has once restarted with a large `--first-revision` needs it at every later start, and exits without it. A restore of its backup, or an import from it, needs `--revision`.

**What remains.** A clock that is set back, to a time above the old copy's revision, still goes unnoticed. Such a start has the same disk, settings and time as an earlier one that was right, so nothing can tell the two apart. A random start would make a collision unlikely, but would put the store below revisions that clients hold.
