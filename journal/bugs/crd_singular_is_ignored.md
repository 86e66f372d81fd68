# Crd singular is ignored

Status: open.

**Found by** a model tester of real clients.

**How it showed.** A CRD's `singular` and `listKind` are dropped with no warning, so `kubectl get pool web` finds no such resource, and lists have another kind than the CRD says. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/crd.rs:55-61 copies neither; discovery.rs:109 and render/json.rs:38 make them up from the kind.

**Fix.** None has been built. Carrying the two names takes two new keys in the record, and a server of 0.6.0 cannot serve a collection with a key that it does not know. So `collections apply` would first have to know that none is left.

**Test.** `bugs/scripts/crd_singular_is_ignored.py`, which is expected to fail.
