# Crd singular is ignored

Status: open.

**Found by** a model tester of real clients.

**How it showed.** A CRD's `singular` and `listKind` are dropped with no warning, so `kubectl get pool web` finds no such resource, and lists have another kind than the CRD says. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/crd.rs:55-61 copies neither; discovery.rs:109 and render/json.rs:38 make them up from the kind.

**Fix.** None has been tried.

**Test.** `bugs/scripts/crd_singular_is_ignored.py`, which is expected to fail.
