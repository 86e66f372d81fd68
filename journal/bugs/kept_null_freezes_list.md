# A kept null makes its item fail `oneOf`, so every change to its list gets 422

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** An item of a list without keys had a `file` and `url: null`. A new schema forbade the null, and wanted one of the two, by `oneOf`. A patch of another item got 422, and so did appending a valid item, though a new object with the same list is accepted. `maxProperties` does the same. It lasts until a write removes the null, which a client that sends back what it has read never does. [The manual](../../docs/own-platform.md#schemas) says that objects keep an invalid value while it is unchanged. kube-apiserver 1.34 accepts these writes, and so did the build before [the last fix](keyless_item_loses_stored_null.md). 0.6.0 does not have it. In a list with keys, a change to the item itself gets that 422, as it did before the fix.

The reverse shows too. A write that removes `file` and leaves only the null passes `oneOf`, where kube-apiserver gives 422.

**Cause.** The null now stays, and the validator counts it as a member. `violations` (`crates/kube/src/schema/violations.rs`) excuses only errors at the null itself, and that of `oneOf` is at the item.

**Fix.** The object is [validated without its kept nulls](mended_null_lets_another_in.md), as in Kubernetes.

**Test.** The cases with `sources` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/kept_null_freezes_list.py`.
