# A store's first kind cannot be appended to the output of `collections show`

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** [The manual](../../docs/collections.md#changing-a-definition) says to edit the output of `collections show`, and apply it. A store that declares nothing prints `collection = []`. With a `[[collection]]` appended, `apply` fails with "duplicate key", until that line is deleted. It showed in 3 of 3 runs, and not if a kind was declared already. 0.6.0 has it too.

**Cause.** `Declaration::to_toml` (`crates/kube/src/declaration.rs`) writes the empty list, and TOML lets no table extend that.

**Fix.** With no declared kinds it prints a comment.

**Test.** `a_first_kind_can_be_appended_to_a_shown_file` in `crates/kube/tests/protocol/declared_names.rs`, and `bugs/scripts/shown_file_takes_no_first_kind.py`.

**Cost.** None.

**What failed.** Nothing.
