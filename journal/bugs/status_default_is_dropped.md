# Status default is dropped

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A new object never gets the default of its `status`, not even at later updates, so `status.phase=Pending` selects nothing. It takes plain use (`+kubebuilder:default` on a status).

**Cause,** with the lines of e512f444. crates/kube/src/write/rules.rs:159 removes the status after the defaults were added, and :202 puts the old one back after them. kube-apiserver makes up for that by defaulting on reads; Tidemark does not.

**The same mistake elsewhere.** Rules.rs:198: a write at `/status` gives the spec none of a new schema's defaults, although "they get its defaults at their next write" (seen).

**Fix.** A create applies the defaults again once it has dropped the client's status. An update leaves the stored status as it is, as in [new schema holds finalizer](new_schema_holds_finalizer.md).

**Test.** `a_new_object_gets_the_default_of_its_status` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/status_default_is_dropped.py`.

**Cost.** A create walks its object once more.
