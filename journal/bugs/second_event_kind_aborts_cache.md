# Second event kind aborts cache

Status: fixed.

**Found by** a model tester of the tests and the design.

**How it showed.** Each list of that collection aborts the cache that gets it, so one retrying client ends every cache, and the record makes it last across restarts (by reading). It takes an operator's documented step (`collections apply` of a second core collection whose kind is `Event`; an unusual declaration).

**Cause,** with the lines of e512f444. crates/cache/src/http/definitions.rs:89 takes any collection that `holds_events()` (by kind and group) for the default one, and crates/cache/src/http/default_events.rs:57 expects its prefix to end in `events/`.

**The same mistake elsewhere.** By reading, writes reach the same line; and with a plural that ends in `events` the check for a kube-apiserver looks under a wrong root.

**Fix.** The catalog says which collection is the default Events, by group and plural, and gives its root. The `expect` is gone.

**Test.** `a_second_collection_of_the_kind_event_is_served` in `crates/tidemark/tests/cluster/http_api/proven_definitions.rs`, and `bugs/scripts/second_event_kind_aborts_cache.py`.

**Cost.** None.
