# Declaring a kind ends the watches of all others

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** All 20 watches of pods ended within 1.2 s of a `collections apply` that only added a kind. Creating a CRD at kube-apiserver ends none. The manual says so, and the watches can resume.

**Cause.** A mirror decodes values under one catalog, and starts over whenever that changes (`continues` in `crates/mirror/src/definitions/mod.rs`).

**Test.** `bugs/scripts/new_kind_ends_every_watch.py`, which is expected to fail.
