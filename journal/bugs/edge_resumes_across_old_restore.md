# In front of members of 0.3.0, an edge resumes across a restore

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A client held a version that a restore had taken back. It resumed its watch of that name at an edge, got only bookmarks, and kept the version.

**Cause.** A member of 0.3.0 says that a restored key has been quiet since it was written. That was fixed only in the member, and the edge believed it.

**Fix.** A cache that starts from such a member resumes nothing from before its own start.

**Test.** `old_members::no_watch_resumes_from_before_the_start_of_the_cache`.

**Cost.** While its members run 0.3.0, a cache's restart makes its watchers list again. Upgrading the members first, as the changelog says, avoids that.

**Tried and failed.** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/edge_resumes_across_old_restore.py` runs 0.5.0 in its place.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
