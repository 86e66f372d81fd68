# Resume across declared namespaces

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** A client that listed the made-up namespaces resumes its watch after the stored ones have taken their place. It gets bookmarks and no 410, and keeps [default, web] where a list has [batch]. An `Exact` list at the old revision now gives the other contents too. It takes an operator's documented step (`collections apply` that declares `namespaces`).

**Cause,** with the lines of e512f444. crates/kube/src/meaning.rs:46 gives meanings only to `collections()`, not to `implied_namespaces`, and the declared one's text equals its `built_in`. So `changed_to` (crates/kube/src/record.rs) dates nothing.

**The same mistake elsewhere.** The made-up list also depends on which collections exist, and a resume rebuilds the client's old list under the new catalog (crates/cache/src/http/namespaces.rs, `WatchStart::After`; by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/resume_across_declared_namespaces.py`, which is expected to fail.
