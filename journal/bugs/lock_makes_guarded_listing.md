# Lock makes guarded listing

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** A plain writer's Lock of `tidemark_prefix:/app` makes a listing on a lease, which a put may not. The store then refuses another program's values under that prefix, and the holder's own Unlock is refused. Campaign makes the same key. It takes plain use by a writer who means harm.

**Cause,** with the lines of e512f444. crates/etcd/src/lock.rs:18 and crates/etcd/src/election.rs:31 never call `authorize_records`. The effect is that of `slash_opens_own_keys_to_writers`, but a fix of `is_own` alone leaves this way open.

**Fix.** Lock and Campaign pass the check of all other writes, for their whole line. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/lock_makes_guarded_listing.py`.
