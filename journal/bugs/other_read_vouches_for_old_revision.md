# After a restore of etcd, a new list lets an old one on its connection go on

Status: fixed.

**Found by** a model that read what [the fix for reads at a reused revision](range_at_reused_revision.md) had left.

**How it showed.** etcd was restored with default flags, and the cache noticed. A connection to the etcd port had read a first page of keys outside `--prefix` before that, and read one again afterwards.
The second page of the first list then came from the new history, and a watch from its revision was served. In front of kube-apiserver, a watch of events resumed in the same way and kept a lost event. Without the second list all three were refused.

**Cause.** The cache does not see the revision of an answer that it passes on. So it takes a connection's list since the restore as proof for every reused revision of those keys. Two informers of the same objects that share a connection break that assumption.

**Fix.** Nothing rests on what a connection has read any more. [Every revision is refused](../restores-of-etcd.md) until etcd is restored with a proper bump, or the operator accepts the restore.

**Test.** `bugs/scripts/other_read_vouches_for_old_revision.py`, `restored_etcd` among the tests on real processes, and the gateway's `nothing_that_goes_on_from_a_revision_is_passed_on_while_revisions_are_in_doubt`.
