# Audit omits object of some paths

Status: open.

**Found by** a model tester of rights and guards.

**How it showed.** A standalone cache serves a secret at a path with a final slash, an escaped letter or the old `/watch/` form, and logs the read with no `objectRef`, so a search of the log for `resource == "secrets"` misses it. It takes plain use.

**Cause,** with the lines of e512f444. crates/gateway/src/audit.rs:126 parses the path again with the gateway's `Attributes::from_path`, which gives up on whatever a gateway would forward. A standalone cache answers those.

**Fix.** None has been tried.

**Test.** `bugs/scripts/audit_omits_object_of_some_paths.py`, which is expected to fail.
