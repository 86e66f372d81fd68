# Long past expires short resume

Status: open.

**Found by** a model tester of the store's core.

**How it showed.** A client whose past is too long for a slice gets 410. The next client of the same collection, which lacks one event, then gets 410 too. Alone it is served. It takes plain use at an edge; at a full cache, its restart.

**Cause,** with the lines of e512f444. crates/mirror/src/slices/table.rs:298-300 (`too_large`) and 148. A full cache notes that every start up to its head is too large, and an edge every start in the older half. The later reader is sent to the past of all keys, which stops at 100,000 events, or to a full cache, whose window is shorter than the store's.

**Fix.** None has been tried.

**Test.** `bugs/scripts/long_past_expires_short_resume.py`, which is expected to fail.
