# A reset during the copy is taken for a restore

Status: fixed.

**Found by** a model tester who checked a record of requests.

**How it showed.** In front of etcd, one reset of its connections made a starting cache refuse a resume from two revisions back.

**Cause.** With no event and no state to compare, the verdict was "cannot tell", and in front of etcd that meant "restored".

**Fix.** Such a cache drops what it has copied and begins the copy again, in the same era. It then knows as much as one that has just started. [The argument](../trust.md).

**Test.** `continuity::a_cache_that_loses_etcd_while_it_copies_assumes_no_restore`.

**Cost.** A cache that loses every member of our store during its copy now copies again too.

**A second cause.** The script still failed once on a busy machine, with no restore assumed. Its copy takes 7 s and its older events 7 s more, so they arrive after the window's 10 s. The next trim, at most 50 ms later, dropped them for their age, and could come before the waiting reader's turn. On a busy store the first trim also ended a backfill that readers were waiting for. Now nothing ages out while older events are being fetched, nor for 5 s after. The limit in bytes still holds. This was found by reading: twelve more runs of the script on the old build all passed. `needless_relists::a_resume_gets_its_older_events_although_they_take_longer_than_the_window_lasts` forces the case with the busy store, and got 410 without the fix.
