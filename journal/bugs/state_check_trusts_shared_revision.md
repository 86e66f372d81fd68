# A passed-on watch ended cleanly inside a state whose objects share a revision

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** After `tidemark export`, which gives many objects one revision, a slow client watched events and the cache was stopped. The watch ended cleanly after 62 of 100 objects, and the resume never brought the rest.

**Cause.** [The list that confirms a state](paused_state_ends_cleanly.md) took an object for sent if any sent object had its revision.

**Fix.** It compares the namespace and the name too. A table gives them in its row.

**Test.** `only_an_object_that_came_after_the_watch_and_its_events_may_be_missing` in `crates/gateway` failed without the fix. The script is `bugs/scripts/state_check_trusts_shared_revision.py`.

**Cost.** 16 bytes instead of 8 for each object of an unconfirmed state, and a second parse of each of a table's events there. A table watch with `includeObject=None` names no objects, so until a later event or bookmark it is broken off instead of ended cleanly.

**Tried and failed.** Only by reading. A count for each revision would take an unsent object for a sent one that has been deleted since.
