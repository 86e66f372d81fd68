# The dashboard hid a cache's first storm of relists

Status: fixed.

**Found by** a model tester.

**How it showed.** 300 watchers got 410 between two scrapes, and the panel stayed at 0.

**Cause.** A series of `tidemark_cache_expired_total` appeared only with its first count, in which `rate` sees no rise.

**Fix.** Each cause starts at 0, and so do the two reasons of `tidemark_cache_refusals_total` that the alerts read. `tidemark_gateway_requests_total` has a series for each resource and reason, and still starts each with its first count.

**Test.** `a_cause_has_its_series_before_its_first_count` in `cache`, and `bugs/scripts/dashboard_hides_relist_storm.py`.
