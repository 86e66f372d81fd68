# After a stricter schema with a new default, an old item of a list blocked the addition of a valid one

Status: fixed.

**Found by** a model tester of writes after a change of schema.

**How it showed.** The items of a list with keys got a required field, and another with a default. A patch that appended a valid item got 422, `spec.steps[0].queue: Required value`, for the item that it had not touched, in 2 runs of 2. Without the default it passes. A new key of the list that has a default does the same to an old item's overlong string. The manual says that an invalid value stays while it is unchanged. 0.6.0 has this bug too, but a build that still defaulted the stored object passes.

**Cause.** crates/kube/src/schema/normalize.rs:139 gives defaults to all items of a changed list. `find_unchanged` in violations.rs then compares them with the stored items, which have none.

**Fix.** Defaults and validation each had their own way to find a value's past. Both now use `crates/kube/src/schema/past.rs`, so what one leaves alone the other excuses. An unchanged item of a list with keys gets no defaults, and a missing key counts as its default.

**Test.** `an_older_item_of_a_list_with_keys_is_left_alone_and_keeps_its_key`, and `bugs/scripts/new_default_freezes_list.py`.
