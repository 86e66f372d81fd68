# After a power cut, a bad last block still passed for a torn tail

Status: fixed.

**Found by** the model that made [the first fix](bad_last_sector.md), which left this case. A later one wrote the script.

**How it showed.** A lone member took 305 puts on a loop device, whose image was then copied as a power cut would leave it. With the block at the end of the log zeroed, the member served 281 keys and reused revisions.

**Cause.** The note `synced`, which shows that the end of the log was confirmed, was never synced itself.

**Fix.** A member that is the only voter, or whose log holds a change that would make it that, syncs the note before it reports a write as durable. It then stops on the damage and names the file. With other voters a shortened log is an old disk, which recovery already allows for.

**Test.** `an_only_voter_reports_a_bad_end_of_its_log_after_a_power_cut` in `crates/consensus/tests/cluster/disks.rs`.

**Cost.** A second sync for each group of writes at an only voter. Such a store takes [a sixth fewer writes](../cost-of-fixes.md).

The slower commits failed `leases_still_end_on_a_disk_that_is_always_slow`, because only 500 ms of each slow commit counted against a lease. After two slow commits in a row, the shorter one now counts, up to 2 s.

**Tried and failed.** The two syncs cannot overlap: a note that reached the disk before its records would make an ordinary torn tail look like damage. A second copy of each group in another file could be synced at the same time, but doubles the bytes written, and was not built.
