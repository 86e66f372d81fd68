# One valid job aborted caches and members

Status: fixed.

**Found by** two model testers, of the store's core and of resource limits.

**How it showed** A JSON job with no labels, whose metadata had a member named `$serde_json::private::RawValue`, aborted every cache that declared
jobs, again at each start. With an `owner` declared on an edge it aborted a majority of members.

**Cause** A job without labels gets those of its template. That step parsed the value again with `serde_json::Value`, which reads such an object as a
number, and then indexed into it. The same parser rewrote `1.10` as `1.1`, and left a job that nests over 128 deep without its labels.

**Fix** The labels are spliced into the stored bytes with our own scanner, so nothing else in the job changes.

**Test** `a_job_inherits_labels_whatever_else_it_holds_and_keeps_the_rest_as_written` in `crates/kube/tests/protocol/jobs.rs` panicked before the fix.

**Cost** None that I know of.

**Tried and failed** Nothing.
