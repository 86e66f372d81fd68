# A cache told a waiting read that its revision was compacted

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A large read of a past revision waited at a cache behind 64 slow readers, and the revision left the window meanwhile. It got the compaction error, although nothing was compacted. The same read succeeded when it was sent again.

**Cause.** Range, RangeStream and Txn decided whether to go upstream before they waited for their turn, and then read from a later view.

**Fix.** A read that gets that error decides again, by the same rule as on its arrival. A revision that is compacted, or of a replaced history, is still refused.

**Test.** `reads::a_read_whose_revision_leaves_the_window_while_it_waits_goes_upstream`, in `crates/etcd`, failed without the fix. The script is `bugs/scripts/queued_read_told_compacted.py`.

**Cost.** A read that names a revision keeps a copy of its request. One that is passed on after its turn waits for a second turn.

**Tried and failed.** Nothing.
