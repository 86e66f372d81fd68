# Watch at lagging member starts early

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A watch with no start revision brings a write that was confirmed a second before it was asked for. It takes an ordinary fault (a paused member).

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:56 passes the barrier only on a cache. The lead says that etcd does the same, which I did not run.

**Fix.** A member passes the barrier too.

**Test.** `etcd_api::forwarded::a_watch_from_now_at_a_member_that_lags_brings_no_earlier_write`. The script is `bugs/scripts/watch_at_lagging_member_starts_early.py`.

**Cost.** Such a watch takes a round trip to the leader. At a member without one, it waits, and then its stream ends with `Unavailable`, on which clients resume.

**What failed.** Nothing.
