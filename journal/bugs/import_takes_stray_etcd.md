# An import copied a stray etcd against a healthy majority

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The founder of an etcd had been removed, and came back empty with its first flags. Given all three addresses, `import` said "verified" with 0 of 50 pods in 14 of 20 runs.

**Cause.** [The first fix](backup_takes_the_stray.md) told clusters apart by their id, which etcd derives from its flags. The healthy members counted as votes for the stray, which had answered first.

**Fix.** Two addresses count as one cluster only if each also lists the other's member. That covers the old disk of a former only voter too.

The first fix had left `put`, `get`, `delete` and `watch` to use a stray beside silent addresses, since it looked like the one cache that is left. A cache gives its own URL for each member's clients, so it can be told apart. These commands now refuse a member whose cluster is too small to be the addresses'.

**Test.** `a_stray_with_the_clusters_id_is_not_taken_for_a_member` and `commands_take_the_cluster_of_most_addresses_or_fail` in `crates/tidemark/tests/cluster/store/stray_endpoints.rs`.

**Cost.** One more call to each address, beside the others.

**Tried and failed.** The same rule for `member` refused the step from one member to two when the newcomer's address was listed already, so those commands are exempt.
