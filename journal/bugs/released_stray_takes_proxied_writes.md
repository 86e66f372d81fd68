# Behind an HTTP/2 proxy, a cache confirms the writes of a stray of 0.4.0

Status: fixed.

**Found by** a model that read the fixed entries for what they left. It is the rest of [an earlier bug](write_behind_proxy_reaches_stray.md). The manual of 0.4.0 allowed an upgrade in any order.

**How it showed.** A cache of this release reached three members of 0.4.0 through HAProxy in `mode http`. One came back as an empty cluster. In 7 of 10 runs the cluster then lacked 2 to 42 confirmed puts. A former sole voter on its old disk also got a put and a renewal confirmed.

**Cause.** A call names the run that the cache trusts, but 0.4.0 has no runs, and takes any call. The cache checked who had answered only in front of etcd.

**Fix.** The set-up is refused. A server that names no run in its greeting is of a release before 0.5.0. A cache that finds one at its start exits with a message, and a running cache does not use it, and alerts.
If a proxy still leads a write there, the answer names no [timeline](../timelines.md), and is withheld.

**Test.** `timelines::an_upstream_of_a_release_before_0_5_is_refused_by_name` and `a_write_that_another_cluster_takes_is_not_confirmed`, and `bugs/scripts/released_stray_takes_proxied_writes.py`.

**Tried and failed.** 0.5.0 compared each answer's cluster id with its own. That stopped a member that came back empty, but not a former sole voter on its old disk, which has the cluster's id.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
