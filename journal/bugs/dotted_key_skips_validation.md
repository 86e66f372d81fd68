# Dotted key skips validation

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** With the keys `db` and `db.port` in one map, a string is stored for the integer `db`.`port`, which stops every typed reader of the kind. It takes a rare coincidence, or a node that chooses its keys (a schema with a map of objects).

**Cause,** with the lines of e512f444. crates/kube/src/schema/violations.rs:76 and `paths_down_to` compare paths as dotted text, so the unchanged entry `db.port` excuses the changed field.

**Fix.** Unchanged values are remembered by their addresses, and each error's own JSON pointer is followed through the object. That also ends a second confusion, in which the library's segments took the name `07` for `7`.

**Test.** `an_unchanged_value_excuses_no_other_whose_path_reads_the_same` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/dotted_key_skips_validation.py`.

**Cost.** None.
