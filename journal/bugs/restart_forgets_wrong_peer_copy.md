# A restart made a cache forget that it had served a peer's wrong copy

Status: fixed.

**Found by** a model tester of [peers](../read-once.md).

**How it showed.** A relay changed one key on its way from etcd to a cache, and a second cache copied that one. A client listed there. The second cache found its copy wrong, and was restarted before the client
had got its 410. The client then resumed, and never learnt of the real key. It showed in 3 runs of 3, and passed without the restart. By reading, the client could resume at any other cache too.

**Cause.** The floor after a wrong copy lived only in that process. The cache that had given the copy never heard of it at all, and stayed wrong.

**Fix.** The finder writes the revision to its witness and, at once, to the note in etcd. Nobody can tell which cache began the fault, or where its clients have gone since. So every cache that was running then ends its watches with 410,
refuses the revisions that it has served, and copies etcd without peers. The note's floor tells the caches that start later, those of 0.7.0 too. Its write also gives new lists a revision, so the extra write of the offer is gone.

**Test.** `a_wrong_value_is_found_and_no_cache_goes_on_from_it_even_after_a_restart`, `every_cache_hears_of_a_wrong_copy_from_the_note_or_from_its_own_witness`, and `bugs/scripts/restart_forgets_wrong_peer_copy.py`.

**Cost.** One wrong copy makes the whole fleet list again, and no cache lists until it has its new copy. The others hear of it within a second. A running cache of 0.7.0 does not.

**What was rejected.** A floor alone, since a client that has moved its watch to another cache soon holds a later revision. And treating it as a rollback, which would refuse every precondition until an operator comes.
