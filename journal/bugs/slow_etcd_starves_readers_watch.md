# While etcd answers in over a second, a plain reader's forwarded watch gets one message for each round trip

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** etcd's answers reached a cache with TLS 1.2 s late. A reader watched keys outside the cache's prefix, which got 100 puts in 5 s. 10 s after the last it had 11 events and no error, in 3 of 3 runs. An administrator gets all 100, as the reader does before 985775d2.
Nothing wrong is delivered, but the lag grows without a bound, and [the manual](../../docs/etcd-api.md#watches) names no such limit.

**Cause.** Each message needs a reading of the rules that began less than a second ago (`crates/etcd/src/pass_on.rs:290`, `rights/known.rs:84`). A reading that takes longer is too old when it ends, so each message makes its own. One reading would vouch for all messages up to its revision.

**Fix.** A reading keeps etcd's revision, and counts for all messages of that history up to that revision, however old it is.

**Test.** `one_slow_reading_of_the_rules_serves_many_messages_of_a_watch`, and `bugs/scripts/slow_etcd_starves_readers_watch.py`.

**If etcd hides the listings** from the cache's user, its refusal has no revision, and at first each message still waited. Such a reading now counts up to the revision that the cache had before it asked.
The test is `one_slow_refusal_of_the_listings_serves_many_messages_of_a_watch`.
