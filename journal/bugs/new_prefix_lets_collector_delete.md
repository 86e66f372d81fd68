# A new `prefix` for a kind that has objects makes the garbage collector delete all their dependents

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Ten tokens each owned a config map, and the collector that docs/own-platform.md advises was running. The operator guarded the kind as docs/collections.md says, with `prefix = "secrets/tokens"`. `collections apply` said "applied", with no warning.
The tokens then listed as empty and got 404, and the collector deleted all ten config maps within seconds. The tokens were still in the store, so the old file brings back only them. It takes that one step and no race. The manual says only that watches get 410.

**Cause.** `Store::apply` in `crates/tidemark/src/collections/mod.rs` compares only the resources' names. It refuses to leave a kind out, "whose objects clients could take for deleted", and `collections move` demands an exact copy. A kind's own prefix has neither guard.

**The same mistake elsewhere.** With `namespaced = false` the owners get 404 too. Seen once by hand: the collector deleted a dependent when its other owner went, and the rest after its own restart. A new `version` without `equivalent-versions` is taken as silently.

**Fix.** If a kind has objects, `collections apply` gives it another `prefix` only if the keys there are an exact copy, and never changes `namespaced`. As for a move, it compares again at the revision of its write. `--drop` with the kind's name overrides both. A new `version` makes [no object look deleted](new_version_lets_collector_delete.md) any more.

**What remains.** A cache that creates the store's first record from its `--collections` file makes no such comparison.

**Cost.** A script that moves a kind without copying it must add `--drop`.

**Test.** `a_kind_with_objects_gets_other_keys_only_if_they_are_copied_or_dropped` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/new_prefix_lets_collector_delete.py`.
