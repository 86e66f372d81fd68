# A cache that has recovered still sends slow reads away

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** Only a sick cache should refuse the reads that it is holding. One that had been starved twice refused every read that waited over 1 s, while its peers served them. That lasted until its weight was whole again, 74 to 87 s after its recovery.

**Cause.** `crates/cache/src/gateway/memory.rs` takes any weight below 1 for sickness, and so does `shown/peers/give.rs`.

**Fix.** Not tried yet. Use `Weight::is_sick` or `seems_well`.

**Test.** `bugs/scripts/recovered_cache_sends_reads_away.py`, which is expected to fail. It showed in three runs of five. In the others the weight was whole within 32 s.
