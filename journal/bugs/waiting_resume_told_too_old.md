# A fresh resume got 410 when the cache that it waited on started over

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises.

**How it showed.** Clients with a revision that was three writes old waited on a lagging cache. It started over, and told them "too old" at once.

**Cause.** The resume was judged before its wait, and then began from the view of the lost window.

**Fix.** It is judged again after the wait: the client is sent on, or the missing events are fetched. Across a replaced history that is done only if the store names its histories.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_resume_that_waits_while_the_cache_starts_over_is_not_too_old`.

**Cost.** None known.

**Tried and failed.** Nothing.
