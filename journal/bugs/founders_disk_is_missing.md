# The old history is served while the founder's disk is missing

Status: open.

After an overrule, get a second member to copy the new history before its founder restarts.

**Found by** the fix for [a founder that started once without its disk](founder_started_once_without_its_disk.md), of which this is the rest.

**How it showed.** Members 2 and 3 were down. 1 was overruled and confirmed a write. All three started, 1 without its volume, and served the old history without that write.

**Cause.** Every running process has the same disk, flags and messages as after the loss of one disk of three, from which the store must recover by itself.
[The proof](../choosing-a-history.md#what-no-rule-can-do) compares the two runs.

**Fix.** None is possible without a command for every lost disk. Nothing is deleted: once the volume is back, the others pause, and `tidemark resolve` keeps either side. If both have taken writes, one side's
must be copied over from `tidemark backup --history`.

**Test.** `bugs/scripts/founders_disk_is_missing.py`.
