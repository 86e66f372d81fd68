# One controller's old resume made all agents list again

Status: fixed.

**Found by** a model tester of the caches.

**How it showed.** On a cache that had just started, a controller asked for a past that did not fit the window, and rightly got 410. After that an agent which had missed one small event got 410 too.

**Cause.** A full cache fetched an owner's slice only while its window could still be extended. The same mistake stood beside it: once the store had said that one client's revision was compacted, no slice was asked for from before that, although the store knows which owners have been idle. And three failed attempts at a segment closed the past for good.

**Fix.** `crates/mirror/src/reach.rs` keeps the four reasons for a refusal apart. Only a replaced history refuses everybody. A slice is tried for any resume from before the cache began, whatever became of the window. Failed attempts refuse only those who were waiting for them, and the next client has them tried again after 5 s.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `an_agent_resumes_after_a_controller_whose_past_did_not_fit`, `an_idle_agent_resumes_after_a_controller_whose_past_was_compacted` and `older_events_are_fetched_again_after_the_attempts_for_one_client_have_failed`.

**Cost.** The store is asked for slices that the cache used to refuse by itself. A segment that keeps failing costs etcd three more attempts in every round.

**Tried and failed.** Nothing.
