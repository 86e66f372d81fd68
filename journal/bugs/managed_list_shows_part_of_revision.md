# Managed list shows part of revision

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, a consistent list at the revision that deleted 1,000 config maps holds 976 to 993 of them. It takes a program that deletes several objects in one request to etcd.

**Cause,** with the lines of e512f444. The first event of a revision moves the position to it (crates/gateway/src/kinds/reflector/barrier.rs; journal/api-only.md, point 5).

**Fix.** None has been tried.

**Test.** `bugs/scripts/managed_list_shows_part_of_revision.py`, which is expected to fail.
