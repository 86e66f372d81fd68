# Bare apply drops declared kinds

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** With no FILE the command records the default collections over what the caches of 0.5.0 had agreed on. Caches upgraded with their old file are ready and `status` exits with 0 (it prints a PROBLEM line), but declared kinds get 404, a redeclared kind lists as empty, and a watch that resumes from the old cache's list gets bookmarks and never its events. It takes an operator's documented step, typed as CHANGELOG.md spells it ("run `tidemark collections apply` once the members are upgraded").

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs:150 takes "no record" for "the defaults", although `Stored::of_0_5` names other kinds; and :152-159 calls `Stored::create` without the `check_upgrade` that a cache runs (crates/mirror/src/definitions/keeper.rs, `create`). Caches of 0.5.0 go on handing out later revisions under the old meaning, so the record's `since` does not stop the resume.

**The same mistake elsewhere.** With caches on `--prefix /blue/`, the bare command records /registry/, and the upgraded caches are then not ready as "a second prefix" (seen). `apply` of a changed FILE, and `collections move`, while caches of 0.5.0 run (by reading).

**Fix.** While a prefix has no record, the kinds in the key of 0.5.0 count as declared, so [they are not dropped unasked](apply_drops_omitted_kinds.md). With no FILE, the command also refuses to replace a deleted record.

**Test.** `the_first_record_keeps_the_kinds_of_0_5_and_a_change_reaches_its_key` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/bare_apply_drops_declared_kinds.py`.

**Cost.** None.
