# A member with a stalled disk held its clients after SIGTERM

Status: fixed.

**Found by** a model tester who followed up other testers' leads.

**How it showed.** It left Raft but kept its port. Watches were open and silent, and reads were neither answered nor refused, for as long as the stall lasted.

**Cause.** The member waited for its disk's threads before it ended its streams and closed its port.

**Fix.** A member that stops for good waits for them for one election timeout, and then goes on. A write that is left unfinished is no worse than a crash.

**Test.** `a_member_stops_although_its_disk_does_not_answer` in `crates/store/tests/slow_disk.rs`.

**Cost.** None. The process still cannot exit until the kernel lets it.

**Tried and failed.** Nothing.
