# Declaring a kind ends the watches of all others

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** All 20 watches of pods ended within 1.2 s of a `collections apply` that only added a kind. Creating a CRD at kube-apiserver ends none. The manual says so, and the watches can resume.

**Cause.** A mirror decodes values under one catalog, and starts over whenever that changes (`continues` in `crates/mirror/src/definitions/mod.rs`).

**Fix.** A mirror [takes on added collections](../definitions-in-the-feed.md#a-new-kind) where it stands, if it holds none of their keys.

**Test.** `bugs/scripts/new_kind_ends_every_watch.py`, and `a_kind_that_has_no_objects_yet_ends_no_watch_and_loses_none_of_its_first` in `crates/tidemark`.
