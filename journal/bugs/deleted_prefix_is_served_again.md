# After a move and the deletion of the old copy, an old cache serves the retired prefix again

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The clients moved from `/registry/` to `/blue/`, and the operator ran `delete --prefix /registry/`. A program with the old prefix wrote one lease there. A cache with its old flags, which had refused since the move, restarted.
It passed `/readyz`, and gave a consistent list with no pods at the path where the new cache lists them. So its clients take every moved object for deleted.
Seen once by hand: the right cache, when restarted, then refused with 429, and advised `--prefix /registry/`.

**Cause.** The only note of the move is in the retired prefix's record, which is deleted with it. `Keeper::create` in `crates/mirror/src/definitions/keeper.rs` and `Stored::create` in `stored.rs` give a listed prefix with no record a new one, with no `moved-to`. `other_prefix_of_tenant` in `moves.rs` then takes that for the tenant's home. A cache whose prefix is its tenant never looks for another.

**Fix.** A move also writes its destination into the retired prefix's listing, which lies outside that prefix. Earlier releases read only whether that key exists. A cache that finds such a listing and no record refuses, as it did under the record.

**What remains.** A move that 0.8.0 or an earlier release made has no such note. After one, a cache with no file [refuses all the same](starting_cache_drops_deleted_record.md). One with `--collections`, or in front of kube-apiserver, still writes a new record.

**Test.** `a_retired_prefix_stays_retired_when_its_keys_are_deleted` in `crates/tidemark/tests/cluster/http_api/record_of_collections.rs`, and `bugs/scripts/deleted_prefix_is_served_again.py`.
