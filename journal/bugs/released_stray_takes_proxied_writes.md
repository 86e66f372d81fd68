# Behind an HTTP/2 proxy, a cache confirms the writes of a stray of 0.4.0

Status: open.

It is fixed for a member that comes back empty, and open for one that serves alone from an old disk. Upgrade the members first, or let the proxy pass on whole connections.

**Found by** a model that read the fixed entries for what they left. It is the rest of [an earlier bug](write_behind_proxy_reaches_stray.md). The manual of 0.4.0 allowed an upgrade in any order.

**How it showed.** A cache of this release reached three members of 0.4.0 through HAProxy in `mode http`. One came back as an empty cluster. In 7 of 10 runs the cluster then lacked 2 to 42 confirmed puts. A former sole voter on its old disk also got a put and a renewal confirmed.

**Cause.** A call names the run that the cache trusts, but 0.4.0 has no runs, and takes any call. The cache checked who had answered only in front of etcd.

**Fix.** In part. If a call could name no run, the cache compares the answer's cluster id with its own (`check_identity` in `crates/mirror/src/upstream/members/origin.rs`). If they differ it dials anew and waits up to 3 s for its probes to follow that history, as they do after an overrule or a restore. Otherwise the client gets `Unavailable`.

What remains:

- A former sole voter on its old disk has the cluster's id. Its writes are confirmed until a probe has noticed it.
- By reading: a refusal has no header, so a stray's is passed on. And if a balancer leads the probes to an upgraded member, the call names a run, and the answer of a stray of 0.4.0 is not checked.

**Test.** `old_members::a_write_that_a_proxy_delivers_to_another_cluster_is_not_confirmed` failed without the fix. The script is `bugs/scripts/released_stray_takes_proxied_writes.py`. With members of 0.4.0 its case `empty` lost puts in 3 of 7 runs before the fix, and in none of 10 after it.
Its case `fork` shows what remains, in about one run of three. Without a build of 0.4.0, its proxy drops the header instead.

**Cost.** None once the members are upgraded. With four writers and members of 0.4.0, a rolling upgrade failed no put, and an overrule or a restore at most one for each writer.

**Tried and failed.** Nothing was built for the old disk. Its answers can have the very revisions that the cluster's would have, so no check of the header tells them apart.
