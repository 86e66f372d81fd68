# Two calls by a reader aborted a member

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** A reader called `Refill.Scan` and then `LeaseTimeToLive` on one connection to a follower. The member aborted with "IO is disabled".

**Cause.** A scan moves its whole connection to the threads for large answers, and their runtime had no I/O driver. The second call dialled the leader from there.

**Fix.** That runtime has every driver, as all the others do.

**Test.** `threads::a_connection_that_has_moved_to_the_pool_can_open_sockets` in `crates/net` panicked without the fix. The script is `bugs/scripts/lease_after_scan_aborts_member.py`.

**Cost.** A few descriptors.

**Tried and failed.** Nothing.
