# A cache misses that all members went back past a write outside its prefix

Status: open.

[A running cache is to notice](../../docs/guarantees.md) if all members go back to older disks. In this narrow case it does not. The store's loss itself is outside the promises; the cache's silence is the bug.

**Found by** a model tester of this release's fixes. None of the latest fixes brought it. 0.4.0 passes this script, but shows the bug with a store of one member.

**How it showed.** A cache confirmed a put outside its prefix at revision R, and read it back. All three members died at once, and started from copies at R-1. The cache trusted them, answered the read without the key, and confirmed another put at R. The store must die before the cache's next probe, and the copies must lack only writes outside the prefix since the last one. With one member, a death 0.3 s later was noticed.

**Cause.** By reading: `is_same` in `crates/mirror/src/upstream/members/trust.rs` compares a member's revision with `probe.known`, which only probes and the prefix's events raise. Revisions that the cache has passed on to clients are not counted. So two runs look alike to it: a store that restarted at R-1, and one that went back there from R.

**Test.** `bugs/scripts/old_disk_passes_after_write_outside_prefix.py`. It races the next probe, so it may not show in every run. It passes with `CONTROL=1`, which puts inside the prefix.

**Tried and failed.** No fix was built, since it was found after the release's code was frozen. The tester's reading suggests also counting the revisions that were passed on (`Acknowledged::latest`).
