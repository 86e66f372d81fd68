# Moved secrets are unguarded

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After the documented move to /blue/, a plain reader gets the secrets, and a plain writer overwrites them. It takes an operator's documented step: another prefix.

**Cause,** with the lines of e512f444. crates/kv/src/secrets.rs:8 is one fixed prefix, although crates/kv/src/bases.rs:79 knows `secrets/` under any.

**Fix.** `secrets/` is guarded under every recorded prefix, and under a cache's own. A new prefix ends the etcd watches of callers without the permission, which then ask again. The manual has the prefix recorded before the copy. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** Without the permission for secrets, nobody can read all of such a prefix in one range.

**Test.** `secrets_are_guarded_under_every_recorded_prefix`, and `bugs/scripts/moved_secrets_are_unguarded.py`.
