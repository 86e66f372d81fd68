# Early apply spares old caches clients

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A client that listed at the old cache resumes at the upgraded one under the new meaning of a field, with no 410, and holds the wrong object. It takes an operator's step out of the changelog's order (a changed file is applied while a cache of 0.5.0 runs); nothing refuses or warns.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs:152-159 creates the first record without comparing it with the key of 0.5.0.

**Fix.** None has been tried.

**Test.** `bugs/scripts/early_apply_spares_old_caches_clients.py`, which is expected to fail.
