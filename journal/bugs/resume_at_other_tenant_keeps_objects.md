# Resume at other tenant keeps objects

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The resume is served, and the client holds one tenant's objects mixed with the other's. It takes a balancer that names another tenant's cache.

**Cause,** with the lines of e512f444. Tenants share revisions, and nothing in a request says whose it is (journal/definitions-in-the-feed.md).

**Fix.** None has been tried.

**Test.** `bugs/scripts/resume_at_other_tenant_keeps_objects.py`, which is expected to fail.
