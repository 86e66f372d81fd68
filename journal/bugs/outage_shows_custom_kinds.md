# While kube-apiserver is down, a cache tells a stranger which custom kinds are defined

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** With only the API, kube-apiserver was killed. A caller with a made-up bearer token asked for a later page, with a cache's continue token from a list of another kind. Such tokens are not signed. A defined custom kind got 429, "the kind's CRD cannot be read". Any other name got 429, "cannot reach kube-apiserver". So the caller can test names, which kube-apiserver answers with 401. It learns nothing about objects. The build before [the last fix](slow_review_expires_custom_page.md) gives one answer for both, and so does 0.6.0.

**Cause.** `continued` (`crates/gateway/src/gateway/dispatch.rs`) now reads the CRD for a caller whose review has failed. `pass_on` hides an expiry from such a caller, but not the refusal of `definition_written_at`, whose text is its own.

**Fix.** With only the API, a later page gets no refusal of the cache's own until kube-apiserver has shown its caller to be authorized. Expiries already followed that rule.

**Test.** `bugs/scripts/outage_shows_custom_kinds.py`, which CI runs.

**Cost.** One more request to kube-apiserver for such a refusal.

**What failed.** Nothing.
