# The dashboard showed no latency

Status: fixed.

**Found by** a model tester.

**How it showed.** Every quantile of `tidemark_cache_request_seconds` was NaN.

**Cause.** The last bound was `f64::MAX`. The encoder writes `+Inf`, which `histogram_quantile` needs, only for infinity. The chart's test took a NaN for a result.

**Fix.** The last bound is infinity, and that test needs a number.

**Test.** `the_last_bucket_is_the_one_that_prometheus_needs_for_a_quantile` in `cache`, and `bugs/scripts/dashboard_shows_no_latency.py`.
