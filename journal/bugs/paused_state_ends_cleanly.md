# A passed-on watch ended cleanly inside its initial state

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** kube-apiserver paused until the watch's timeout had passed. The watch ended cleanly after 2 of 300 objects, as it does at kube-apiserver.

**Cause.** Any pause of 0.5 s counted as the end of the state.

**Fix.** Silence proves nothing now. If no bookmark, modification or deletion has shown the state to be over, the cache lists the same objects' metadata as the caller. The watch ends cleanly only if each was sent at that revision, or was created after the watch began and lies beyond its last event. A streamed list needs its bookmark.

**Test.** `a_pause_proves_nothing_and_only_a_list_lets_a_bare_state_end_cleanly` in `crates/gateway` failed with the fix taken out. The script is `bugs/scripts/paused_state_ends_cleanly.py`.

**Cost.** One list for each such end. A whole state is broken off if it has over 10,000 objects, if the caller may not list, or if an object changes just then. CBOR [followed later](cbor_watch_ends_inside_state.md).

**Tried and failed.** Nothing was built. Counting the objects would let deletions hide a missing one.
