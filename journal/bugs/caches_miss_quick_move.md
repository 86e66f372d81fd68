# A quick move of all members leaves a cache without its store

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A script replaced all three members in half a second. The cache refused reads until it was restarted.

**Cause.** Caches read the members once a second, and skipped learners. The store waited for them only when it removed one of two voters.

**Fix.** The removal of any voter waits 2 s, and caches also try learners.

**Test.** `moving_members::a_cache_that_is_a_second_late_learns_of_a_move_and_ignores_its_former_addresses`.

**Cost.** Each removal of a voter takes 2 s longer.

**Tried and failed.** Nothing.
