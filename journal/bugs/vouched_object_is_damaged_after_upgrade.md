# Vouched object is damaged after upgrade

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** An object that a member of 0.6.0 accepted is damage for every new cache that follows the member which was upgraded last, and good at the other two. It takes the documented rolling upgrade, with two writes of an object without a `spec` meanwhile, and a later compaction.

**Cause,** with the lines of e512f444. crates/store/src/values/decision.rs:239 vouches while a member runs 0.5.0, which applies the write without the note (crates/mvcc/src/txn.rs:179) and keeps it so in its snapshot. Nothing makes up for it later.

**Fix.** None has been tried.

**Test.** `bugs/scripts/vouched_object_is_damaged_after_upgrade.py`, which is expected to fail.
