# After a rollback of etcd, a compare with a lost version outside the prefix replaces a confirmed write

Status: fixed.

**Found by** a model tester.

**How it showed.** A cache passed on and confirmed three puts to a key outside its `--prefix`. etcd then started from a copy of its disk that lacked them, and took other writes until it had passed their revisions.
At the restarted cache, a transaction that wrote if the key was unchanged since the lost version replaced a confirmed write. With the key under the prefix, it is refused. With no cache, etcd does the same.

**Cause.** [The witness](../witness.md) holds the note and the events under the prefix. These writes came after the note and left no such event, so nothing shows that they are gone.

**Fix.** The witness also keeps the last four keys outside the prefix that clients have written through the cache with Put, DeleteRange or Txn. The cache reads each back, at once or within 250 ms.
That needs no knowledge of the request's form. Writes that bypass all caches stay unguarded, so the script still shows its fault with `NO_CACHE=1`.

**Cost.** At most 16 reads a second from each cache, while it passes such writes on.

**Test.** `a_lost_write_outside_the_prefix_is_noticed_and_its_acceptance_outlasts_a_restart`, and `bugs/scripts/lost_write_outside_prefix_passes_compare.py`.
