# The last intact copy was set aside on the word of empty members

Status: fixed.

**Found by** a model tester of changes of members and histories.

**How it showed.** The overruled member lost its disk before anybody had copied it. The third member then set its data aside, and no overrule was possible.

**Cause.** A member gave up its data on any report of a later history, before it had fetched anything.

**Fix.** It first fetches the whole replacement, and ignores peers that hold no data. The same goes for a former sole voter's old disk. See rule 5 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::no_data_is_set_aside_before_the_new_historys_has_arrived` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/empty_member_makes_last_copy_go.py`.

**Cost.** The member keeps its old state in memory while it fetches.

**Tried and failed.** Nothing.
