# Behind an HTTP/2 proxy, a cache confirms the writes of a stray of 0.4.0

Status: open.

Upgrade the members first, or let the proxy pass on whole connections.

**Found by** a model that read the fixed entries for what they left. It is the rest of [an earlier bug](write_behind_proxy_reaches_stray.md). The manual of 0.4.0 allowed an upgrade in any order.

**How it showed.** A cache of this release reached three members of 0.4.0 through HAProxy in `mode http`. One came back as an empty cluster. In 7 of 10 runs the cluster then lacked 2 to 42 confirmed puts. A former sole voter on its old disk also got a put and a renewal confirmed.

**Cause.** A call names the run that the cache trusts, but 0.4.0 ignores that header. The cache checks who has answered only in front of etcd (`check_origin` in `crates/mirror/src/upstream/members/origin.rs`).

**Test.** `bugs/scripts/released_stray_takes_proxied_writes.py`. Without a build of 0.4.0, its proxy drops the header instead.

**Tried and failed.** No change was built. Comparing each answer's cluster id with the cache's should catch an empty stray. It would miss a member on an old disk, which has the same id.
