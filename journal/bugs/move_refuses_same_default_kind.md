# `collections move` refuses a prefix that declares pods with just their default settings

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** `/registry/` served pods by default, and `/blue/` declared them with only their plural and their default owner, as [the manual](../../docs/collections.md) advises. The move failed with "lack the default settings of pods", in 3 of 3 runs. The changelog of 0.7.0 names that refusal only for a kind that is declared otherwise. It passes if both prefixes have the file, and on a build from before 78b6c5d6.

**Cause.** [The new comparison](move_changes_default_kind.md) (`crates/kube/src/declaration.rs:142`) calls `completed` on the built-in definition itself. That appends the built-in `selectable` and `indexed` fields a second time, so the lists differ from those of the declared kind.

**Fix.** Both are compared in one form, in which those lists are sets. A `prefix`, `namespaced` or `status-subresource` that only spells out the default makes no difference either.

**Test.** `a_default_kind_may_be_declared_with_its_default_settings`, and `bugs/scripts/move_refuses_same_default_kind.py`.

**Cost.** None.
