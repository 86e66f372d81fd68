# A write is refused for an ordinary 64-bit float that C printed with %f or %.16g

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A patch with 71.99 in `%.16g` (71.98999999999999), or with a time in milliseconds in `%f` (1799486054741.643066), got 400 "does not fit in 64 bits". An object with the first number and a finalizer could not be deleted: 422 (2 runs of 2). Of 300 random prices in `%.16g`, 33 were refused. Writes should work as in Kubernetes, and 0.6.0 takes them all.

**Cause.** `keeps_value` at crates/kube/src/write/inexact.rs:97 allows only the shortest digits, or exactly 17. It could print the float with as many digits as were written, and compare those.

**Fix.** A number with a point or an exponent is taken if its float, printed to as many digits, gives those digits.

**Test.** `a_float_may_be_printed_with_any_number_of_digits` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/printed_double_is_refused.py`.

**Cost.** It is stored in its shortest spelling, which is the same float.
