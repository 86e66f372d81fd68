# A bad last block of the log passed for a torn tail

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A lone member was stopped cleanly, and the 4 KiB block at the end of its log was zeroed. It started, served 268 of 300 confirmed keys, and reused revisions.

**Cause.** The only evidence that a record had been synced was a later record, which lay in the same block.

**Fix.** After each sync the writer also puts the synced size in a file of its own, `synced`. A log that is intact for less than that is damaged. The note is never synced: an old or torn one only shows less. Unlike a seal at a clean stop, it also covers a member that was killed, and a segment that was cut short.

**Test.** `a_lost_end_of_the_log_is_damage` in `crates/consensus/src/storage/tests.rs`.

**Cost.** One more buffered write of 24 bytes for each sync, not measured. Older releases ignore the file.

**Tried and failed.** This fix left one case, because two runs leave the same bytes. In one, power fails during a sync that was never confirmed. In the other, it fails after the sync but before the kernel has written either marker, and the last block also goes bad. Telling them apart takes a second sync before each confirmation, which [a later fix](power_cut_hides_bad_last_block.md) added for an only voter.

With more voters the case breaks no promise. The member then has an old disk, and at its start it takes the missing writes from the others. They are lost only if every disk that synced them has gone bad, which is a majority.
