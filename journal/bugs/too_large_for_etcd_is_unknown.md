# Too large for etcd is unknown

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** The write gets 504, "may or may not take effect", though etcd never decoded it. It takes plain use (a cache in front of etcd, and an object of 2 to 3 MiB).

**Cause,** with the lines of e512f444. crates/etcd/src/write_error.rs:45 takes every `ResourceExhausted` of etcd for unknown.

**The same mistake elsewhere.** Every write to a full etcd gets 504, where the manual says 500 (seen).

**Fix.** gRPC's "received message larger than max" counts as a refusal, and becomes 413. A full etcd's answer stays unknown, because etcd carries out the write that takes it over its quota.

**Test.** `a_message_that_etcd_never_decoded_is_too_large_and_not_unknown` in `crates/tidemark/tests/cluster/own_platform/writes/sizes.rs`, and `bugs/scripts/too_large_for_etcd_is_unknown.py`.

**Cost.** None.
