# Downgraded cache resumes across apply

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The cache of 0.5.0 serves its old file, and lets a watch resume that was listed under the new definition. The client keeps [new] where a list has [old], with no 410. It takes an operator's documented steps (upgrade, `collections apply` that changes a field's meaning, downgrade of a cache with the flags that it has).

**Cause,** with the lines of e512f444. crates/mirror/src/definitions/stored.rs (`replace`) writes only the record, and leaves `tidemark_definitions1_*` with the old meanings and dates, by which 0.5.0 judges a resume.

**Fix.** The transaction that changes a meaning in the record [changes it in the key of 0.5.0 too](early_apply_spares_old_caches_clients.md). A downgraded cache with the old file then resumes no watch from before its start. It still serves that file, and newer caches would go on from its lists, so the runbook now gives it the output of `collections show`.

**Test.** `the_first_record_keeps_the_kinds_of_0_5_and_a_change_reaches_its_key` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/downgraded_cache_resumes_across_apply.py`.

**Cost.** Such a change takes 5 s more.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
