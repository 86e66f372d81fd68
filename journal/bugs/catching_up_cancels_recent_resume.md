# While a member reads a snapshot, it calls revisions compacted that the store has never compacted

Status: fixed.

**Found by** a model tester of the store's latest fixes.

**How it showed.** A watch at the store is cancelled as compacted only if its events are gone. A follower was paused while 120 MB were written, and caught up by a snapshot. Nothing was compacted. For
about 0.1 s it cancelled every resume from its last five revisions, and then served the same resume again. A client that is told so lists again. It showed in 3 runs of 3, and neither if the follower caught
up from the log, nor before [the old history was freed first](catching_up_holds_two_histories.md). That entry's cost names only watchers that are behind.

**Cause.** `make_room_for_restore` (`crates/mvcc/src/machine.rs:255`) publishes a view without events, and the member goes on taking watches from it. By reading, that lasts as long as reading the snapshot,
and so grows with the history.

**Fix.** That view says that its events may return. A new watch, a read at a past revision and a cache's request for the past wait for the snapshot. An open watch that had yet to read those events has its stream ended as unavailable, and its client resumes.

**Test.** `events_that_were_freed_for_a_snapshot_are_not_called_compacted`, and `bugs/scripts/catching_up_cancels_recent_resume.py`.

**Cost.** They wait for as long as the snapshot is read, and so does a progress request on such a watch's stream.
