# Two keys were served under one name

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** Keys that differ in a byte that is not UTF-8, or by a doubled slash, were one object to an informer. Deleting one dropped both.

**Cause** The name was written from the key with replacement characters, and an empty namespace was taken.

**Fix** A value at such a key is damaged. So is one whose name is a number, which the same tester saw served as one.

**Test** `no_two_keys_are_served_under_one_name` in `crates/kube/tests/protocol/damage.rs`. It fails with the check of the key taken out.

**Cost** None that I know of.

**Tried and failed** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `every_object_is_served_under_a_name_of_its_own_that_a_get_finds`.
