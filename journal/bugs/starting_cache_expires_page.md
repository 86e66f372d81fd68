# With only the API, a cache that is starting answers a later page with 410

Status: fixed.

**Found by** a model tester of the release, in a record of clients under faults.

**How it showed.** [A `continue` token works on any cache](../../docs/http-api.md#pages) while its revision is kept. A cache restarted, and its link to kube-apiserver stalled for 3 s before it had read discovery.
A client that asked for the second page of config maps meanwhile got 410, "the continue token can no longer be used", and the same token worked afterwards. That showed in 4 runs of 4, on 1.29, 1.34 and 1.37.
The same stall does no harm once the cache has served any list. The cache fails `/readyz` at that time, so only a client that reaches it regardless is affected, and it lists again. 0.6.0 has it too.

**Cause,** by reading. The page is to be forwarded, because its review is late, or on 1.29 because any list is forwarded after 0.5 s. `continued` (`crates/gateway/src/gateway/dispatch.rs:563`) must then turn the cache's token into
kube-apiserver's, for which it needs the kind's prefix. `Routes::prefix_for_page` (`crates/gateway/src/kinds/routes.rs:329`) has no entry before the first survey, and that counts as an expired token.
A 429 while `built_in_surveyed` is 0 would have the client ask again. The same code runs in a cache that reads etcd, which was not tried.

**Fix.** Until its first survey has ended, a cache answers 429 for a token that it cannot translate, with or without etcd.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a later page does not expire at a cache that is starting"), which fails without the fix, and `bugs/scripts/starting_cache_expires_page.py`.
