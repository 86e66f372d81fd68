# Every cache replays an outage's changes if the resumes come before the next write

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** Of caches that start together, one should fetch the missed changes for all. Two caches had missed 22,000 changes of config maps, and each replayed all of them. With 300 writes after their start, one took them from the other.

**Cause.** A cache claims the replay only if it expects 256 events. `likely_events` in `crates/cache/src/gateway/shown/past.rs` guesses that from the resource's share of the mirror's latest 1,000 revisions, and a new mirror holds only what came after its start.

**Fix.** Not tried yet. Claim whenever the distance is over 20,000 revisions and the sample is too small. Or count the resource's versions in the copy that were written since.

**Test.** `bugs/scripts/paused_writers_make_every_cache_replay.py`, which is expected to fail.
