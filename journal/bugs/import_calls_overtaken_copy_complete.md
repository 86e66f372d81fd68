# An import called its copy complete although the lone store had taken another write

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** The copy lacks a confirmed put, and the error says "the copy is complete ... start the new members", with "a copy may lack some" only at its end. It takes a rare coincidence (somebody lowers the alarm just before the import's last call).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/lone_store.rs:46-52 gives every failure of `Retire` that context, and the new directory stays usable.

**Fix.** Stopping the lone store is now the copy's last check, and comes before the file that lets a member start. So a usable copy exists only if its source has stopped while read-only.

**Test.** `no_member_starts_from_the_copy_of_a_lone_store_that_takes_writes_again`. The script knew the last call by that file. It now counts the calls of a first import, and strikes before the last call of a second.

**Cost.** If the command is killed between the two steps, neither store runs. The operator deletes the file `moved`, as the error says, and imports again.

**What failed.** Nothing was built, but undoing the founding after a refusal was rejected: it leaves a usable copy whenever the call's outcome is unknown.
