# A cache that had followed etcd to new addresses stayed down after an assumed restore

Status: fixed.

**Found by** a model tester of caches in front of etcd, who read the code. The model that fixed it wrote the script.

**How it showed.** etcd's member was replaced by one at another address, and the cache followed. While the cache was paused, etcd restarted and compacted. The cache then served nothing.

**Cause.** With nothing to compare, the cache assumes a restore, and votes on that history as on any other. A history had to answer at an address in `--upstream`, since a learned one may have been given to another cluster. None of those was left.

**Fix.** A learned address counts if it answers with the cluster id that the cache follows, and with the member id that the cache knows there. Most of the known voters must still have made way. The cache still starts over and refuses older resumes.

**Test.** `vote::tests::members_that_have_moved_count_at_learned_addresses_only_under_their_own_ids`, and `bugs/scripts/assumed_restore_strands_moved_cache.py`.

**Cost.** A cluster that is founded anew with all the same flags has the same ids. It is now followed at learned addresses, as it already was at configured ones.
