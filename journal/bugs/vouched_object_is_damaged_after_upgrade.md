# Vouched object is damaged after upgrade

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** An object that a member of 0.6.0 accepted is damage for every new cache that follows the member which was upgraded last, and good at the other two. It takes the documented rolling upgrade, with two writes of an object without a `spec` meanwhile, and a later compaction.

**Cause,** with the lines of e512f444. crates/store/src/values/decision.rs:239 vouches while a member runs 0.5.0, which applies the write without the note (crates/mvcc/src/txn.rs:179) and keeps it so in its snapshot. Nothing makes up for it later.

**Fix.** A write that needs such a note is refused until no member can be running 0.5.0.

**Test.** `no_object_without_a_spec_is_rewritten_while_a_member_would_drop_its_note` and `bugs/scripts/vouched_object_is_damaged_after_upgrade.py`.

**Cost.** During an upgrade from 0.5.0, an object without a `spec` can be created but not rewritten at the upgraded members. So it is in a new store until each founder has been heard.

**What failed.** Logging the notes afterwards was rejected unbuilt, since it needs a new command for one upgrade.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). So is any test of that mix.
