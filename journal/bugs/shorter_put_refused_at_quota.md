# A full store refused a put that shortened a value

Status: fixed.

**Found by** a model tester who attacked [the fix to the quota](overwrites_pass_quota.md). No release had the bug.

**How it showed.** Changing 50 bytes of JSON to `done` got `database space exceeded`.

**Cause.** The replaced value is kept beside the new one, so the live data grew by 4 bytes.

**Fix.** Puts that lengthen no value may take the store past its quota by 1/128.

**Test.** `a_full_store_takes_a_shorter_value_that_is_no_object` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** Beyond that margin such a put was still refused, which was [another bug](full_store_refuses_shorter_text.md). The quota and the promise to take such puts cannot both hold without limit while the replaced value is kept.

**Tried and failed.** Nothing.
