# Comparison note names secrets

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** The note `/registry/tidemark%compared-secrets` lists the keys of up to 500 secrets, and a reader without the permission for secrets reads it. It takes an operator's documented step (encryption at rest is turned on, with over 10,000 secrets and a cache in front of kube-apiserver).

**Cause.** A note listed the keys of the objects that kube-apiserver shows otherwise than they are stored, for any kind. It lies outside the guarded prefix of secrets.

**Fix.** If any secret is such an object, the note has no keys and no scope, so it vouches for nothing. It replaces the note of an earlier release once a cache follows the secrets.

**Test.** `the_note_of_a_comparison_names_no_secret_and_then_vouches_for_none` in `crates/cache`, and `bugs/scripts/comparison_note_names_secrets.py`.

**Cost.** While only some secrets are encrypted, a starting cache lists them at kube-apiserver, as it does when all are.

**Not built.** Hashes of the keys, since a reader could test guesses against them.
