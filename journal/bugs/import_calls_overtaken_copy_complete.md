# Import calls overtaken copy complete

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** The copy lacks a confirmed put, and the error says "the copy is complete ... start the new members", with "a copy may lack some" only at its end. It takes a rare coincidence (somebody lowers the alarm just before the import's last call).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/lone_store.rs:46-52 gives every failure of `Retire` that context, and the new directory stays usable.

**Fix.** None has been tried.

**Test.** `bugs/scripts/import_calls_overtaken_copy_complete.py`, which is expected to fail.
