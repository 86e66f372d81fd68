# An informer keeps the objects of a busy other etcd whose revision was a little ahead

Status: open.

Restart the informer.

**Found by** the author of [the fix for an etcd that was ahead](resume_from_other_etcd_that_was_ahead.md), which leaves it.

**How it showed.** An override was removed, and an informer resumed with no 410 from a revision of the other etcd that no cache had noted. This etcd must pass that revision between the resource's return and the resume. By reading, the same holds for an earlier revision, until this etcd has passed the noted one.

**Cause.** Both etcds issue the same number, and a resume bears nothing else. Caches look at the other etcd only every 2 min.

**Test.** `bugs/scripts/resume_from_unnoted_revision_of_other_etcd.py`, which is expected to fail.

**Not built.** Refusing every revision that the other etcd may have issued. No watch of the resource would be served while this etcd is among them.
