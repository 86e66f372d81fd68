# A busy kube-apiserver is taken for one that has forgotten the past

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** kube-apiserver had all 28,000 changes that a cache had missed. A relay let each replaying watch end cleanly before its first event, as at its timeout. The cache logged "kube-apiserver has forgotten too many changes", and answered 410 even once the server was well. kube-apiserver served the same resume.
On a starved, real kube-apiserver, replays also ended with nothing in two runs, and 410 followed. The logs do not say why those ended.

**Cause.** `crates/gateway/src/kinds/archive.rs` takes any clean end for the end of the past, for the sake of servers with no watch cache. After four, `past/schedule.rs` takes that for the server's word, and `crates/cache/src/gateway/shown/past.rs` makes it final.

**Fix.** Not tried yet. Let only a 410 say that something is forgotten, and learn from the server whether the resource has a watch cache.

**Test.** `bugs/scripts/busy_apiserver_counts_as_forgetful.py`, which is expected to fail.
