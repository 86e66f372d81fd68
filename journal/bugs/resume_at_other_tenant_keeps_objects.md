# Resume at other tenant keeps objects

Status: fixed.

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

**Options.** The request itself has to name its tenant. Either way stops every existing second tenant until its clients are set up anew:

| Way | What it closes | What it costs |
| --- | --- | --- |
| Refuse a second tenant that has no TLS, or the first one's serving CA | A balancer that passes TCP through. One that ends TLS itself, or a client that trusts both CAs, still gets the wrong answer | A second PKI, and a record of each tenant's CAs that survives their rotation |
| Serve a second tenant only under a path of its own, such as `/tenants/blue/` | Every balancer, with no record and no TLS | A new server URL for each client. Clients that find their server by `KUBERNETES_SERVICE_HOST` cannot have a path. |

**Fix.** The path (`crates/kube/src/tenant.rs`). Three things differ from the first plan:

- Another tenant's request gets 421, not 404. A get or a delete would take a 404 to mean that the object is gone.
- An edge passes a read on without the path. It already sends a hash of the keys that it means, which the full cache checks. So edges and full caches can be upgraded in any order.
- The path alone left two ways in which two tenants shared one. A cache could leave out `--tenant` for a prefix that had been declared as a tenant, so the record now names its tenant, and such a cache is refused. And a prefix whose clients had moved away could be declared for new clients, which `collections apply` now refuses. A record that 0.7.0 wrote names no tenant, which took [another rule](record_forgets_its_tenant.md).

OpenAPI's links have no path. client-go puts its server's path before a link that starts with `/openapi/v3`.

**Test.** `crates/tidemark/tests/cluster/http_api/tenants.rs`, `TestKubectlWorksUnderATenantsPath`, and the script with its cases `path` and `no_flag`.
