# After a stricter schema with a new default, an old item of a list blocks the addition of a valid one

Status: open.

**Found by** a model tester of writes after a change of schema.

**How it showed.** The items of a list with keys got a required field, and another with a default. A patch that appended a valid item got 422, `spec.steps[0].queue: Required value`, for the item that it had not touched, in 2 runs of 2. Without the default it passes. A new key of the list that has a default does the same to an old item's overlong string. The manual says that an invalid value stays while it is unchanged. 0.6.0 has this bug too, but a build that still defaulted the stored object passes.

**Cause.** crates/kube/src/schema/normalize.rs:139 gives defaults to all items of a changed list. `find_unchanged` in violations.rs then compares them with the stored items, which have none.

**Test.** `bugs/scripts/new_default_freezes_list.py`, which is expected to fail.
