# One damaged secret failed other lists on an edge

Status: fixed.

**Found by** a model tester of the cache.

**How it showed** A list that did not select it got a 500 from an edge, and a 200 from a full cache.

**Cause** The store keeps no note beside a secret, and only the feed and the refill looked the last good version up.

**Fix** A slice's state and past are completed in the same way before they are used.

**Test** `an_edge_looks_up_whom_a_damaged_secret_concerns` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`.

**Cost** The slice stream waits for those reads.

**Tried and failed** Nothing.
