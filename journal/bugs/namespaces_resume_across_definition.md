# Namespaces resume across definition

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** After `collections apply` declares (or drops) a kind whose objects lie in further namespaces, an informer of namespaces resumes with no event and no 410, and differs from a list for good. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:64 works out what the client holds with `in_use` under the present catalog, not the one that it listed under. Implied namespaces have no `Meaning` (crates/kube/src/meaning.rs:46 goes over `collections()`), and `namespaces::answer` never calls `require_same_definition`. It needs the new window to reach back to the client's revision, which any list on an idle store brings about.

**The same mistake elsewhere.** Declaring or undeclaring `plural = "namespaces"` itself, and an `Exact` list of namespaces from before a change (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/namespaces_resume_across_definition.py`, which is expected to fail.
