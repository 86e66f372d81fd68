# Downgraded cache resumes across apply

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** The cache of 0.5.0 serves its old file, and lets a watch resume that was listed under the new definition. The client keeps [new] where a list has [old], with no 410. It takes an operator's documented steps (upgrade, `collections apply` that changes a field's meaning, downgrade of a cache with the flags that it has).

**Cause,** with the lines of e512f444. crates/mirror/src/definitions/stored.rs (`replace`) writes only the record, and leaves `tidemark_definitions1_*` with the old meanings and dates, by which 0.5.0 judges a resume.

**Fix.** None has been tried.

**Test.** `bugs/scripts/downgraded_cache_resumes_across_apply.py`, which is expected to fail.
