# An etcd watch from a later history stayed silent for ever

Status: fixed.

**Found by** a model tester of the known limits.

**How it showed.** A client that had seen a cluster founded 3 s later resumed 3.5 million revisions ahead, and got neither an event nor an error.

**Cause.** A watch from a future revision waits, as in etcd. Our first revision comes from the clock, so another history can be billions ahead.

**Fix.** A watch that starts over a million revisions beyond a head that has just been proven is cancelled as compacted. A nearer one waits, as etcd's API promises, and then gets every change of this store after its revision. A bare revision cannot tell it from one of a cluster that was founded under a second later. No client of this store holds such a revision, since a restore, an import and an overrule all go on at a higher one.

**Test.** `etcd_api::stream_requests::a_watch_from_far_beyond_the_store_is_cancelled_and_one_from_just_beyond_it_waits` hung without the fix. The script is `bugs/scripts/etcd_watch_from_other_history_waits.py`.

**Cost.** One more difference from etcd.

**Tried and failed.** Nothing.
