# After a change of collections, an edge's slice missed events for good

Status: fixed. No release had it.

**Found by** a model tester who checked a record of clients while `tidemark collections apply` ran under faults.

**How it showed.** An edge listed a task that had been deleted, at true revisions and to every reader, until the next change of collections. With 40 changes under eight readers, 321 of 3,632 lists were wrong.

**Cause.** A slice is shared, and each reader catches it up from the window by the topics of its own read. Topics depend on the collection's definition. A read that had waited while the edge started over
still had the old ones, found no events, and moved the new slice past them. That read was then refused, but the slice stayed wrong. A starting cache uses the same code.

**Fix.** A read touches no slice unless the window's catalog has its collection.

**Test.** `definitions::reads_under_way_at_a_change_leave_the_slices_of_an_edge_exact`, and `bugs/scripts/outdated_read_spoils_slice.py`.
