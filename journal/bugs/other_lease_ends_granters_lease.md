# A renewal that waited for etcd's list ended its client's other leases

Status: fixed.

**Found by** a model tester of [the rule that only a granter's renewal goes ahead](slow_list_lets_any_writer_renew.md), before its release.

**How it showed.** A Go client kept two leases, one of which it had granted at a cache. During a write of 8 s in etcd, that lease ended with its key, although the cache had renewed it.

**Cause.** The client has one stream, and answers left in order. The other lease's renewal waited for its list, and held back all later answers. The client heard nothing for a whole TTL, and stopped renewing.

**Fix.** A renewal that needs a list keeps its place for 0.6 s, and may then be overtaken. Each answer names its lease.

**Test.** `only_its_granter_renews_a_lease_while_etcd_lists_no_keys`.

**What is left.** Another tester still ended the granter's lease when its client also renewed 1,000 leases from elsewhere during a write of 8 s, or 30 during one of 12 s. By reading, the first fills the client's share of seats, and in the second a waiting renewal's timeout ends the stream.
