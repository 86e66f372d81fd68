# A server's certificate with a critical policy was refused

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** With a critical `certificatePolicies` in the store's certificate, etcdctl connected and a cache never did.

**Cause.** After our own verifier had accepted the certificate, webpki parsed it again to check the host's name and the handshake's signature.

**Fix.** Both checks now use our own reading of it. Servers share the signature checks with clients, and names are matched as in Go.

**Test.** `a_server_with_a_critical_policy_is_trusted_under_its_own_names_and_no_others` in `crates/net` failed without the fix. The script is `bugs/scripts/server_with_critical_policy_is_refused.py`.

**Cost.** None.

**Tried and failed.** Nothing.
