# Lone store misses deleted segment

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A lone store whose newest segment is gone serves without the writes in it, and reuses their revisions. It takes a disk fault: the newest log file of a lone store is lost.

**Cause.** The note `synced` named its segment only by a salt, so a note of a missing segment looked like an old one.

**Fix.** The note also holds the segment's number, and is written when a segment begins too. A log that ends before that number is damaged. Earlier releases ignore the number.

**Test.** `missing_data::a_lone_store_stops_if_its_newest_segment_is_gone` failed without the fix. The script is `bugs/scripts/lone_store_misses_deleted_segment.py`.

**Cost.** Twelve bytes.

**Tried and failed.** Nothing.
