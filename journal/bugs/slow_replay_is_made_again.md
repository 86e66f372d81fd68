# A slow replay is made again by the other caches, which slows it further

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** Three caches returned after 3,000 changes, which one should fetch for all. When the replay took about 60 s, two or three caches replayed. One standstill of 3 s in a replay of 10 s started a second one. That slowed the first, which started the third: 65 s in place of 18.

**Cause.** A giver drops its takers after 25 s, and a taker leaves a giver that is silent for 2 s. It also leaves one whose access review of the taker is late. See `give.rs` and `mod.rs` in `crates/cache/src/gateway/shown/peers`, and `crates/gateway/src/apiservers/other_cache.rs`.

**Fix.** Not tried yet. Keep the takers for as long as the replay makes progress, and ask a giver again after a pause.

**Test.** `bugs/scripts/slow_replay_is_made_again.py`, which is expected to fail.
