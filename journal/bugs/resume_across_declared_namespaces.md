# Resume across declared namespaces

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A client that listed the made-up namespaces resumes its watch after the stored ones have taken their place. It gets bookmarks and no 410, and keeps [default, web] where a list has [batch]. An `Exact` list at the old revision now gives the other contents too. It takes an operator's documented step (`collections apply` that declares `namespaces`).

**Cause,** with the lines of e512f444. crates/kube/src/meaning.rs:46 gives meanings only to `collections()`, not to `implied_namespaces`, and the declared one's text equals its `built_in`. So `changed_to` (crates/kube/src/record.rs) dates nothing.

**The same mistake elsewhere.** The made-up list also depends on which collections exist, and a resume rebuilds the client's old list under the new catalog (crates/cache/src/http/namespaces.rs, `WatchStart::After`; by reading).

**Fix.** The record has a new date, `namespaces-since`. It moves when the prefixes that namespaces are made from change, and when `namespaces` is declared or dropped. A record that 0.6.0 wrote lacks it, and then its own revision counts. Namespaces [take the usual path of a read](namespace_watch_resumes_inside_batch.md), which refuses a resume, a page or an exact list from before that date.

**Test.** `nothing_goes_on_from_before_a_change_of_what_they_are_made_from` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/resume_across_declared_namespaces.py`.

**Cost.** Declaring or dropping a namespaced kind makes the watchers of namespaces list again.

**Not chosen.** Refusing everything from before the latest record would expire them at every change of a schema or a right.
