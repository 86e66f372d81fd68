# An idle store compacted a revision that had just been current

Status: fixed.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** The last write had deleted 20 MiB. `--history-age` later, the second page of a list that had taken half a second failed, and so did an `export`.

**Cause.** To [free that write](last_delete_stays_in_history.md), the leader wrote its own key and compacted there at once.

**Fix.** It only writes the key. The limits on age and size then compact as after any write.

**Test.** `a_large_last_write_can_be_read_for_the_age_of_history_after_it_was_current`, and `bugs/scripts/idle_store_compacts_current_revision.py`.

**Cost.** Within `--history-bytes`, such a write stays for twice `--history-age`.
