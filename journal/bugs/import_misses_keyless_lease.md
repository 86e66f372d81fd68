# An import misses a lease with no keys that a lagging member does not list

Status: fixed.

**Found by** a model that read the fixed entries for what they left. It is the rest of [an earlier bug](import_trusts_lagging_lease_list.md), and 0.4.0 has it too.

**How it showed.** One of three etcd members was cut off, and then a lease of an hour was granted. HAProxy sent the calls that list leases to that member, and all others to the leader. The import said "verified", and the store lacked the lease.

**Cause.** etcd lists leases from the member's own state, and only a key can name a lease otherwise. A grant makes no revision, so the list's revision need not show that it is stale.

**Fix.** A list counts only if its header names a member that has answered a linearizable read since the list was wanted. The import tries eight times, with a growing number of reads, so that a proxy
that takes turns cannot keep reads and lists apart. Then it fails, and asks for a member's own address.

**Test.** `an_import_keeps_a_lease_that_a_lagging_member_does_not_list_or_fails` in `crates/tidemark/tests/cluster/store/late_writes.rs`, and `bugs/scripts/import_misses_keyless_lease.py`.

**Cost.** One more call for each list.

**Tried and failed.** Nothing was built. A read of keys would not do as the proof, because a cache answers that itself and passes the list on. So the read is a linearizable list of members.
