# Client with host name skips writers

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A writer with secrets that is not among the `writers` overwrites the object by adding `tidemark-writer: exempt`. It takes another CA, whose client certificate has a host name and no list of usages, or both usages.

**Cause,** with the lines of e512f444. crates/net/src/fair/identity.rs:61 and crates/net/src/verifier/mod.rs:78 infer a cache from the certificate's shape.

**Fix.** None has been tried.

**Test.** `bugs/scripts/client_with_host_name_skips_writers.py`, which is expected to fail.
