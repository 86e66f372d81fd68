# A client that accepted zstd could not resume a quiet key

Status: fixed.

**Found by** a model tester of caches in front of etcd.

**How it showed.** The same watch was served with `grpc-accept-encoding: gzip`, and cancelled as compacted with `gzip,zstd`.

**Cause.** The cache took any client that accepted zstd for another cache, which asks in order to learn how far the window reaches.

**Fix.** A cache says what it is, in `tidemark-from-cache`.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_client_that_accepts_zstd_resumes_a_quiet_key_from_before_the_window`.

**Cost.** A 0.4.0 cache behind a newer one may fetch events before it learns that a resume is too old.

**Tried and failed.** Nothing.
