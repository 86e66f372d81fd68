# `overrule --revision` took a revision that the survivor had confirmed

Status: fixed.

**Found by** two model testers of this release.

**How it showed.** After a power cut the survivor showed a revision one below its last confirmed write. That write's revision was accepted, and a watcher of the old history went on in the new one.

**Cause.** The check used the published state, which lacks the entries after the last commit that the disk records.

**Fix.** The check also counts every command in the log that the overrule will apply.

**Test.** `store::overrules::an_overrule_refuses_a_revision_that_only_the_log_shows_and_prints_the_new_one` in `crates/tidemark/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_takes_confirmed_revision.py`.

**Cost.** A command that would change nothing counts as a revision too, so the refusal can name a slightly higher number.

**Tried and failed.** Nothing.
