# After a rollback of etcd, a compare with a lost version outside the prefix replaces a confirmed write

Status: open.

**Found by** a model tester.

**How it showed.** A cache passed on and confirmed three puts to a key outside its `--prefix`. etcd then started from a copy of its disk that lacked them, and took other writes until it had passed their revisions.
At the restarted cache, a transaction that wrote if the key was unchanged since the lost version replaced a confirmed write. With the key under the prefix, it is refused. With no cache, etcd does the same.

**Cause.** [The witness](../witness.md) holds the note and the events under the prefix. These writes came after the note and left no such event, so nothing shows that they are gone.

**A way, not tried.** The witness could also keep the last few writes that the cache has passed on.

**Test.** `bugs/scripts/lost_write_outside_prefix_passes_compare.py`, which is expected to fail. It shows with `NO_CACHE=1` too.
