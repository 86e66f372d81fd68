# Describe service panics

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `kubectl describe service` and `describe endpointslice` panic once a slice has a port with no name or protocol. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/write/rules.rs:79 (`normalize`) adds none of the pointer defaults that kube-apiserver always fills in.

**The same mistake elsewhere.** A new pod has no `status.phase`, so kubectl shows "Unknown". A pod with no `containers`, as in the tutorial, fails every list of pods in Python's and Java's official clients.

**Fix.** The ports of an endpoint slice get an empty `name` and the `protocol` TCP, as at kube-apiserver. Built-in kinds get no other defaults, as the manual says.

**Test.** `an_endpoint_slices_ports_get_the_pointers_that_kubectl_follows` in `crates/kube/tests/protocol/writes.rs`, and `bugs/scripts/describe_service_panics.py`.

**Cost.** None.
