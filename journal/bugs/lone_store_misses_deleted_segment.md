# Lone store misses deleted segment

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A lone store whose newest segment is gone serves without the writes in it, and reuses their revisions. It takes a disk fault: the newest log file of a lone store is lost.

**Cause,** with the lines of e512f444. crates/consensus/src/storage/synced.rs:48: a note with another segment's salt counts as 0 bytes synced; log.rs:62 therefore sees no damage.

**Fix.** None has been tried.

**Test.** `bugs/scripts/lone_store_misses_deleted_segment.py`, which is expected to fail.
