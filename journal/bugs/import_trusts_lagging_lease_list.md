# An import ended the leases that a lagging member did not list

Status: fixed.

**Found by** a model tester of the operator's tools, who read the code.

**How it showed.** A proxy sent the call that lists leases to a member that lacked one. The import said "verified", and that lease had a TTL of 2 s in the store. If only the last check met that member, the lease and its keys were gone.

**Cause.** etcd lists leases from the member's own state, and a lease that was not listed counted as ended.

**Fix.** A lease counts as ended only if `LeaseTimeToLive` says so, which the leader answers. It is asked for every lease that a key names.

**Test.** `an_import_keeps_a_lease_that_a_lagging_member_does_not_list_or_fails` in `crates/tidemark/tests/cluster/store/late_writes.rs`.

**Cost.** One call for each lease on which the list and the copy differ.

**Tried and failed.** A lease with no keys that both lists lack is not found, since etcd has no other way to name it. Its holder finds it expired, which was [another bug](import_misses_keyless_lease.md).
