# One of two equal items loses a field that the schema has dropped, if a write moves and changes it

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** A list without keys had three items, and the last two were equal. One JSON patch removed the first and changed another field of the second. That one lost its `note`, in 4 of 4 runs. It keeps it if the two differ. [The manual](../../docs/own-platform.md#schemas) says that objects keep a dropped field while it is unchanged. [The last fix](keyless_item_loses_dropped_field.md) left this case.

**Cause.** `DroppedFields::new` (`crates/kube/src/schema/past.rs:58`) takes a stored item for unchanged if the new list has an equal one. It uses a set, so one remaining item stands for both. Counting them would tell.

**Test.** `bugs/scripts/twin_item_loses_dropped_field.py`, which is expected to fail.
