# Slash opens own keys to writers

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** A plain writer may put any `tidemark_prefix:` or `tidemark_load_` key that has a slash in it. With `tidemark_prefix:/app/` the store takes `/app/` for a prefix and refuses other programs' values there, and only an administrator can delete the key. It takes plain use by a writer who means harm.

**Cause,** with the lines of e512f444. crates/kube/src/own_keys.rs:74-79: `is_own` looks at `OUTSIDE_PREFIXES` only if the key has no slash, while the readers take every key with that start (crates/store/src/values/collections.rs:44-51).

**The same mistake elsewhere.** crates/mirror/src/peers/keys.rs:100-114 reads every key under `tidemark_load_POOL_`, so in front of etcd a plain writer can plant load reports (the put is accepted; the effect was not run). `tidemark_advance_key` is not guarded at all (run). Lock and Campaign make keys with a slash and never ask `authorize_records`.

**Fix.** Every key that begins with `tidemark_` is guarded, as the manual said. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/slash_opens_own_keys_to_writers.py`.
