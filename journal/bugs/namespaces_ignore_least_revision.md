# Namespaces ignore least revision

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A get, a list and a streamed list of namespaces with `resourceVersion=N` are answered with 200 at a revision below N. It takes plain use, with a revision that the store has not reached (as after a restore).

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:46-64 looks at the freshness only for `Exact`, and never at `not_older_than`.

**The same mistake elsewhere.** Its responses have no `Tidemark-Revision`, its idle watch gets no bookmark until it ends (line 139), and a resume from the future gets 504 where 410 is documented (all by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/namespaces_ignore_least_revision.py`, which is expected to fail.
