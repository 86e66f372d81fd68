# Resume at other tenant keeps objects

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The resume is served, and the client holds one tenant's objects mixed with the other's. It takes a balancer that names another tenant's cache.

**Cause,** with the lines of e512f444. Tenants share revisions, and nothing in a request says whose it is (journal/definitions-in-the-feed.md).

**Tried and failed.** An object's `resourceVersion` has to stay its key's revision, so it cannot carry a tenant's number. But a revision could name its tenant by itself, if a cache handed out only those in which a key under its own prefix changed. A prototype listed at the last such revision, and refused a resume from one without an event in its window. It was not kept:

| Run | Result |
| --- | --- |
| The script | Still wrong. By reading, a past from before the window comes as a slice, which does not show whose a revision is |
| A resume at an edge from another tenant's revision | Served, for the same reason |
| A list at an edge, and a resume at a full cache of the same tenant | A needless 410 |
| A resume from a bookmark | A needless 410. The prototype left bookmarks alone, since one that stood still would let a quiet tenant's clients fall behind compaction |

**Left to try.** The request itself has to name its tenant. Neither way was built, since each stops every existing second tenant until all its clients are set up anew:

| Way | What it closes | What it costs |
| --- | --- | --- |
| Refuse a second tenant that has no TLS, or the first one's serving CA | A balancer that passes TCP through. One that ends TLS itself, or a client that trusts both CAs, still gets the wrong answer | A second PKI, and a record of each tenant's CAs that survives their rotation |
| Serve a second tenant only under a path of its own, such as `/tenants/blue/` | Every balancer, with no record and no TLS | A new server URL for each client. Clients that find their server by `KUBERNETES_SERVICE_HOST` cannot have a path. A rolling upgrade needs one release that serves both paths first |

**Test.** `bugs/scripts/resume_at_other_tenant_keeps_objects.py`, which is expected to fail.
