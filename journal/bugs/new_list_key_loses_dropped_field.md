# In a list with keys, a patch of one member of an item deletes a field that the schema has dropped

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A new schema dropped `note` from a list's items, and gave the list the key `name`. JSON patches then gave an item its first name, renamed one, and changed only the port of one of two nameless items. Each got 200 and deleted the item's `note`, in 3 of 3 runs. All three pass before 39fa9b3c.
[The manual](../../docs/own-platform.md#schemas) says that objects keep a dropped field while it is unchanged.

**Cause.** A list with keys no longer falls back on the item in the same place (`crates/kube/src/schema/normalize.rs:101`). And of stored items with equal keys, `PastItems::by_key` in `past.rs` keeps only the last, so the third patch is compared with another item.

**Fix.** An item may keep a field that the schema lacks if any stored item which the write changes or removes had that field with that value. So no field depends on a guess at which item is which.

**Test.** `a_dropped_field_stays_in_an_item_that_nothing_identifies`, and `bugs/scripts/new_list_key_loses_dropped_field.py`.

**Cost.** A write can copy such a field from an item that it changes to another item of that list.
