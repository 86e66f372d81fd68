# Lock makes guarded listing

Status: open.

**Found by** a model tester of limits and rights.

**How it showed.** A plain writer's Lock of `tidemark_prefix:/app` makes a listing on a lease, which a put may not. The store then refuses another program's values under that prefix, and the holder's own Unlock is refused. Campaign makes the same key. It takes plain use by a writer who means harm.

**Cause,** with the lines of e512f444. crates/etcd/src/lock.rs:18 and crates/etcd/src/election.rs:31 never call `authorize_records`. The effect is that of `slash_opens_own_keys_to_writers`, but a fix of `is_own` alone leaves this way open.

**Fix.** None has been tried.

**Test.** `bugs/scripts/lock_makes_guarded_listing.py`, which is expected to fail.
