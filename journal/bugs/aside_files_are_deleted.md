# A member deleted the data that it had set aside

Status: fixed.

**Found by** a model tester who followed up other testers' leads.

**How it showed.** After an overrule elsewhere, a member set aside a log with the only copy of a confirmed write. A later bad sector, or a kill just after the renames, made it delete that log.

**Cause.** `set_aside` began by removing every `aside-*` file, even when it had nothing to put there.

**Fix.** It removes nothing. Each set's names end in the next free number.

**Test.** `what_was_set_aside_outlives_later_sets` in `crates/consensus/src/storage/tests.rs`.

**Cost.** Each set takes disk space until the operator deletes it. A crash among the renames splits one set over two numbers.

**Tried and failed.** Nothing.
