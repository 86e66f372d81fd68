# `tidemark status` named no cure after all disks had gone back

Status: fixed.

**Found by** a model tester who [checked a record of clients](../earlier-checks.md).

**How it showed.** All members of Tidemark's store went back to older disks under a running cache. The cache's log said what to do, but `status` said only that the members serve another history.
In front of etcd it already named `tidemark accept-restore`.

**Fix.** The cache reports the cure with each member that has gone back: restart the cache and its clients.

**Test.** `starting::a_member_that_lost_writes_proves_nothing_even_once_it_has_passed_their_revisions`.
