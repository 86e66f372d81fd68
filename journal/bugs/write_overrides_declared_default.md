# A write stored Kubernetes' default in place of the declared one

Status: fixed.

**Found by** a model tester of the fixes for writes, before their release.

**How it showed.** The collections file gave pods' `spec.schedulerName` the default `mine`. A new pod was stored with `default-scheduler`, and so left that selector.

**Cause.** [The new defaults](negated_selector_deletes_new_objects.md) ignored what the declaration says of a missing field.

**Fix.** A write leaves a field out if the collection declares another default for it, has it in a chain of fallbacks, or takes it for the owner.

**Test.** `a_write_leaves_a_field_out_whose_absence_the_declaration_gives_a_meaning` in `crates/kube/tests/protocol/built_in_kinds.rs`, and `bugs/scripts/write_overrides_declared_default.py`.
