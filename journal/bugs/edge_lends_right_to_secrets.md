# An edge lent a reader its right to secrets

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** A kind had been moved under `secrets/` at the full cache, and not yet at the edge. A reader without the right listed and watched it
through the edge.

**Cause** The edge judged rights by its own keys for the URL, and the full cache answered with its keys and the edge's certificate.

**Fix** The edge sends a hash of the collection's whole prefix, kind and scope. A full cache that has another answers 409, and the edge asks the next
or gives a 429. That also covers another `--prefix`, which gave another tenant's objects.

**Test** `an_edge_passes_no_read_on_to_a_cache_that_takes_it_for_other_keys` in `crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost** Wide reads of a kind that is being moved fail at an edge until it has the same prefix as some full cache. Both ends must have this release.

**Tried and failed** Nothing.
