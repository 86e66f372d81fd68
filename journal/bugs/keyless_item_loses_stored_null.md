# A change to one item of a list without keys removes the stored nulls of all its items

Status: fixed. [A later fix](mended_null_lets_another_in.md) has replaced this one's rule for nulls, and its tests.

**Found by** a model tester of the latest fixes.

**How it showed.** Two items of a list without keys had `limit: null`, which a new schema then forbade. A JSON patch changed another field of the first. Both items lost their null, in 3 of 3 runs. They keep it if the patch changes a field beside the list. [The manual](../../docs/own-platform.md#schemas) says that objects keep an invalid value while it is unchanged. 0.6.0 has it too. [The last fix](twin_item_loses_dropped_field.md) left this case.

**Cause.** `value` (`crates/kube/src/schema/normalize.rs`) gives the items of a changed list without keys no stored counterpart. So `members` takes each null for new, and removes it. It asks `was_stored` only about fields that the schema lacks.

**The same mistake elsewhere.** A null was also removed, or replaced by its default, if it was itself an item of a changed list, if its item got another key, or if its entry of a map got another name.

**Fix.** Dropped fields and forbidden nulls now follow one rule, which matches no items (`Leftovers` in `past.rs`). Whatever the stored object has under the same node of the schema is never removed. If the write has more of it than the stored object, it has added one. Such a null gets 422. Such a field is reported as unknown, so a strict write is refused.

**Test.** `a_stored_null_stays_in_an_item_that_nothing_identifies`, `a_stored_null_lets_no_new_one_in`, and `bugs/scripts/keyless_item_loses_stored_null.py`. The last fix had weakened `a_dropped_field_stays_in_an_item_that_nothing_identifies`, which again refuses a copy of a dropped field in a new item. All three tests fail without the fix.

**Cost.** While an object holds such a null, a write that adds another in that field of that list or map gets 422, where Kubernetes would drop both. A write that is not strict can still copy a dropped field, with a warning. Each update walks the stored and the new object once more, which was not timed. Any other invalid value in a changed list without keys still gets 422, as in Kubernetes.

**Rejected, by reasoning.** Keeping the null without excusing it would refuse every change to the list. Excusing it without counting would let new invalid items in.
