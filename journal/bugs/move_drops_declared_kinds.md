# `collections move` drops every declared kind and its writers if a cache has once served the new prefix

Status: fixed.

**Found by** a model tester of changes to the collections.

**How it showed.** /registry/ declared tasks, with `writers`. All keys were copied to /blue/, and a cache with `--prefix /blue/ --tenant /blue/` was started to look at the copy, and stopped. The move said only "moved". A get of a copied task then gave 404, and the record had no `writers` (2 runs of 2). The command's help says that the new prefix takes over the collections, and `apply` refuses both omissions. 0.6.0 has it too.

**Cause.** crates/tidemark/src/collections/mod.rs:244 keeps the record of `--to`, here the default one that the cache wrote. It calls neither `check_omissions` nor `check_writers_are_kept`, and the comparison skips the record's key.

**Fix.** A move is refused if the record of `--to` lacks a declared kind of `--from`, or has no `writers` for a kind that had some. The refusal names them, and the command that declares them.

**Test.** `a_move_is_refused_if_the_new_prefix_lacks_a_declared_kind` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/move_drops_declared_kinds.py`.

**Cost.** To leave a kind behind, drop it from the old prefix first.
