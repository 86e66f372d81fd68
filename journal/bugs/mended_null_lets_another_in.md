# A write that mends one stored null could put another into a new item

Status: fixed.

**Found by** a model, by reading [the last fix](stored_null_moves_to_other_item.md).

**How it showed.** An item had `limit: null`, which a new schema then forbade. One strict patch gave it a limit, and had a null in a new item, or in another item of a list without keys. 0.7.0 stored that null in all six cases. kube-apiserver 1.34 removes it, gives it its default, or answers 422 if it is required.

**Cause.** Nulls were only counted for each node of the schema, and then excused from validation. One had gone for the one that came. That rule had already bred [two](stored_null_moves_to_other_item.md) [bugs](kept_null_freezes_list.md).

**Fix.** Nulls are no longer counted or excused. Two rules replace that:

- A null stays only where the stored object has it. An item is known by its key. In a list without keys it is known by its content, or else by its index, and one with a default gets that when the list changes. Any other null is treated as in Kubernetes.
- An object is validated as kube-apiserver would read it, without those nulls (`crates/kube/src/schema/nulls.rs`).

**Test.** `a_stored_null_stays_in_an_item_that_keeps_its_key_or_its_content_or_its_place` and `any_other_null_is_removed_or_defaulted_or_refused_as_in_kubernetes` in `crates/kube/tests/protocol/unnamed_values.rs`, and the script. With `JUDGE=1` the script asks kube-apiserver.

**Cost.** An item that gets a new key, or that both moves and changes in a list without keys, loses its forbidden null, as it does in Kubernetes. A write that puts another item with a null at a null's index has the bytes of one that edits the item, so that null stays. It is never a required one, nor one with a default.

**Rejected, by reasoning.** Removing every forbidden null from whatever a write changes is simpler still, and is what Kubernetes does. But it undoes [an earlier fix](keyless_item_loses_stored_null.md): a patch of one field would change other items.
