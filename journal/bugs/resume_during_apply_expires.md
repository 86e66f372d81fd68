# A watch that resumed just as the collections changed got 410

Status: fixed. No release had it.

**Found by** a model tester who checked a record of clients while `tidemark collections apply` ran under faults.

**How it showed.** One of 2,604 watches was told "too old" when a kind or a field was added, which should cost nobody a list. With eight clients that resume all the time, it took 1, 8 and 60 changes.

**Cause.** A cache that starts over sends its watchers away, and only then stopped handing out its old window. A watch that began in between stayed on that window, and expired with it.
After a compaction such a resume is sent on, but after a change of the collections none is.

**Fix.** The cache stops handing out the window first.

**Test.** `bugs/scripts/resume_during_apply_expires.py`, which then passed three runs of 100 changes. There is no Rust test.
