# A cache that was downgraded to 0.5.0 as the runbook says did not start

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The runbook says that a cache of 0.5.0 needs the output of `tidemark collections show` as its `--collections`. With one kind that 0.5.0 had served, declared by its names alone, that cache exited with "unknown field `status-subresource`", in 3 runs of 3. It served with its first file, and with what 0.6.0 shows. It takes an operator's step.

**Cause.** The record now gets `status-subresource` although the file lacks it (crates/kube/src/declaration.rs:76), and `to_toml` adds it to older records too (line 98). 0.5.0 refuses a key that it does not know.

**What failed.** Leaving out `status-subresource = false` made a saved file [keep a later subresource](shown_file_keeps_status_subresource.md), so that was undone. The runbook now says to delete the keys that 0.5.0 refuses.

**Why 0.7.0 left it open.** 0.5.0 refuses every key that it does not know, in a collection and beside them. So the output for this kind could hold only its names. Applied over a kind that has the subresource, that file must keep it, since it is also the file of every operator who upgrades. As a saved output it must take it away, or confirmed writes of the status are dropped. One file cannot do both, and either mistake is worse than a cache that names the key and does not start. What remains is to hide the setting in a comment, which 0.6.0 would read as the opposite.

**Fix.** The cause is gone: a cache can be downgraded [only to 0.7.0](../carry-less.md), which knows that key.

**Test.** `bugs/scripts/shown_collections_stop_old_cache.py`, which now downgrades to 0.7.0.
