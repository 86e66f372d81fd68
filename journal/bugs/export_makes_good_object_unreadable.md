# After an export, an object that the store served fails every list of its kind

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A pod without a `spec` was put twice over etcd v3. The store accepted it, and a cache served it. After "exported and verified", a cache in front of etcd answered the list of pods with 500, and so it did the list of another node's pods: "it has no spec, and may replace an object that had an owner". The manual says that clients only relist after a move, and calls such an object damaged only if it replaces one that had an owner. It showed in 3 runs of 3, and not if the pod was put once. 0.6.0 does not have this bug. It takes an operator's step.

**Cause.** An export now [keeps each key's version](export_repeats_versions.md) (crates/tidemark/src/migrate/versions.rs:46), and compacts the past. etcd cannot hold the note by which the store vouches for a partial object. `note_of` (crates/kube/src/decoded/replaced.rs:20) trusts one without a note only at version 1, which every exported key used to have. [An import had the same fault](import_makes_good_object_unreadable.md). That bug's script writes with `tidemark put`, with which this fault does not show, so it may no longer make a partial object.

**Fix.** The export refuses to keep the version of such an object, before it writes anything. The operator gives it a `spec`, or names its prefix in `--reset-versions`.

**Test.** `an_export_refuses_to_keep_the_version_of_an_object_without_a_spec` and `bugs/scripts/export_makes_good_object_unreadable.py`.

**Cost.** One more read of each object whose version is kept.
