# Brief lag keeps cache unready

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** The cache fails /readyz for 39 s after the link has healed, while it serves consistent lists. A link that was wholly silent for 3.5 s did not do it, in three tries. It takes an ordinary fault: a thin link to the store for 4 s.

**Cause,** with the lines of e512f444. crates/load/src/shed/weight.rs:147 and 177: 1.5 s of evidence cuts the weight to 0, and a rest of 30 s follows whatever the cause, although a feed's lag can be measured with no clients.

**Fix.** None has been tried.

**Test.** `bugs/scripts/brief_lag_keeps_cache_unready.py`, which is expected to fail.
