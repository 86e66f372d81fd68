# Namespace watch resumes inside batch

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A watch of namespaces gives all changes of one poll the same resourceVersion, though they were separate writes, and a resume from it is served, so the client never gets the rest. It takes an ordinary fault (a connection that breaks between two events).

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:177 stamps every event with `head.revision`, and line 64 takes a client at revision R to hold all of `in_use(R)`. The module has none of resume_point.rs.

**The same mistake elsewhere.** The ADDED events of its initial state all have that revision too, so a plain `watch=true` that breaks inside the state resumes past the rest (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/namespace_watch_resumes_inside_batch.py`, which is expected to fail.
