# One later page at another cache makes etcd send the whole rest of the list

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** A client paged through 40 MB of pods, of which ten changed. One page of 0.4 MB at another or a restarted cache cost etcd 38 MB. It waited 0.5 to 5.1 s, and 41 s when etcd sent under 3 MB/s. After 60 s the fetched state was dropped while in use, and the next page cost 26 to 29 MB again.
With 400,000 pods and 3,000 writes a second, ten of twelve slow lists waited for their turns until the store compacted, and got 410. This may also be why a controller had no list in [the last check of 0.8.0](../last-check-of-0.8.0.md#what-failed).

**Cause.** For one page, `crates/mirror/src/upstream/old_states.rs` fetches the rest of the collection at that revision, unchanged values too. One fetch runs at a time, and a rest of four times its length follows. Waiters lose their place after 10 s.

**Fix.** Not tried yet. Fetch only some pages' worth from the token on. Or fetch the keys and revisions, and then only the values that differ from the present state.

**Test.** `bugs/scripts/late_page_copies_rest_of_list.py`, which is expected to fail.
