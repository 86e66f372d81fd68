# An edge listed a kind as empty after it was dropped and declared again

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** A kind was dropped while nodes listed it at an edge, and declared again within 10 s. Consistent lists by owner then had no items, and the edge aborted after the next write.

**Cause.** A read that outlived the drop fetched its slice under the catalog without the kind. The read was refused, but the undecoded slice stayed. Since [a new kind no longer makes a mirror start over](new_kind_ends_every_watch.md), the next reader got it.

**Fix.** A slice remembers that no collection held its keys when it was asked for, and serves no window in which one does. Looking at the table when a kind is added would have left a race with a read that arrives just then.
Refusing to fetch such slices passed the tests, but a cache also fetches them for the edges behind it, as it does the record of collections.

**Test.** `an_edge_lists_a_kind_that_was_dropped_under_its_readers_and_is_declared_again` in `crates/tidemark`, and `bugs/scripts/redeclared_kind_is_empty_at_edge.py`.
