# After a restore of etcd, the token in a 410 was refused too

Status: fixed.

**Found by** a model tester of the fixes to needless relists and reissued revisions.

**How it showed.** The token that came with a 410 got a 410 without a token, on the same connection.

**Cause.** [Reissued revisions](noticed_restore_resumes_old_revision.md) are served only on a connection that was sent a list there, and that token did not count as one.

**Fix.** It counts, and every such refusal of a page has a token.

**Test.** `crates/tidemark/tests/cluster/reissued_revisions.rs`: `the_token_in_the_refusal_of_an_old_one_works_on_that_connection`.

**Cost.** None known.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `nothing_is_served_from_a_revision_until_the_operator_accepts_the_restore`.
