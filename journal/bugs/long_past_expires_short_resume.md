# Long past expires short resume

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A client whose past is too long for a slice gets 410. The next client of the same collection, which lacks one event, then gets 410 too. Alone it is served. It takes plain use at an edge; at a full cache, its restart.

**Cause,** with the lines of e512f444. crates/mirror/src/slices/table.rs:298-300 (`too_large`) and 148. A full cache notes that every start up to its head is too large, and an edge every start in the older half. The later reader is sent to the past of all keys, which stops at 100,000 events, or to a full cache, whose window is shorter than the store's.

**Fix.** Only the start that was refused is remembered. After a refusal the cache asks for the middle one of the waiting starts, so that either answer settles half of the readers.

**Cost.** A crowd of readers of one slice costs the store about log2 of their number in joins, in place of one.

**Test.** `a_few_asks_find_exactly_the_readers_whose_pasts_are_too_large` in `crates/mirror/src/slices/table/tests.rs`, and `bugs/scripts/long_past_expires_short_resume.py`.
