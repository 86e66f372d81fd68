# With only the API, a consistent list can show part of a transaction if two watches stop at the same change

Status: fixed.

**Found by** a model, by reading.

**How it showed.** Only behind a proxy that plays kube-apiserver's part. One transaction at etcd deleted two objects. The long watch was held up after the first deletion, and
a short watch [opened between the two](watch_inside_revision_loses_its_rest.md). A consistent list then had one of the objects and not the other.

**Cause.** The short watch's next bookmark proved that nothing had changed after the first deletion, and the long watch had come just as far.

**Fix.** Each short watch reads its watch cache's revision just before and just after it opens, on its own connection. It can only have opened inside a revision between
those two. Its bookmark does not count as the end of such a revision (`watch_briefly` in `reflector/prover.rs`).

**Cost.** Two more probes for each short watch. If the change that a read waits for was etcd's latest when the short watch opened, the read needs the next one, 0.9 s later.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a short watch opens inside the revision in which the long one is held up"), which fails without the fix.
