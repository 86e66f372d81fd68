# Early move spares old caches clients

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A client that lists at a cache of 0.5.0 after the move resumes under the new prefix with no 410, and keeps an object that is not there. It takes the same, with `collections move`.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs (`move_clients`): 0.5.0 does not read the record, and hands out revisions after `since`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/early_move_spares_old_caches_clients.py`, which is expected to fail.
