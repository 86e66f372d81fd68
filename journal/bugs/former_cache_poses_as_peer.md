# A cache that had lost its right to write could still give copies

Status: fixed.

**Found by** reading [how peers admit each other](../read-once.md#finding-and-admitting-each-other), before any release had them.

**How it showed.** A cache's writes no longer reached etcd, but it could still read the offers there, and its own old one stood. A new cache took its copy from it, and would have taken any values.

**Cause.** A giver only had to return a receipt, which shows that it may read.

**Fix.** The taker also demands that etcd has taken the giver's offer since the taker's copy began. Whoever can write that could as well write the objects.

**Test.** `nothing_is_taken_from_a_server_that_has_an_offer_and_can_only_read_etcd`, and `bugs/scripts/former_cache_poses_as_peer.py`.

**Cost.** One write for each giver when another cache starts, beside the giver's probe, and one read by the taker before the first data.
