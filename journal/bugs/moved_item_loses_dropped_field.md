# An item that one write both moved and changed lost a field that the schema had dropped

Status: fixed.

**Found by** a model tester of writes after a change of schema.

**How it showed.** A new schema dropped `note` from the items of a list with keys. One patch removed the first item and set the second one's image. It got 200, and that item's note was gone, in 2 runs of 2. With `fieldValidation=Strict` it got 422. As two patches, the note stays. The manual says that a dropped field stays while it is unchanged. Conversely, a new item keeps a dropped field if the old item at its index had the same one. 0.6.0 fails the script too, but promised to prune at the next write.

**Cause.** crates/kube/src/schema/normalize.rs:98 pairs a changed item with the stored one at its index, even if the list has keys.

**Fix.** In a list with keys, an item's past is the stored item with its key, [as in validation](new_default_freezes_list.md).

**Test.** `a_dropped_field_stays_in_an_item_that_is_both_moved_and_changed`, and `bugs/scripts/moved_item_loses_dropped_field.py`.

**What failed.** An item whose key changed counted as a new one, and [was pruned](new_list_key_loses_dropped_field.md).
