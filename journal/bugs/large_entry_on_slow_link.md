# One large value on a slow link cut a member off for good

Status: fixed.

**Found by** a model tester of earlier leads.

**How it showed.** On links of 8 Mbit/s, one value of 3 MiB was sent again and again. With one member of three down, no write succeeded from then on.

**Cause.** A whole frame had to arrive within 2.5 s. Heartbeats also waited behind it, and the leader repeated a large probe at each of their answers.

**Fix.** Frames above 128 KiB travel in parts. Each part is a sign of life, to the link and to elections, and a large probe is not repeated while it is under way.

**Test.** `slow_links::a_large_command_only_takes_longer` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/large_entry_on_slow_link.py`.

**Cost.** Such a frame is copied once more at each end; the time was not measured. Members of 0.4.0 still get whole frames.

**Tried and failed.** Nothing.
