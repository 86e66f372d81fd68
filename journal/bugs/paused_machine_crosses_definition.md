# A cache whose clocks all stopped serves under a definition that has been dropped

Status: fixed.

**Found by** the model that fixed [the same for a suspended machine](suspended_cache_crosses_definition.md).

**How it showed.** A cache was stopped together with its clocks while another started with a new file. A client listed at it as it woke, resumed at the other with no 410, and kept the wrong objects. The script stops the clocks with a preloaded library, and pauses no real machine.

**Cause.** To the woken cache no time has passed, so its [lease](woken_cache_crosses_definition.md) still runs. It serves until its next look at the record, which is due within a second. The other caches learn of it with their own next look.

**Fix.** [The record lies under the prefix](../definitions-in-the-feed.md), so the feed orders it with the objects, and there is no lease. That is the second of the ways that were set aside below.

**Test.** `a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition` in `crates/tidemark/tests/cluster/http_api/definitions.rs`. The script now makes its change with `tidemark collections apply`, and still fails on 0.5.0.

**Tried and failed.** I moved the lease to the clock that counts a suspension, and this script still fails. No clock of that machine can help, so a fix must order the record's changes with the feed. I set three ways aside without building them:

- Reading the record after each revision, before any event of it is sent. Every event would wait for a round trip, and every cache and edge would read without pause.
- A copy of the record under `--prefix`, which the feed would bring. It puts a key among the users' data, needs the right to write there, and edges would not get it.
- A lease that is counted in revisions. A cache would have to write thousands of them to end another's, which uses up the history that resumes need.
