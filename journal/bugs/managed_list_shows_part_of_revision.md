# Managed list shows part of revision

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, a consistent list at the revision that deleted 1,000 config maps holds 976 to 993 of them. It takes a program that deletes several objects in one request to etcd.

**Cause,** with the lines of e512f444. The first event of a revision moves the position to it (crates/gateway/src/kinds/reflector/barrier.rs; journal/api-only.md, point 5).

**Fix.** Objects are served only at a revision that is known to be whole: a watch has shown a later one, or a bookmark has come at a revision that did not
change the kind. A short watch starts before the revision in question and counts its changes, so its bookmark counts only once the long watch has brought as
many (`reflector/mark.rs`). A list is taken from kube-apiserver once that process has passed its revision. Watchers still get each change at once, as at
kube-apiserver. If another change of that revision follows, they get 410.

If all of etcd has no write for 1 s, no later revision can be had. The cache then believes kube-apiserver: a bookmark at that very revision after as many
changes, or its exact list. Such a list is compared again once etcd has moved, unless its revision did not change the kind. This is wrong only if kube-apiserver
stays in the middle of the revision for that second, and then its own consistent list is wrong in the same way.

**What failed.** Forwarding the read while etcd stands still was built first. It is no safer, and a kind that was an idle cluster's only writer never came from
memory. Holding back watchers too was not built: each event of a quiet kind would wait 1 to 2.3 s.

**Cost.** A consistent list after the last of a run of changes waits for a bookmark, as that of any quiet kind does. In an idle etcd a first list takes 1 s
more. A list with `resourceVersion=0` can lack the latest change until the next proof, which that list asks for and which otherwise begins after 5 s. No speed
was measured.

**Test.** `TestManagedClusterListsBesideItsWatch` ("no list has a part of a revision"), which fails without the fix, the model in `reflector/barrier/tests.rs`,
and `bugs/scripts/managed_list_shows_part_of_revision.py`.
