# An update that sent a stored `1.0` back counted as a change, so a stricter schema held the finalizer

Status: fixed.

**Found by** a model tester of writes after a change of schema.

**How it showed.** An object was written over etcd v3 with `weight: 1.0`, and a later schema required another field of its spec. A get and an update that only removed the finalizer got 422, `spec.queue: Required value`, in 2 runs of 2. With 1.5 it passes. `tidemark put` of the very bytes that are stored also refuses a dropped field that holds `2.0`. The manual says that such values stay while they are unchanged. 0.6.0 has this bug too.

**Cause.** The request's whole floats become integers (crates/kube/src/write/body.rs:169, whole.rs:34), and the stored object's do not. Every comparison of the two then tells `1` from `1.0`.

**Fix.** Pruning, defaults, validation and the generation share one comparison, in `crates/kube/src/schema/past.rs`, to which `1.0` is `1`.

**Test.** `a_whole_float_that_is_sent_back_is_no_change`, and `bugs/scripts/whole_float_holds_finalizer.py`.

**Rejected, by reasoning.** Converting the stored object too would make a patch respell numbers that it does not name.
