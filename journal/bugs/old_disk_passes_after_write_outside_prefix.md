# A cache misses that all members went back past a write outside its prefix

Status: fixed.

[A running cache is to notice](../../docs/guarantees.md) if all members go back to older disks. In this narrow case it did not. The store's loss itself is outside the promises; the cache's silence is the bug.

**Found by** a model tester of this release's fixes. None of the latest fixes brought it. 0.4.0 passes this script, but shows the bug with a store of one member.

**How it showed.** A cache confirmed a put outside its prefix at revision R, and read it back. All three members died at once, and started from copies at R-1. The cache trusted them, answered the read without the key, and confirmed another put at R. The store must die before the cache's next probe, and the copies must lack only writes outside the prefix since the last one. With one member, a death 0.3 s later was noticed.

**Cause.** By reading: `is_same` in `crates/mirror/src/upstream/members/trust.rs` compares a member's revision with `probe.known`, which only probes and the prefix's events raise. Revisions that the cache has passed on to clients are not counted. So two runs look alike to it: a store that restarted at R-1, and one that went back there from R.

**Fix.** [Timelines](../timelines.md). Every answer that a cache relays raises its position, and each call and probe is checked against that.

**Test.** `timelines::an_older_disk_that_lacks_only_a_relayed_write_gets_no_call`, and `bugs/scripts/old_disk_passes_after_write_outside_prefix.py`.

**Tried and failed.** Only counting the relayed revisions was not built. An older disk whose own clients have taken it past that revision would still pass, as the test has it: the comparison covers only the prefix.
