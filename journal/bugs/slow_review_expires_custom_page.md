# With only the API, a later page of a custom kind gets 410 if kube-apiserver is slow for a moment

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** [All pages of a list](../../docs/guarantees.md#the-five-promises) go on while kube-apiserver has their revision. kube-apiserver paused for 3 s while a client asked one cache for the second page of a custom kind.
It got 410, "the continue token can no longer be used", and the same token worked afterwards. That showed on 1.34 and 1.37, and a load of 110 s on 1.29 got that answer twice. Config maps pass, and so does a pause of 1 s.
On 1.29 that pause is enough, since lists are forwarded after 0.5 s there, later pages too. 0.6.0 has it too.

**Cause.** The review of the caller's token is late, so the page is to be forwarded, and `visit.user` is still `None`. `continued` (`crates/gateway/src/gateway/dispatch.rs:565`) makes [its check of the CRD](custom_page_expires_at_other_cache.md)
only for a known user. Without that, `prefix_for_page` looks for the CRD in a store that this mode lacks, and the page counts as expired. A 429 would have the client ask again.

**Fix.** The cache also reads the CRD for a page that is forwarded because its review failed or was late. Only a few such reads run at a time, so strangers cannot cause many lists. If the CRD cannot be read, the page gets 429.

**Not covered.** By reading, a later page still gets 410 if it is forwarded with no attempt at a review, as when it asks for a table or its whole kind is being passed on.

**Cost.** One small list for each such page.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a later page of a custom kind goes on without a review"), which fails without the fix, and `bugs/scripts/slow_review_expires_custom_page.py`.
