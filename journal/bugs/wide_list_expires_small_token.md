# One client's wide list expired another's small token

Status: fixed.

**Found by** a model tester of the wire protocols.

**How it showed.** Once the old state of all pods did not fit, the later pages of three small pods got 410.

**Cause.** "Too large" was remembered like "compacted", for every narrower range and every earlier revision.

**Fix.** "Too large" answers only for the same revision, and for ranges at least as wide.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_wide_list_that_does_not_fit_leaves_the_token_of_a_small_one_alone`.

**Cost.** Wide lists of different revisions each cost the store an attempt, at the same pace as before.

**Tried and failed.** Nothing.
