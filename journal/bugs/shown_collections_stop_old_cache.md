# A cache that was downgraded to 0.5.0 as the runbook says did not start

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The runbook says that a cache of 0.5.0 needs the output of `tidemark collections show` as its `--collections`. With one kind that 0.5.0 had served, declared by its names alone, that cache exited with "unknown field `status-subresource`", in 3 runs of 3. It served with its first file, and with what 0.6.0 shows. It takes an operator's step.

**Cause.** The record now gets `status-subresource` although the file lacks it (crates/kube/src/declaration.rs:76), and `to_toml` adds it to older records too (line 98). 0.5.0 refuses a key that it does not know. The runbook does not say to delete those lines.

**Fix.** `collections show` leaves out `status-subresource = false` where a file means the same without it. The record is unchanged.

**Test.** `a_kind_of_0_5_is_shown_with_only_the_keys_of_0_5`, and `bugs/scripts/shown_collections_stop_old_cache.py`.

**Not covered.** A kind that has the subresource, as all that 0.6.0 recorded do, is shown with the key, or the file would lose it at another prefix. The runbook says to delete such keys for 0.5.0, as a `schema` always needed.
