# An offer admitted its writer after etcd no longer did

Status: fixed.

**Found by** a model tester of the copies between caches, before any release had them.

**How it showed.** A client of etcd writes an offer, and etcd's CA is then replaced. With no certificate at all, the former client reads a later secret at a cache's Kubernetes port. It takes one write to etcd in the past.

**Cause.** A cache took any offer, however old. We had seen that, and dismissed it because a writer of etcd can plant other things too. But those are objects, which an administrator knows to look for.

**Fix.** A giver takes only an offer that it knows to be from the last 65 s, by etcd's revisions. The same hole let a former cache pose as a giver, and use the token that it was then sent. So calls are signed for one giver, which must return a new receipt from the caller's offer. See [read-once](../read-once.md#finding-and-admitting-each-other).

**Test.** `stored_bytes_go_only_to_a_caller_that_has_just_written_to_etcd_and_means_this_cache`, `nothing_is_taken_from_a_server_that_has_an_offer_and_cannot_read_etcd`, and `bugs/scripts/offer_outlives_etcd_access.py`, which now signs its call.

**Cost.** Caches that start together write their offers once or twice more.

**What failed.** Nothing.
