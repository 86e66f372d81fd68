# Namespaces resume across definition

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** After `collections apply` declares (or drops) a kind whose objects lie in further namespaces, an informer of namespaces resumes with no event and no 410, and differs from a list for good. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:64 works out what the client holds with `in_use` under the present catalog, not the one that it listed under. Implied namespaces have no `Meaning` (crates/kube/src/meaning.rs:46 goes over `collections()`), and `namespaces::answer` never calls `require_same_definition`. It needs the new window to reach back to the client's revision, which any list on an idle store brings about.

**The same mistake elsewhere.** Declaring or undeclaring `plural = "namespaces"` itself, and an `Exact` list of namespaces from before a change (by reading).

**Fix.** The record has a new date, `namespaces-since`. It moves when the prefixes that namespaces are made from change, and when `namespaces` is declared or dropped. A record that 0.6.0 wrote lacks it, and then its own revision counts. Namespaces [take the usual path of a read](namespace_watch_resumes_inside_batch.md), which refuses a resume, a page or an exact list from before that date.

**Test.** `nothing_goes_on_from_before_a_change_of_what_they_are_made_from` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/namespaces_resume_across_definition.py`.

**Cost.** Declaring or dropping a namespaced kind makes the watchers of namespaces list again.

**Not chosen.** Refusing everything from before the latest record would expire them at every change of a schema or a right.
