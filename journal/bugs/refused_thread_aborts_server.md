# Refused thread aborts server

Status: open.

**Found by** a model tester of the manual's procedures.

**How it showed.** All three members abort at their next snapshot: "the system refused a thread". It takes other (a limit on tasks that is reached, even for a moment).

**Cause,** with the lines of e512f444. crates/consensus/src/disk/directory.rs:110 starts a thread for each snapshot, trim and transfer, and aborts if it cannot.

**Fix.** None has been tried.

**Test.** `bugs/scripts/refused_thread_aborts_server.py`, which is expected to fail.
