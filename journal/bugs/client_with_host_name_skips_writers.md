# Client with host name skips writers

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A writer with secrets that is not among the `writers` overwrites the object by adding `tidemark-writer: exempt`. It takes another CA, whose client certificate has a host name and no list of usages, or both usages.

**Cause,** with the lines of e512f444. crates/net/src/fair/identity.rs:61 and crates/net/src/verifier/mod.rs:78 infer a cache from the certificate's shape.

**Fix.** A cache is known by the group `tidemark:caches`, and not by its certificate's shape. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** Caches need new certificates before the upgrade.

**Test.** `a_claim_to_speak_for_another_is_refused_without_the_group_of_caches`, and `bugs/scripts/client_with_host_name_skips_writers.py`.
