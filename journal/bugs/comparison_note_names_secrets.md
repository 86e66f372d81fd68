# Comparison note names secrets

Status: open.

**Found by** a model tester of rights and guards.

**How it showed.** The note `/registry/tidemark%compared-secrets` lists the keys of up to 500 secrets, and a reader without the permission for secrets reads it. It takes an operator's documented step (encryption at rest is turned on, with over 10,000 secrets and a cache in front of kube-apiserver).

**Cause,** with the lines of e512f444. crates/cache/src/gateway/shown/comparison.rs:196-207 writes `unlike` for any kind, at a key outside `/registry/secrets/` (follower.rs:180).

**Fix.** None has been tried.

**Test.** `bugs/scripts/comparison_note_names_secrets.py`, which is expected to fail.
