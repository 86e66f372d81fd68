# A renewal that waited for etcd's list ended its client's other leases

Status: fixed.

**Found by** a model tester of [the rule that only a granter's renewal goes ahead](slow_list_lets_any_writer_renew.md), before its release.

**How it showed.** A Go client kept two leases, one of which it had granted at a cache. During a write of 8 s in etcd, that lease ended with its key, although the cache had renewed it.

**Cause.** The client has one stream, and answers left in order. The other lease's renewal waited for its list, and held back all later answers. The client heard nothing for a whole TTL, and stopped renewing.

**Fix.** A renewal that needs a list keeps its place for 0.6 s, and may then be overtaken. Each answer names its lease. A second tester showed that its timeout after 10 s still ended the stream, so one that has been overtaken now fails only once the client has closed the stream.

**Test.** `only_its_granter_renews_a_lease_while_etcd_lists_no_keys`.

**What was left,** until [a later fix](long_write_ends_lease_from_etcd.md). That tester also ended the granter's lease when its client renewed 1,000 leases from elsewhere during a write of 8 s. By reading, their repeats fill the client's share of seats, and the stream is read no further.
