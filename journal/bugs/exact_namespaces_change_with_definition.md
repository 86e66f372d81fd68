# Exact namespaces change with definition

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** Two exact lists of namespaces at one revision differed, before and after `collections apply` declared a kind.

**Cause.** The old list was worked out under the present catalog.

**Fix.** The record has a new date, `namespaces-since`. It moves when the prefixes that namespaces are made from change, and when `namespaces` is declared or dropped. A record that 0.6.0 wrote lacks it, and then its own revision counts. Namespaces [take the usual path of a read](namespace_watch_resumes_inside_batch.md), which refuses a resume, a page or an exact list from before that date.

**Test.** `nothing_goes_on_from_before_a_change_of_what_they_are_made_from` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/exact_namespaces_change_with_definition.py`.

**Cost.** Declaring or dropping a namespaced kind makes the watchers of namespaces list again.

**Not chosen.** Refusing everything from before the latest record would expire them at every change of a schema or a right.
