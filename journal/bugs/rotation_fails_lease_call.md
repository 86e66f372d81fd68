# After an authority was replaced, one lease call on each follower failed

Status: fixed.

**Found by** a model tester of the operator's tools, as a lead.

**How it showed.** Once the old authority had left the bundle, the first `LeaseTimeToLive` on each follower failed with `leader changed`.

**Cause.** A follower asks the leader on a connection that it keeps. The leader refuses the first call after that connection's certificate has lapsed, unread. The request to step aside before a removal used such a connection too.

**Fix.** Both calls are made once more, on a new connection, if they never arrived.

**Test.** `security::the_authority_is_replaced_with_no_restart_and_no_broken_watch` in `crates/tidemark/tests/cluster` now asks about a lease, and failed without the fix. There is no script.

**Cost.** None.

**Tried and failed.** At first the test passed without the fix. It went on before the members had read their new files, and now waits for that.
