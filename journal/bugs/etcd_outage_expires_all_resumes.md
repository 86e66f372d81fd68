# In front of etcd, a restarted cache answers every resume with 410 after 20,000 revisions, which is 7 s at 3,000 writes a second

Status: open.

**Found by** a model tester of the system at scale.

**How it showed.** After 24,000 writes, with nothing compacted, all 50 agents got 410 from a restarted cache.

**Cause.** A cache fetches at most 20,000 older revisions from etcd, because a watch from further back stalls etcd's writes (`crates/mirror/src/upstream/backfill.rs`). Raising that limit is no fix.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/etcd_outage_expires_all_resumes.py`, which is expected to fail.
