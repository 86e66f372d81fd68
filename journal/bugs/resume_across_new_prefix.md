# A watch resumed across a change of `--prefix`

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** the model that wrote [the record of definitions](resume_across_new_definition.md), which left this gap.

**How it showed.** Caches restarted with another `--prefix`. A client resumed with no 410, and kept the objects of the old prefix. It also happened in a rolling restart, and on the way back. A continue token never crossed, because it holds a key under the old prefix.

**Cause.** Each prefix had a record of its own, so that several tenants could share a store. A request does not say which prefix its revision was served under, and nothing told a change from a second tenant.

**Fix.** All caches share one record, in which `/registry/` is implied. So another prefix is another definition of every collection. Tenants say that they are tenants: `--tenant` names their record, and the prefix that it implies. A cache with another prefix than its tenant's writes nothing until it serves a list, a watch or [a get](get_then_watch_crosses_prefix.md), so a mistyped one, or one for etcd's clients, disturbs nobody, or [only until it refuses reads](refusing_cache_disputes_for_good.md) if it has served one on an empty store.

**Test.** `no_watch_resumes_across_a_change_of_prefix` in `crates/tidemark/tests/cluster/http_api/definitions.rs`. The test after it covers tenants and mistyped prefixes. Two tests in `wrong_prefix.rs` resume under another prefix from before any cache served it, so they now give `--tenant`.

**Cost.** It falls on caches with another prefix than `/registry/` and no `--tenant`. The first list in a store waits 5.1 s, and watchers list again once at the upgrade. If two such tenants share a store, their watches resume only from a list on the same connection, and the caches write about once a second and log a warning.

**Tried and failed.** I set two designs aside without building them. Recording when each prefix was first served misses rolling restarts and the way back. Recording the prefix for each cache's address misses a cache that returns at another, and makes every cluster write. In front of kube-apiserver the bug is [still open](gateway_resumes_across_new_prefix.md).

**Since 0.6.0,** which works otherwise here, the test is `a_second_prefix_is_refused_until_the_clients_are_moved_and_no_watch_crosses`.
