# Every cache replays an outage's changes if only the margin is out of reach

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** Of caches that start together, one should fetch the missed changes for all. Three returned from an outage whose changes kube-apiserver could just supply to every client. The giver said "forgotten too much", and kube-apiserver sent its 102,400 changes three times. With 2,000 revisions fewer it sent them once.
On a busy machine the extra replays made kube-apiserver fail its checks, and all nine clients got 410. [At full size](../where-the-time-goes.md), one replay costs 16 to 25 s, and more than two 62 to 84 s.

**Cause.** Takers ask for a little more than any client needs. A giver that lacks that margin gives nothing, and each taker then replays by itself. See `peers/give.rs`, `peers/mod.rs` and `early_replay.rs` in `crates/cache/src/gateway/shown`.

**Fix.** Not tried yet. Give the past that there is, and say where it ends.

**Test.** `bugs/scripts/lost_margin_makes_every_cache_replay.py`, which is expected to fail. It needs one replay to end within 25 s, so a slow machine gives no verdict.
