# Deleting a job with no policy took its pods

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A job or a replication controller was deleted with no `propagationPolicy`, and the garbage collector then deleted its pods. kube-apiserver keeps them.

**Cause.** For these kinds Kubernetes' default is `Orphan`. Only a policy that was given was refused.

**Fix.** Such a deletion gets 400, which says to send `Background`. A missing object still gets 404. `tidemark delete` counts as `Background`, like kubectl.

**Test.** `a_deletion_that_would_orphan_in_kubernetes_is_refused` in `crates/kube/tests/protocol/built_in_kinds.rs`, `TestEveryBuiltInKindIsSparedAsByKubeAPIServer`, and `bugs/scripts/job_deletion_takes_its_pods.py`.

**Cost.** Programs that delete these two kinds must name the policy, even where no collector runs. A cache cannot tell whether one does.
