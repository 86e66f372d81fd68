# After an export, an outdated compare on a key's version passed

Status: fixed.

**Found by** a model tester of the operator's commands.

**How it showed.** A client read a key at version 1, and another then changed it. After "exported and verified", the first client's transaction on
the condition `version = 1` passed at etcd, and the second's write was gone. The store refuses the same transaction. The manual says that keys get new
revisions, which the bump keeps from meaning something else, and stops only programs that use locks or elections. It does not say that versions start again.
It showed in 3 of 3 runs, and not without the export.

**Cause.** `put` in `crates/tidemark/src/migrate/export.rs:175` writes each key once, so every version is 1. etcd's API cannot set a version, and only one put for
each would reach it. Any lower version comes round again with later writes. Where that is too many puts, the command could say so, and the manual
could have such writers restarted. kube-apiserver compares its objects by revision, and is not affected.

**Fix.** The export first puts each key empty, once for each earlier version, and its comparison covers versions. If that would take over a million puts, it refuses before it writes anything. The operator then names the prefixes whose versions no client compares, with `--reset-versions`.

**Test.** `an_export_keeps_every_version` and `an_export_resets_versions_that_are_too_high_only_where_it_is_told_to`.

**Cost.** One more read of the keys, and up to a million small puts. A Kubernetes cluster of any age needs `--reset-versions /registry/`, for its leases.

**What failed.** Nothing else was built. Resetting Kubernetes' objects unasked was rejected, since the command cannot know that no etcd client compares their versions.
