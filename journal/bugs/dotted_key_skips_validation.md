# Dotted key skips validation

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** With the keys `db` and `db.port` in one map, a string is stored for the integer `db`.`port`, which stops every typed reader of the kind. It takes a rare coincidence, or a node that chooses its keys (a schema with a map of objects).

**Cause,** with the lines of e512f444. crates/kube/src/schema/violations.rs:76 and `paths_down_to` compare paths as dotted text, so the unchanged entry `db.port` excuses the changed field.

**Fix.** None has been tried.

**Test.** `bugs/scripts/dotted_key_skips_validation.py`, which is expected to fail.
