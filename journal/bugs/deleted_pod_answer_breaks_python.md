# Deleted pod answer breaks python

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `delete_namespaced_pod` and `delete_namespaced_service` of Python's client 37.0.3 delete the object and then always raise `ValidationError`. Java's official client 24 throws too for a pod, and JavaScript's returns an empty one. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/write/answer.rs:19 answers every deletion with a Status. Kubernetes answers with the object for some kinds, and generated clients decode that type.

**The same mistake elsewhere.** By Kubernetes' API, the other kinds that return the object, once declared: service accounts, volumes and claims, quotas, pod templates, storage classes, CSI kinds.

**Fix.** The deletion of a kind for which Kubernetes returns the object is answered with the object. `write/answer.rs` lists those kinds.

**Test.** `a_deletion_is_answered_with_the_type_that_generated_clients_decode` in `crates/kube/tests/protocol/writes.rs`, and `bugs/scripts/deleted_pod_answer_breaks_python.py`.

**Cost.** None.
