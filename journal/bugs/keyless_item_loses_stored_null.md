# A change to one item of a list without keys removes the stored nulls of all its items

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** Two items of a list without keys had `limit: null`, which a new schema then forbade. A JSON patch changed another field of the first. Both items lost their null, in 3 of 3 runs. They keep it if the patch changes a field beside the list. [The manual](../../docs/own-platform.md#schemas) says that objects keep an invalid value while it is unchanged. 0.6.0 has it too. [The last fix](twin_item_loses_dropped_field.md) left this case.

**Cause.** `value` (`crates/kube/src/schema/normalize.rs`) gives the items of a changed list without keys no stored counterpart. So `members` takes each null for new, and removes it. It asks `was_stored` only about fields that the schema lacks.

**Test.** `bugs/scripts/keyless_item_loses_stored_null.py`, which is expected to fail.
