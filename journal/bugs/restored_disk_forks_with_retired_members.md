# Restored disk forks with retired members

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** After a restore and the replacement of b and c, member a on a copy of its restored disk, with wiped b and c on their old flags, confirms a put that the cluster never gets. Only one of the present voters has an old disk, and no removed member starts from a copy. It takes a rare coincidence: one old disk, old flags on three machines, and the others cut off.

**Cause,** with the lines of e512f444. That start has the disk, flags and peers of the lawful first start after the restore (crates/consensus, recovery), so I see no check that a server could make.

**Fix.** None has been tried.

**Test.** `bugs/scripts/restored_disk_forks_with_retired_members.py`, which is expected to fail.
