# After a choice of histories was swapped, the kept one issued the other's revisions

Status: fixed.

**Found by** a model's review of [the skip](../choosing-a-history.md#the-rule), before any release had it.

**How it showed.** The operator kept the old history O while the overruled member was off, and O skipped. Then O's members were lost, and the operator kept the overrule N after all. If a member of O
that had missed the skip answered, N's first write got the very revision of O's first, so a client of O would have resumed in N unawares. If none answered and N had not heard of the first choice, N stayed below O.

**Cause.** Both histories skipped a million beyond one saved number. And the command took a silent history for passed if an overrule had ended it, although it may have been kept since.

**Fix.** A skip also goes beyond the time in microseconds, as a new history does. The command takes a silent history for passed only if an earlier choice has discarded it.

**Test.** The two that begin with `a_swapped_choice_goes_past_the_skip` in `crates/tidemark/tests/cluster/store/resolving.rs`.

**Tried and failed.** Nothing. The command alone could pass on the time whenever a choice is swapped, but a third history that only hears of the first choice would still skip to O's numbers.
