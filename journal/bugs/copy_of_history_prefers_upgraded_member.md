# During an upgrade, `backup --history` lacks confirmed writes that running members hold

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Two of five members were upgraded from 0.6.0, and lost power. The other three confirmed five writes, and lost power too. After an overrule, one upgraded member and two of 0.6.0 returned and paused. `resolve` showed the writes at those two, but `backup --history` copied the upgraded one, and said only "wrote". The copy lacked all five, in 3 runs of 3. It is the manual's way to keep a history's writes before `resolve --discard`. With all members upgraded, it held them. It takes an operator's step, after an overrule in the middle of an upgrade.

**Cause.** `best_of` (crates/tidemark/src/resolve.rs:139) ranks members first by `logged_term`. A member of 0.6.0 sends none, and `None` sorts below every `Some`. So any upgraded member wins, however short its log, and the refusal of an earlier release's unapplied writes in crates/tidemark/src/operate.rs is never reached. By reading, `resolve` takes the latest puts that it shows, and the revision to skip, from that same member. That ranking came with the fix of [copy of history lacks last write](copy_of_history_lacks_last_write.md).

**Fix.** Terms are compared only among the members that name one, and the best of those is compared with the others by length. If the chosen member does not serve, the copy is refused while one of an earlier release has logged more than the chosen one has applied.

**Test.** `a_copy_comes_from_the_longest_log_that_can_be_read` and `bugs/scripts/copy_of_history_prefers_upgraded_member.py`.

**Cost.** In that case the operator must first restart that member with this release.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). So is any test of that mix.
