# A cache copied from the cache of a cloned etcd

Status: fixed.

**Found by** a model tester of the copies between caches, before any release had them.

**How it showed.** etcd's disk is copied, both halves run, and one cache moves to the clone. Another cache is overtaken by a compaction, and copies again while both etcds are at one revision. It serves the clone's values, and its check of the revisions agrees.

**Cause.** A process kept one token, and the clone had its offer too.

**Fix.** That of [the old offer](offer_outlives_etcd_access.md): each copy has a new key and receipt, and a giver takes only an offer that was written since it last lost etcd.

**Test.** Those of that entry, and `bugs/scripts/peer_of_cloned_etcd_gives_copy.py`.

The script shows the fault in 3 runs of 3 on 96a2569b, before the fix. But the later check of values, or a clone at a lower revision, could have let it pass without the fix. So it now counts the keys taken, and demands the refusal.

**Cost.** One write for each further copy.

**What failed.** Nothing.
