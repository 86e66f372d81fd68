# A brief lag kept a cache unready for 40 s

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** The cache fails /readyz for 39 s after the link has healed, while it serves consistent lists. A link that was wholly silent for 3.5 s did not do it, in three tries. It takes an ordinary fault: a thin link to the store for 4 s.

**Cause,** with the lines of e512f444. crates/load/src/shed/weight.rs:147 and 177: 1.5 s of evidence cuts the weight to 0, and a rest of 30 s follows whatever the cause, although a feed's lag can be measured with no clients.

**Fix.** A late feed shows without clients, so it needs no trial. A cache whose feed alone was late gets its whole weight back once that has kept up for 3 s. A relapse rests as before.

**Test.** `a_cache_whose_feed_lagged_once_wants_clients_again_within_seconds` in `crates/load/tests/shedder.rs`, and the script.

**Cost.** A link that keeps failing gets its clients back once more before the rests begin.
