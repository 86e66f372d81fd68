# Watch at lagging member starts early

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A watch with no start revision brings a write that was confirmed a second before it was asked for. It takes an ordinary fault (a paused member).

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:56 passes the barrier only on a cache. The lead says that etcd does the same, which I did not run.

**Fix.** None has been tried.

**Test.** `bugs/scripts/watch_at_lagging_member_starts_early.py`, which is expected to fail.
