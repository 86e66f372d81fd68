# A cache wrote a deleted note of etcd's history twice

Status: fixed.

**Found by** the model that made 67e8dd0a. Another checked that commit, and wrote the test.

**How it showed.** After a client had deleted `tidemark_etcd_history`, a running cache put it back without etcd's processes, and added them at its next reading. That took two revisions, a second apart.

**Cause.** A cache reads the processes only now and then. `note_to_write` (`crates/mirror/src/restores/judge.rs`) took them from the old note and from the present reading, and here neither has any.

**Fix.** If there is no note, the cache writes the processes that it remembers. That changes only readings without processes, since the others already did so.
It cannot hide a restart: a remembered process that has ended is never found running, so a later cache takes it for one.

**Test.** `a_deleted_note_is_written_once_and_still_shows_a_restart`, which fails without that line.

**Cost.** None.
