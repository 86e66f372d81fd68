# In a list without keys, an item that one write moves and changes loses a field that the schema has dropped

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** One JSON patch removed the first item, and changed the port of the second. That one lost its `note`, in 3 of 3 runs. Two patches keep it. [The earlier fix](moved_item_loses_dropped_field.md) covers only lists with keys.
[The manual](../../docs/own-platform.md#schemas) says that objects keep a dropped field while it is unchanged.

**Cause.** A changed item is compared with the stored one at its new index (`crates/kube/src/schema/normalize.rs:101`).

**Fix.** An item may keep a field that the schema lacks if any stored item which the write changes or removes had that field with that value. So no field depends on a guess at which item is which.

**Test.** `a_dropped_field_stays_in_an_item_that_nothing_identifies`, and `bugs/scripts/keyless_item_loses_dropped_field.py`.

**Cost.** A write can copy such a field from an item that it changes to another item of that list.
