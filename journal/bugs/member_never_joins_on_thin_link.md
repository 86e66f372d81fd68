# A new member on a thin link never finished its copy

Status: fixed.

**Found by** a model tester of users' reports.

**How it showed.** At 4 Mbit/s, with values of 3 MB, it gave up each snapshot after 5 s although bytes kept coming.

**Cause.** Each whole chunk had to arrive within 5 s.

**Fix.** Chunks above 128 KiB travel in parts. The sender, which sees room only after megabytes, waits up to two minutes unless writes wait for it.

**Test.** `slow_links::a_snapshot_with_large_chunks_only_takes_longer` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/member_never_joins_on_thin_link.py`.

**Cost.** A sender may hold a frozen state for two minutes for a receiver that hangs.

**Tried and failed.** Nothing.
