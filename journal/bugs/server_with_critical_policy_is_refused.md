# A server's certificate with a critical policy is refused, where Go takes it

Status: open.

**Found by** a model tester of certificates and guards.

**How it showed.** With a critical `certificatePolicies` in the store's certificate, etcdctl connected and a cache never did.

**Cause.** The hooks in `crates/net/src/verifier/hooks.rs` parse the certificate again with webpki, after our own verifier has accepted it.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/server_with_critical_policy_is_refused.py`, which is expected to fail.
