# A starting cache with no file replaces a deleted record by the default collections

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The record was deleted by a `delete --prefix` that was too short, while no cache ran. A cache with no `--collections` started, and recorded that no kind is declared. A stored task got 404, and its kind's `writers` were gone from the record.
Seen once by hand: the garbage collector then deleted a config map whose owner was still stored, when its second owner went. A running cache puts the record back, and `collections apply` with no file refuses.

**Cause.** `Keeper::create` in `crates/mirror/src/definitions/keeper.rs` writes the cache's own catalog, even if that comes from no file and the listing shows that the prefix has had a record. The manual speaks only of creating it from a file.

**Fix.** A standalone cache with no file, which finds a listing but no record and has never read one, answers 429 and names `collections apply`. It serves again as soon as that command or another cache has put the record back.

**Cost.** After deleting a whole prefix that had a record, the operator must apply a file before caches with no file serve it again.

**Test.** `a_cache_that_never_read_a_deleted_record_does_not_replace_it_by_the_defaults` in `crates/tidemark/tests/cluster/http_api/record_of_collections.rs`, and `bugs/scripts/starting_cache_drops_deleted_record.py`.
