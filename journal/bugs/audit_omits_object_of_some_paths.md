# The audit log omitted the object of some paths

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** A standalone cache serves a secret at a path with a final slash, an escaped letter or the old `/watch/` form, and logs the read with no `objectRef`, so a search of the log for `resource == "secrets"` misses it. It takes plain use.

**Cause,** with the lines of e512f444. crates/gateway/src/audit.rs:126 parses the path again with the gateway's `Attributes::from_path`, which gives up on whatever a gateway would forward. A standalone cache answers those.

**Fix.** The log reads such a path as the cache does: it decodes each segment, and allows a final slash, `/watch/` and any subresource.

**Test.** `the_audit_log_has_the_caches_own_paths_and_the_object_of_every_spelling`, and `bugs/scripts/audit_omits_object_of_some_paths.py`.
