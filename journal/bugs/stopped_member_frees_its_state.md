# A member with ten million objects took 20 s to exit

Status: fixed. The cause was found by reading, and the delay was not reproduced.

**Found by** a model tester of the system's limits, once. It did not show in 40 stops with up to 2 million objects.

**How it showed.** A leader logged "stopped", and then kept one core busy for 20 s. The unit file allows 15 s.

**Cause.** `main` leaks the runtime so that nothing is freed at the end. But the tasks that hold the state end with the member, and whichever is last frees it. If that is the member's task or the server, the exit waits.

**Fix.** The process keeps a reference to the routes, and so to the state, for good.

**Test.** `a_member_that_stops_frees_nothing_of_its_state` in `crates/store/src/process.rs`.

**Cost.** None.
