# A watch by a field with a default and a fallback resumed across the upgrade

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** A declared field had a default of its own and a fallback. The only cache was upgraded from 0.4.0 and served a resume, although it now selected other objects. The client kept a deleted one and lacked another.

**Cause.** The rule for which declarations 0.4.0 read otherwise looked only at the fallback's default. The changelog missed the case too.

**Fix.** The field's own default counts as well. A rolling upgrade can still be crossed, as with [the other such fields](upgrade_resumes_across_new_selection.md).

**Test.** `a_resume_from_before_the_first_record_expires_only_if_0_4_0_read_its_field_otherwise` in `crates/tidemark/tests/cluster/http_api/definitions.rs` had expected this very resume to be served. Corrected, it failed without the fix.
The script is `bugs/scripts/upgrade_resumes_across_own_default.py`.

**Cost.** Watchers that select by such a field list again once.

**Tried and failed.** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/upgrade_resumes_across_own_default.py` runs 0.5.0 in its place.
