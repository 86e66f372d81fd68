# Managed list shows part of revision

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, a consistent list at the revision that deleted 1,000 config maps holds 976 to 993 of them. It takes a program that deletes several objects in one request to etcd.

**Cause,** with the lines of e512f444. The first event of a revision moves the position to it (crates/gateway/src/kinds/reflector/barrier.rs; journal/api-only.md, point 5).

**Fix.** None was built. Two were worked out on paper.

- *Publish a revision only once a later one has been seen.* That is exact for watched changes. But each event of a quiet kind would wait 1 to 2.3 s for a bookmark, and in an idle etcd none comes.
- *Let only consistent lists wait,* and serve them from the last whole revision. Short watches would start one revision early and count its changes. In an idle etcd this has to believe a bookmark at that very revision, which by reading kube-apiserver can send between two of its events.

Neither covers a first list that kube-apiserver itself takes in the middle of a revision, [as it does](../api-only.md#other-decisions).

**Test.** `bugs/scripts/managed_list_shows_part_of_revision.py`, which is expected to fail.
