# Applying what `collections show` printed does not take a status subresource away again

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** The operator saved `show` for a CRD without the subresource, applied one with it, and went back to the saved file. `apply` said "has these collections already", and a confirmed create and patch with `fieldValidation=Strict` then lost their status, in 3 of 3 runs. It passes before bed131c5.
The command's help says that `apply` replaces the collections with those of a file. In one further run, a move was refused for this setting, and doing what the refusal advises changed nothing.

**Cause.** `to_toml` leaves out `status-subresource = false`, even where the CRD or the file had said so (`crates/kube/src/declaration.rs:94`). Over a record, a missing key means "keep the setting" (line 110).

**Fix.** `show` prints `status-subresource = false` again. That undoes the fix of [a lesser bug](shown_collections_stop_old_cache.md).

**Test.** `a_shown_file_takes_a_later_status_subresource_away`, and `bugs/scripts/shown_file_keeps_status_subresource.py`.
