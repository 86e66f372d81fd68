# A cache's rewrite of all keys fills an etcd with a small quota

Status: fixed.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md), before its release.

**How it showed.** etcd had a quota of 32 MiB, and over half of it was in use. After a documented restore during an alarm, the cache's writes raised NOSPACE.

**Cause.** The cache's limit assumed the default quota.

**Fix.** Neither a cache nor `accept-restore` begins unless the quota is 2.5 times the data. Before 3.6 etcd does not tell its quota, so a cache rewrites only up to 8 MiB there.

**Cost.** With less room, revisions stay refused until the operator raises the quota and accepts.

**Test.** `a_rewrite_that_would_fill_etcd_is_not_begun`, and `bugs/scripts/unasked_rewrite_fills_etcd.py`.
