# `kubectl diff` showed a status that was not stored

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** At one `resourceVersion`, a patch that changed nothing answered with `status: {}`, and a get with none. So `kubectl diff` found a difference in a manifest that had just been applied.

**Cause.** A create removed the status after the object had been given its Go form, and a later write gave it that form again as it loaded it.

**Fix.** A create stores the empty status in its Go form.

**What remains.** An object that 0.8.0 created, or that was put over etcd v3, can differ in this way until a write changes it.

**Test.** `a_write_that_changes_nothing_shows_the_object_as_it_was_created` in `crates/kube/tests/protocol/built_in_kinds.rs`, and `bugs/scripts/diff_shows_status_that_is_not_stored.py`.
