# An update that sends a stored `1.0` back counts as a change, so a stricter schema holds the finalizer

Status: open.

**Found by** a model tester of writes after a change of schema.

**How it showed.** An object was written over etcd v3 with `weight: 1.0`, and a later schema required another field of its spec. A get and an update that only removed the finalizer got 422, `spec.queue: Required value`, in 2 runs of 2. With 1.5 it passes. `tidemark put` of the very bytes that are stored also refuses a dropped field that holds `2.0`. The manual says that such values stay while they are unchanged. 0.6.0 has this bug too.

**Cause.** The request's whole floats become integers (crates/kube/src/write/body.rs:169, whole.rs:34), and the stored object's do not. Every comparison of the two then tells `1` from `1.0`.

**Test.** `bugs/scripts/whole_float_holds_finalizer.py`, which is expected to fail.
