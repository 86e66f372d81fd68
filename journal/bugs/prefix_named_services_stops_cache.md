# A cache with `--prefix /services/` did not start

Status: fixed.

**Found by** a model tester of the operator's tools. No release has it.

**How it showed.** The cache exited, and blamed the prefix of a collection that nobody had declared.

**Cause.** [The check](edge_refuses_kind_named_secrets.md) for a `prefix` that repeats `registry/` refused one that repeats the last part of any `--prefix`. Kubernetes keeps services under `services/specs`.

**Fix.** Only a repeated `registry/` is refused, as the manual and the changelog say.

**Test.** `a_prefix_may_begin_with_the_last_part_of_a_root_of_the_users_own` in `crates/kube/tests/protocol/catalog.rs`.

**Cost.** A `prefix` that repeats another root by mistake lists nothing, as in 0.4.0.

**Tried and failed.** Nothing.
