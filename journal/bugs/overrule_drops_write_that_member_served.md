# Overrule drops write that member served

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The overruled member lacks puts that it had itself confirmed and served (8 of 4,196; 2 of 4,311). It takes an operator's documented step, after a crash under load. No power cut.

**Cause,** with the lines of e512f444. crates/consensus/src/engine/replication.rs:136 and 368. A reserve applies and answers for committed entries while it keeps them in `deferred`, unwritten, for 16 rounds or 60 ms.

**The same mistake elsewhere.** By reading, a member with a stalled disk serves up to 256 MiB that it has not written.

**Fix.** None has been tried.

**Test.** `bugs/scripts/overrule_drops_write_that_member_served.py`, which is expected to fail.
