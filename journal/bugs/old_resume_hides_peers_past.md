# One client's old resume makes a new cache refuse the past that its peer has

Status: open.

**Found by** a model tester of the cache's core.

**How it showed.** One client's "too old" should never make another's resume fail. A running cache had the last 30 writes, and etcd was compacted at its head. At a new cache, a resume from revision 43 got its ten events from the running one. But if another client had first resumed from 11, and rightly got 410, the same resume got 410.
One of 11 resumes that were sent as soon as the port was open got 410 with no second client.

**Cause.** For a revision that no peer has, `crates/mirror/src/upstream/backfill.rs` asks etcd, and takes its compaction for the oldest revision that anybody has. `extend_to` in `crates/mirror/src/reach.rs` then refuses each reader below it. By reading, a client from over 130,000 revisions back does the same with no compaction.

**Fix.** Not tried yet. Keep what etcd refuses apart from `oldest`, and report the lower of that and the peers' floors. Let a refusal count only once the peers have been greeted.

**Test.** `bugs/scripts/old_resume_hides_peers_past.py`, which is expected to fail.
