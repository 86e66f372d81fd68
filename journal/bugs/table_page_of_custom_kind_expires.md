# With only the API, a custom kind's later page gets 410 if it is requested as a table

Status: fixed.

**Found by** a model, by reading.

**How it showed.** A client took a first page from memory, and asked for the next as a table. It got 410, though nothing had expired.

**Cause.** A table is forwarded without a review. The cache translates its own token only if the kind's CRD is unchanged, and it read the CRD only for callers whom it had
reviewed. An unread CRD counted as changed.

**Fix.** The caller of such a page is authenticated first (`continued` in `crates/gateway/src/gateway/dispatch.rs`).

**Test.** `TestManagedClusterListsBesideItsWatch` ("a later page of a custom kind goes on as a table"), which fails without the fix.
