# Moved secrets are unguarded

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After the documented move to /blue/, a plain reader gets the secrets, and a plain writer overwrites them. It takes an operator's documented step: another prefix.

**Cause,** with the lines of e512f444. crates/kv/src/secrets.rs:8 is one fixed prefix, although crates/kv/src/bases.rs:79 knows `secrets/` under any.

**Fix.** None has been tried.

**Test.** `bugs/scripts/moved_secrets_are_unguarded.py`, which is expected to fail.
