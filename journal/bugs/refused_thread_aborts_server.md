# Refused thread aborts server

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** All three members abort at their next snapshot: "the system refused a thread". It takes other (a limit on tasks that is reached, even for a moment).

**Cause.** A member started a thread for each snapshot, trim and transfer, and aborted if it could not. The pools of tokio and rayon started at first use, and panic when refused. So does tokio's pool for blocking work while it has no thread.

**Fix.** Work on the disk waits until it gets a thread. Both servers start their pools before they serve, and exit with 1 if they cannot. Each runtime keeps a thread for blocking work. The applier does without its helpers.

A cache's refill runs on a runtime of its own, which keeps no such thread. So host names are looked up on a runtime that does. The script's second half shows that case, and `.ci/run` runs it.

**Test.** `store::refused_threads`, which found the pool for blocking work. The script is `bugs/scripts/refused_thread_aborts_server.py`.

**Cost.** Idle threads from the start, and those for blocking work stay.

**Tried and failed.** Nothing.
