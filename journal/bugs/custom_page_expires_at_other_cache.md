# Custom page expires at other cache

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** It gets 410 at once. For a built-in kind, kube-apiserver is given the rest of the list. It takes plain use (a later page of a custom kind goes to a cache that began to follow it after the first page).

**Cause,** with the lines of e512f444. gateway/src/kinds/routes.rs:325-328 needs the CRD's revision from the store's copy, which this mode never has. So no custom kind's page can be passed on.

**Fix.** Before such a page is forwarded, the cache lists its CRD consistently. The page goes on if the CRD was last written at or before the first page's
revision.

**Cost.** One small list for each forwarded page.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a later page of a custom kind goes on at a new cache"), which fails without the fix, and
`bugs/scripts/custom_page_expires_at_other_cache.py`.
