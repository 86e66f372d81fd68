# An import misses a lease with no keys that a lagging member does not list

Status: open.

Give `--etcd-servers` a member's own address.

**Found by** a model that read the fixed entries for what they left. It is the rest of [an earlier bug](import_trusts_lagging_lease_list.md), and 0.4.0 has it too.

**How it showed.** One of three etcd members was cut off, and then a lease of an hour was granted. HAProxy sent the calls that list leases to that member, and all others to the leader. The import said "verified", and the store lacked the lease.

**Cause.** etcd lists leases from the member's own state, and only a key can name a lease otherwise. A grant makes no revision, so the list's revision need not show that it is stale.

**Test.** `bugs/scripts/import_misses_keyless_lease.py`.

**Tried and failed.** No change was built. The import could accept a list only from a member that has just answered it a linearizable read.
