# After a restore of etcd, a new list lets an old one on its connection go on

Status: open.

Restore etcd with [the three flags](../../docs/operations-store.md#the-same-on-real-etcd) that the manual gives.

**Found by** a model that read what [the fix for reads at a reused revision](range_at_reused_revision.md) had left.

**How it showed.** etcd was restored with default flags, and the cache noticed. A connection to the etcd port had read a first page of keys outside `--prefix` before that, and read one again afterwards.
The second page of the first list then came from the new history, and a watch from its revision was served. In front of kube-apiserver, a watch of events resumed in the same way and kept a lost event. Without the second list all three were refused.

**Cause.** The cache does not see the revision of an answer that it passes on. So it takes a connection's list since the restore as proof for every reused revision of those keys. Two informers of the same objects that share a connection break that assumption.

**Test.** `bugs/scripts/other_read_vouches_for_old_revision.py` shows it.

**Tried and failed.** Nothing was built. The cache could read the revision out of each answer that it passes on, and in front of kube-apiserver it would have to unpack and parse them for that.
One case would remain, for keys in the prefix too. A connection lists at revision 3 of the lost history, and again at revision 3 of the new one. Its next request from revision 3 is the same whichever list it continues.
