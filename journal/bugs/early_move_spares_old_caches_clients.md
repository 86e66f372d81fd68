# Early move spares old caches clients

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A client that lists at a cache of 0.5.0 after the move resumes under the new prefix with no 410, and keeps an object that is not there. It takes the same, with `collections move`.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs (`move_clients`): 0.5.0 does not read the record, and hands out revisions after `since`.

**Fix.** Before `apply` or `move` changes a meaning that a cache of 0.5.0 could have, it follows the protocol of that release. It adds the new meaning to their key, and waits 5 s, which is longer than their lease. A cache that serves the old meaning writes the key in that time, and the command then puts the key back and refuses. Otherwise the record and the key change in one transaction. A cache of 0.5.0 that is stopped, paused or has never been read cannot be noticed. If it later serves an outdated file, [it resumes no watch from before](downgraded_cache_resumes_across_apply.md), but newer caches still go on from its lists.

**Test.** `a_step_is_refused_while_a_cache_of_0_5_speaks_for_the_old_meaning` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/early_move_spares_old_caches_clients.py`.

**Cost.** A move takes 5 s more, and so does a change to the meaning of a built-in name or of one that 0.5.0 has recorded. A refused step can make the caches of 0.5.0 answer resumes with 410 for about a second.

**Not chosen.** Refusing only while the key of 0.5.0 exists: caches with the default collections never write it.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). So is any test of that mix.
