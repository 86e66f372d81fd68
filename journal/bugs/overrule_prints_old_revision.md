# `overrule` printed the old history's revision

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** It printed and logged the last revision of the old history as the first of the new one.

**Cause.** It read the published state before the new history had been published.

**Fix.** It prints the revision to which its own command raises the store.

**Test.** `store::overrules::an_overrule_refuses_a_revision_that_only_the_log_shows_and_prints_the_new_one` in `crates/tidemark/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_prints_old_revision.py`.

**Cost.** None.

**Tried and failed.** Nothing.
