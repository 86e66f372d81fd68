# A pause of kube-apiserver makes a restarted cache give up the past

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** The manual gives watchers 410 for a change that kube-apiserver cannot supply after 5 min, or after 10 s of errors. kube-apiserver stood still for 14 s after a cache's restart. A resume got 410, and so did one after the pause, which kube-apiserver served. A pause of 4 s did no harm.

**Cause.** Once the resource is listed, `crates/cache/src/gateway/shown/matcher.rs` counts silence as a refusal.

**Fix.** Not tried yet. Use `BUSY_TICKS` unless `was_past_refused`.

**Test.** `bugs/scripts/pause_discards_pending_past.py`, which is expected to fail.
