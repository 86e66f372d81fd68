# A write that mends one item's null can store a new null in another

Status: fixed. [A later fix](mended_null_lets_another_in.md) has replaced this one, and closed what it left.

**Found by** a model tester of the latest fixes.

**How it showed.** In a list with keys, item x had `limit: null`, which a new schema then forbade, and item y had 5. One strict patch gave x a limit, and set that of y to null. It got 200 and stored the null, although the limit was required. Where the limit had a default, y did not get it. Removing x does the same, in a map too. [The manual](../../docs/own-platform.md#schemas) says that a write gets the schema's defaults, and a bad value a 422. kube-apiserver 1.34 gives 422 and the default, and so did the build before [the last fix](keyless_item_loses_stored_null.md). 0.6.0 stores no such null either: it gives 422 in both cases.

**Cause.** `Leftovers` (`crates/kube/src/schema/past.rs`) only counts the nulls under a node of the schema, and one has gone for the one that came. `members` (`normalize.rs`) asks it even if the item has a stored counterpart, by its key or name, whose value there was no null. `for_each_kept_null` then excuses the null.

**Fix.** The count is asked only about a map that has no stored counterpart. In any other, a null that was not there is new.

**What is left.** A write that ends one stored null, and has another in an item without a counterpart, still passes. It has the same bytes as one that renames or reorders the item, which must keep its null.

**Test.** `a_stored_null_does_not_move_to_an_item_that_had_a_value` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/stored_null_moves_to_other_item.py`.

**Cost.** None.

**Rejected, by reasoning.** Excusing no null in an item without a counterpart is simpler, and would leave no such case. But it refuses every change to a list without keys that holds one, where the manual promises that an unchanged value is kept.
