# After a restore of etcd, a serializable read needs a majority

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** A cache had acknowledged 50 writes after a backup, and etcd was restored without the manual's flags. Then etcd lost its majority. A serializable read outside the prefix waited at the cache, while etcd answered it.
0.4.0 answers it for about 6 s more, and then stops too.

**Cause.** [The fix for reads that miss a write](passed_on_read_misses_own_write.md) (5fa6ae25) brought it, and stays because its bug was a wrong answer. `Write::may_be_missing_from` compares an answer with the last acknowledged write, even if that was of a replaced history.
So the read is asked again linearizably, until the cache acknowledges another write.

**Fix.** A write that was acknowledged in an earlier era no longer counts.

**Test.** `a_restored_etcd_owes_nothing_to_a_write_of_the_lost_history`, and `bugs/scripts/restore_makes_serializable_read_need_majority.py`. The script now spares the member that the cache uses. It used to spare the first, which the cache may have left while that was down.
