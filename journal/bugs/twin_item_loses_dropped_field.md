# One of two equal items loses a field that the schema has dropped, if a write moves and changes it

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** A list without keys had three items, and the last two were equal. One JSON patch removed the first and changed another field of the second. That one lost its `note`, in 4 of 4 runs. It keeps it if the two differ. [The manual](../../docs/own-platform.md#schemas) says that objects keep a dropped field while it is unchanged. [The last fix](keyless_item_loses_dropped_field.md) left this case.

**Cause.** `DroppedFields::new` (`crates/kube/src/schema/past.rs:58`) takes a stored item for unchanged if the new list has an equal one. It uses a set, so one remaining item stands for both. An entry of a map that a patch moved to another name lost such a field too.

**Fix.** Pruning no longer asks which item is which. A field that the schema lacks stays if the stored object has that name with that value under the same node of the schema, in whichever item of a list or map.

**Test.** `a_dropped_field_stays_in_one_of_two_equal_items_and_under_a_new_name_in_a_map`, and `bugs/scripts/twin_item_loses_dropped_field.py`.

**Cost.** A write can copy such a field to any other item of that list or map, even if it is strict. A write with an unknown field walks the whole stored object once.
A stored null that the schema no longer allowed still went when its list without keys changed. [The next fix](keyless_item_loses_stored_null.md) keeps it, and refuses the strict copy.

**What failed.** Matching items by index, [by key](moved_item_loses_dropped_field.md), and [by being changed](keyless_item_loses_dropped_field.md). Each left a case.
