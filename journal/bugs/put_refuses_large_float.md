# `tidemark put` refuses a large float that a write over HTTP takes

Status: fixed.

**Found by** a model tester of the operator's tools and upgrades. 0.6.0 does not have it.

**How it showed.** Go and JavaScript write 1e20 as `100000000000000000000`. A cache created an object with that number, but `put` said that it "does not fit in 64 bits, and would be rounded", in 3 of 3 runs. A float holds it exactly. [The manual](../../docs/own-platform.md#tidemark-put-and-delete) says that `put` follows the rules of a write over HTTP.

**Cause.** `Change::put` (`crates/kube/src/write/whole.rs:31`) reads its input with `Stored::load`, and so judges numbers by `Inexact::of_stored`. That is stricter than `of_body`, which allows this spelling.

**Fix.** `put` judges the numbers of its input as those of a body.

**Test.** `a_put_takes_a_large_number_only_if_a_float_holds_it` in `crates/kube/tests/protocol/unnamed_values.rs`, and the script.

**Cost.** None, and nothing else was tried.
