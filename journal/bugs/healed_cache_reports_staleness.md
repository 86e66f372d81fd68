# Healed cache reports staleness

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** Afterwards `tidemark_cache_staleness_seconds` grows without end on a ready cache that delivers every write, so TidemarkCacheStale pages ("cannot prove freshness, and refuses consistent reads") until somebody makes a consistent read of that very kind. Informers make none. It takes an ordinary fault (kube-apiserver freezes for 14 s), with only the Kubernetes API.

**Cause,** with the lines of e512f444. crates/cache/src/gateway/reflected/source.rs:87 clears `unproven_since` only at a proof, and follower.rs:146 asks for one only while the kind's revision stands still, which a busy kind's never does.

**Fix.** The heartbeat also runs for a busy kind whose last proof has failed.

**Cost.** None.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("staleness ends without a read"), which fails on 0.6.0, and `bugs/scripts/healed_cache_reports_staleness.py`.
