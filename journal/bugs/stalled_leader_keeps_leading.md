# A leader with a stalled disk never handed over

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** With its file system frozen and values that compress well, all writes stopped after about 1.1 GB, until the thaw.

**Cause.** A snapshot that could not advance stopped the appends, but only 256 MiB of unsynced entries began a hand-over.

**Fix.** A leader also hands over when it takes no more entries and a sync has been waiting for an election timeout.

**Test.** `keeping_up::a_leader_hands_over_when_its_stalled_disk_holds_up_a_snapshot` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/stalled_leader_keeps_leading.py`.

**Cost.** None.

**Tried and failed.** Nothing.
