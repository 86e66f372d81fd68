# Discovery preferred a group's oldest version

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** With a kind in v1beta1 and another of its group in v1alpha1, discovery prefers v1alpha1 (and v1 over v2), so a kopf handler that names no version never runs ("Unresolved resources cannot be served"). It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/discovery.rs:77 takes the first version in alphabetical order; its comment says that the preference decides nothing.

**Fix.** Versions are listed in Kubernetes' order: stable, beta and alpha, each with the highest first, and then any others alphabetically.

**Test.** `versions_are_preferred_in_the_order_of_kubernetes`, and `bugs/scripts/oldest_version_is_preferred.py`.
