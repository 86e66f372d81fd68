# `collections move` takes a prefix that declares pods otherwise, and the pods vanish

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** `/registry/` served pods by default, and `/blue/` declared them with another `prefix`. After an exact copy the move succeeded, and a consistent list of pods was empty, in 3 of 3 runs. It is refused if `/registry/` declares pods too.
The changelog of 0.7.0 says that a move refuses a prefix that declares a kind otherwise.

**Cause.** `settings_unlike` goes over only the kinds that the old record declares, and not the default ones (`crates/kube/src/declaration.rs:123`). By reading, `owner`, `shared` and `writers` can change in the same way.

**Fix.** A default kind that only the new prefix declares is compared with its default settings.

**Test.** `a_move_is_refused_if_the_new_prefix_declares_a_kind_otherwise`, and `bugs/scripts/move_changes_default_kind.py`.
