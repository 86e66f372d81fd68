# A watch from a get's revision crossed a change of `--prefix`

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed.** In a rolling change of `--prefix`, a client got one pod at the restarted cache, which had served no list or watch. It watched that name from the pod's `resourceVersion` at an old cache, and got neither 410 nor `DELETED`, although a list there lacks the pod.

**Cause.** A get neither waited for the record of definitions nor counted as a use, and a cache whose prefix is not its tenant's records nothing until it is used. So [the fix for lists](resume_across_new_prefix.md) was incomplete. A cache whose definition had been dropped, or could not be recorded, answered gets too.

**Fix.** A get goes by the same rule as a list. That includes a 404, which names a revision in its header.

**Test.** `no_watch_from_the_revision_of_a_get_crosses_a_change_of_prefix` and `a_cache_whose_definition_has_been_dropped_hands_out_no_later_revision`, in `crates/tidemark/tests/cluster/http_api/definitions.rs`. Both failed without the fix.

**Cost.** A get now waits, or gets 429, exactly where a list of that one name does. It waits about 5 s after a change of definition, and once for each store with another prefix than `/registry/` and no `--tenant`. It gets 429 while the cache may not read the record, or cannot write a definition that the record lacks or disputes. In each of these cases another cache could resume from its revision under another definition. A cache whose definitions are built in or recorded, and undisputed, still answers gets from a full or read-only store, and stale gets while the store is away.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the tests are `a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition` and `a_second_prefix_is_refused_until_the_clients_are_moved_and_no_watch_crosses`.
